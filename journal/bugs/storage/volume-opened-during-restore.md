# A volume was opened while its backup was being copied

**Found** by an independent test of operations.

**Symptom.** `cp -a` into the empty directory of a running node copied `IDENTITY` first. The volume joined, and never indexed the later files. 12 of 20 deleted videos stayed in them, while `explain` reported them as erased.

**Cause.** An identity file counted as proof of a complete volume, and only an opening looks for copies and orphans.

**Fix.** A copied volume joins once none of its files has changed for 12 s. That cannot cover a copy which pauses or overlaps the start. So the read probe also lists such a volume, and fails it at a data file that it has neither indexed nor created. It is then opened again as a copy.

**Cost.** A restored volume that is mounted late joins 12 s later, and is listed every 4 s until the next restart.

**Limit.** A copy that pauses for longer can still overwrite a new file of the same name. Reads and the scrubber then find its records corrupt. The runbook says to stop the node first.

**Test.** `TestVolumeThatIsRestoredUnderRunningStoreIsIndexedCompletely`.
