# An upload above 32 MiB did not start again if a target died at its seal

**Found by** a review of [the fix for an earlier failure](large-upload-not-restarted.md).

**Symptom.** With a region down, a target that died between the check of the candidates and its seal failed the upload with `504`, although other groups could store it.

**Cause.** A successor read the chunks that the gateway had released only from staged uploads, and a seal ends those.

**Fix.** It also reads them from the replicas that the first attempt has sealed, and verifies each. That attempt's tombstone follows the successor.
A transfer that cannot succeed waits for its first seal, for as long as it may still be restarted.

**Cost.** Such a refusal comes up to 1 s later. As for every upload, there is no restart later than 2 s after the end of the body.

**Test.** `TestLargeUploadLeavesGroupThatLosesOneTargetAtItsSeal`.
