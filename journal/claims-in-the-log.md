# Completeness claims stay outside the log

**Problem.** "This node has every tombstone of group G" is stored in `STATE`, apart from the log that it describes. That needs tokens, member lists and recorded segment ends, and needed log epochs.
The guess was that a claim which is itself a log record is lost or restored together with the records, and so needs none of them.

**Prototype.** Commit `2a59794` has `TestClaimInLogAgainstClaimInState`. On the real store, a marker record stands for the claim. It is renewed in every commit of a tombstone, and any gap in the log voids it.
The log has three segments, and the index is rebuilt after each fault. No new record type was built, because this result decided the matter.

| Fault | Has every tombstone | Claim in `STATE` | Claim in the log |
| --- | --- | --- | --- |
| The whole log is missing | No | Withdrawn | Withdrawn |
| The last tombstone is corrupt | No | Withdrawn | Withdrawn |
| The last segment is an older copy | No | Withdrawn | **Kept** |
| The last segment is missing | No | Withdrawn | **Kept** |
| An earlier segment is missing | No | Withdrawn | **Kept** |
| A commit is torn | Yes | Kept | **Withdrawn** |

**Why it lost.** A claim covers the tombstones that follow it, so every prefix of the log is consistent, and has a claim that was once true. Only a record elsewhere can show that the log was longer.
Being restored together is thus the fault: each partial restore becomes as undetectable as a block snapshot. A list of segments in each claim would fix the fifth row, but not the third or fourth.
Accepting torn commits would fix the last row, and break the second.

By reading, it also removes less than expected:

- A group's tombstones are spread over all volumes, so the claim still needs the list of volumes that serve together, and their tokens.
- A full disk can withdraw a claim by unlinking `STATE`, but cannot append a record.
- Compaction and the index would have to carry the claims forward.

**Decision.** The claims, tokens and segment ends stay in `STATE`. The two gains that motivated the move came without it: [value files](value-files.md) made `STATE` small,
and [log epochs are gone](ambiguous-logs.md). What remains is one rewrite of `STATE` per commit of tombstones, 3 KB on a node of a nine-node cluster. It grows with the node's slots.
