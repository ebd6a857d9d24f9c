# S3 deletes failed on a full cluster although the journal's space was freed

**Found by** an independent test of [an earlier fix](journal-took-space-for-demotion.md). Deletes got `503` while the journal held about 250 KiB of its 1 MiB, and succeeded after a restart of the nodes.

**Cause.** A volume's count of the journal bytes that it had admitted during a deficit only grew, until the whole deficit ended. Stripes beside pinned replicas keep a deficit open.

**Fix.** The index subtracts each replica of the journal that leaves the volume, down to 0. The count is thus the journal's net growth.

**Rejected.** Counting the journal's fragments too: the demotion of an older checkpoint would use up the share of holders that had no replica of it. A table of the admitted IDs could take millions of entries.

**Cost.** A segment that is demoted before a checkpoint releases it returns its share, although its stripe uses space for demotion until then.

**Test.** `TestDeletedS3JournalReturnsItsShareOfTheReserve`.
