# An upload above 32 MiB did not start again in another group

**Found by** an independent test of random histories.

**Symptom.** With a region down, one target of a 40 MB upload was killed. The upload got `503` after its whole body, although five targets had every chunk.

**Cause.** The check of the candidates before the issue of the ID failed without parking the targets, so no successor could read their chunks.

**Fix.** That failure parks the targets, like every earlier one.

**Cost.** None.

**Test.** `TestLargeUploadLeavesGroupThatLosesOneTarget`.
