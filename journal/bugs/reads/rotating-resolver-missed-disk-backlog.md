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

## Disks that have served no read

A sudden overload of such disks still had a p90 of 1,700 to 2,300 ms. It had three causes, and the table has the runs of 24 to 48 seeds after each change:

| Change | p90 of a run, ms: lowest, median, highest |
| --- | --- |
| A first read counts as at most 20 ms, and outweighed the next 30. The first 16 reads now have equal weights | 1,395; 1,720; 2,212 |
| Not kept: the reads in the device beyond its depth count too. They lose their slots after 200 ms | 1,433; 1,733; 2,187 |
| Up to 256 reads entered an unmeasured device, where no backlog counted them. Now two do | 1,295; 1,513; 2,196 |
| During those 16 reads, the backlog uses their time without any limit, or the age of the first | 956; 1,182; 1,760 |
| A resolver judged the remote region that the video's hash selects, but its batch asked the one that its own index selects | 904; 1,228; 1,758. After a light load, the highest fell from 1,599 to 1,479 |
| Not kept: the busiest local disk counts once a second one is busy. One slow disk would then cause refusals | 783; 1,058; 1,546, with a tenth fewer views |

**Cost.** One stall in a disk's first reads overstated its backlog, which [refused views and has its own fix](first-read-stall-refused-views.md). Flash holds two reads instead of 256 until its first one ends.

**Still open.** The views that arrive before any read has ended are all admitted, and single ones take 2 to 3 s. About one run in eight still has a p90 above 1,500 ms.

**Tests.** `simulation.TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce` and `TestMeasuredHardDisksRefuseExcessKilobyteVideosAtOnce` require the p90 of 1,500 ms over ten runs,
which have 1,020 to 1,320 ms. The first has the slowest view as its expected failure. The queue has `diskqueue.TestSlowDiskReportsItsBacklogFromItsFirstRead`.
