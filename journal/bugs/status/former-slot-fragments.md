# Fragments of a former slot counted for the new one

An independent test of membership let two nodes return to other slots of their groups. The status said `HEALTHY`, and a loss within the budget destroyed 3 to 8 of 150 videos.

The digest of fragments covers videos and no indexes. A node with fragment i of every video had the digest of a complete slot j, for repair and for the status.

A summary now states a superset of the node's fragment indexes. It is the slot itself once the handoff has found the group clean, and otherwise the result of one scan and of later writes.
Unless it is exactly the slot, repair computes the slot's digests from the index, and the status [inspects the records](status-by-records.md).
That costs a node one scan of such a group per round.

Tests: `TestFragmentsOfFormerSlotDoNotCountForRepair` and `TestFragmentsOfFormerSlotDoNotCountForStatus`.
