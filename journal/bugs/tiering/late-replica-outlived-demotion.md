# The replica of a late target outlived a demotion

**Found by** one failure of `TestDataOfEveryReleaseOpens` on a busy machine. Forty further imports of 24 videos on four cores did not repeat it. Release 0.4.0 has the same code.

**Symptom.** After `import` or `demote` had succeeded, a video was `promoted`, with one replica, until the policy released it.

**Cause.** An upload returns before its slowest target has written, so the commit marker and the release can reach that target first.
The marker canceled only staged chunks, and found them by the ID's key, which an import does not use. Repair checked for the marker before its write, but not atomically.
With one target's request or write delayed by 800 ms, the simulation kept a replica in seven of eight cases. That the first failure took one of these paths is inferred from its log.

**Fix.** A write registers itself before it checks for the marker, and a release waits for the registered writes.
A forced demotion is repeated if it has skipped a candidate that is only busy. An import that has seen a marker is exempt, because it replaces a damaged stripe.

**Wrong guess.** The commit waited for the writes at first. The coordinator then skipped that candidate after its grace period, and never sent it the release.

**Side effect.** An import that a concurrent import of the same video overtook was refused by every target, and failed although the video was durable.
It now inspects the holders again after such a refusal (`TestImportSucceedsIfAnotherImportOvertakesIt`).

**Limit.** A candidate that is absent during the whole demotion still releases its replica later, by itself.

**Test.** `TestDemotionLeavesNoReplicaOfLateTarget`.
