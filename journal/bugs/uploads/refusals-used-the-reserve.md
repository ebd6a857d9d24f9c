# Refused uploads used up the reserve of full disks

**Found by** an independent test of client histories. Clients kept uploading videos of 800 bytes to nine full nodes with disks of 8 MiB. After 13,105 refusals, 205 of 600 deletes got `503`, and later all did.

**Cause.** A video of less than a chunk travels with its ID, so its refusal writes a tombstone and an abort marker on nine candidates. They free nothing, stay for good, and may use the space that is reserved for deletes.

**Fix.** A gateway stages such a video, like a larger one, if a target has had no room within the last 30 s. Full disks then refuse it before it has an ID. After 24,381 refusals, all 900 deletes succeeded.

**Not chosen.** Omitting the tombstone if every target answers that it is full. A forwarded or repeated write can still be under way then, and a refusal must publish nothing.

**Cost.** While refusals continue, a small upload to those targets takes one more round trip, and needs 256 KiB free on each, as every staged one does.
The uploads that first meet a full disk at a gateway still leave tombstones, and so do those that fail between their staging and their seal.

**Test.** `TestRepeatedRefusalsOfAFullClusterWriteNoTombstones`.
