# The planner accepted a removal that could never end

**Found by** an independent repetition of `TestRandomChangeSequencesKeepInvariantsAndConverge`, which failed in about one run of 200. Release 0.3.0 has the bug too.

**Cause.** With several nodes per machine, the check for a spare machine counted that of a moving slot's previous holder. That holder stays listed, so no other node of its machine can receive the slot of a removed receiver.

**Fix.** The check leaves that machine out, and the refusal asks for one more. CI also seeds the property tests.

**Cost.** That refusal.

**Test.** `TestRemovalOfReceiverWithoutSpareMachineIsRefused`. Neither the bug nor its fix ran on real processes.
