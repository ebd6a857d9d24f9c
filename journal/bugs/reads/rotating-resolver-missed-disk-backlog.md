# A rotating resolver did not know that hard disks were saturated

**Found by** the developers' [simulation of disk queues](../../disk-queues.md#simulated-the-thresholds). It has not been shown on real disks.

**Symptom.** Kilobyte videos were read at six times the capacity of hard disks. Admitted reads took over 3 s, instead of the excess being refused at once.

**Cause.** Holders report their backlog in their replies, which wait in that same backlog. In a trace, resolvers admitted 80 views in 770 ms, most of them without any report.
The four local requests of each then became overdue, and their hedges raised its disk reads from 5 or 6 to 9.

**Fix.** A resolver that knows of any backlog, also on its own disks, asks the holders for theirs with a request for no shards, which release 0.5.0 answers too. A batched request to a busy disk is never overdue.

These are simulated: twelve nodes with disks of 100 ms, and the p90 of the admitted views, whose limit is 1,500 ms.

| Build | p90, ms |
| --- | --- |
| It asks once a reply has reported a backlog | 3,407 |
| Its own backlog counts too, and it waits 2 ms for the answers | 1,852 |
| It asks all regions, and hedges no busy disk. A quarter more views are admitted | 1,930 |
| The same, after a light load | 1,011 |

**Cost.** While disks have a backlog, a resolver sends each holder up to 20 more messages a second, and as many of its reads wait 2 ms. A hung disk that has reported a backlog is hedged up to 2.2 s later if no idle disk can replace it.

**Still open.** A disk's queue counts its first read as at most 20 ms, so that one stall cannot close it. A much slower disk that is overloaded before it has served about 30 reads reports too little.
`TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce` starts that way, and misses its limit with most seeds.
After a light load, 2 of 39 seeds still missed it, with 1,550 ms.

**Test.** `simulation.TestMeasuredHardDisksRefuseExcessKilobyteVideosAtOnce` requires 2,500 ms, and has the limit of 1,500 ms as an expected race.
