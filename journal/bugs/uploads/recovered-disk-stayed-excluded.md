# A slow upload excluded a disk whose stall had ended

**Found by** an independent test of random histories.

**Symptom.** A disk stalled for 5 s during slow uploads, and a region failed later. 7 of 12 uploads got `503` with "the disk is stalled".

**Cause.** A stall counted as a permanent refusal for the whole transfer.

**Fix.** Until the ID is sent, the gateway checks such a disk every 2 s and before it issues the ID, and forgets a stall that has ended.

**Cost.** One ping per stalled target every 2 s.

**Test.** `TestSlowUploadUsesDiskWhoseStallHasEnded`.
