# A restarted upload avoided nodes whose disks had recovered

**Found by** the check of [another fix](large-upload-lost-target-at-seal.md) on 15 nodes with a region down. One target after another failed its fsync and was repaired, and the third or fourth upload got `504`.

**Cause.** A gateway avoids a node for 30 s after its disk was full or had failed. The first draw of a group includes such nodes if no other group is usable, but the draw for a restart did not.

**Fix.** It does so too, unless this upload has itself met a full disk.

**Cost.** An upload that no group can store may try further groups, within the 2 s in which it is restarted.

**Test.** `TestRestartedUploadUsesNodeWhoseDiskHasRecovered`.
