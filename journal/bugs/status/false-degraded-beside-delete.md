# An upload in progress counted as a degraded video

**Found by** rolling upgrades under load, in which `status` said `DEGRADED` although no record was missing. An independent test of the status suggested the cause, but saw it in only 3 samples of 9 runs.

**Cause,** confirmed by a directed scenario of the simulation:

1. A peer's restart starts a round of repair.
2. A delete in progress makes the digests differ. The repair queue is estimated from their counts, so it is above 0 until the records are listed.
3. The status took any queue as proof that the holder lacks records, and so did not inspect a video again whose upload only waited for that holder.

**Fix.** A working holder that lacks at most 32 inspected videos of a group, all with a replica, gets the same repeated inspections as one without a fault.

Two options lost. An exact queue would need a listing before each estimate, which a rebuild of a whole disk cannot afford.
Ignoring the queue altogether would make a status inspect every video during such a rebuild.

**Cost.** A status takes 2.3 s longer while a few hot videos really lack a record on a node that is repairing or receiving a slot. The queue itself can still show a few records for an instant.

**Test.** `TestStatusWaitsForUploadToHolderWithRepairQueue`. Its first versions requested a round at a fixed time, and missed the trigger with a tenth of the seeds.
