# The planner accepted a removal that could never end

**Found by** an independent repetition of `TestRandomChangeSequencesKeepInvariantsAndConverge`, which failed in about one run of 200. Release 0.3.0 has the bug too.

**Cause.** With several nodes per machine, the check for a spare machine counted that of a moving slot's previous holder. That holder stays listed, so no other node of its machine can receive the slot of a removed receiver.

**Fix.** The check leaves that machine out, and the refusal asks for one more. CI also seeds the property tests.
A first version also refused if another node of the receiver's machine could take the slot, which an independent review showed on real processes (`TestRemovalOfReceiverWithActiveSiblingIsAccepted`).

**Cost.** That refusal.

**Test.** `TestRemovalOfReceiverWithoutSpareMachineIsRefused`. The original bug was shown only in the planner.
