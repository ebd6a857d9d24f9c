# Lasting overloads, and batch reads

**Problem.** In release 0.6.0, at twice the capacity for real-size cold views, 72% of hot reads were late. Cold goodput fell to 7 to 15% of its peak at both sizes. A crawler got half of the viewers refused.
Two thirds of the CPU time ran in one FIFO queue of byte jobs, which no controller measured, and the window kept a standing queue of 2 s.

The runs below are single runs of 8 to 20 s, on a virtual machine with 32 cores that ran four clusters side by side. Its host withheld about 6% of the busy time, and the peaks varied by a fifth between runs.
Real size: twelve nodes of width 4 on six cores, beside 300 hot reads a second that mostly miss the caches. Small: 30 nodes on three cores, with cold reads only. The figures of 0.6.0 are from another machine.

## Jobs in order of class

`b7aa0b79` orders the queue by [one list of classes](../internal/platform/workclass/workclass.go). After 16 jobs have overtaken the oldest, that one runs.
No build had this change alone. But in the first 4 s of an overload, before anything was refused, at most 12% of hot reads were late instead of 72%.

An admitted first chunk now overtakes too. So the window's old refusals came only after 5 s, by which time over a thousand views too many had started.

## What limits cold views

A node must not refuse a burst that its queues can absorb, so the new rules apply only while a tenth of a gateway's cold views are being refused.

| Design | Real size at twice the capacity | Small, at 12,000 to 16,000 reads/s |
| --- | --- | --- |
| A byte rate, adapted to the job queue and the share of late starts (`4bb3c578`) | 22 to 42 a second in four runs, and 171 and 174 in two with other gains that began in an overload | 1,671 of 12,000 |
| **A limit on the gateway's fetches in progress** (`990b2f6b`) | 175 to 195, in four runs with different targets | 4,491 of 16,000 |

The rate fell to its minimum while the first backlog drained, and needed many seconds to rise again. A count of fetches needs no integral to be stable, and a paused viewer does not count.
That design also starts the overload after half a second of backlog, without waiting for refusals. Two more changes came with it:

- **The mean delay of a first chunk replaced the share of late ones,** which is a step function of the limit. In the model of `TestOverloadedGatewayAdmitsWhatItsCoresServeInTime` the share gave 85% of the capacity, and the mean over 90%.
- **Small misses are refused without a call while 98% of them are cold.** The guess that a call to the candidate costs little was wrong: at 18,000 reads/s, the refusals alone filled three cores.
  At 14,000 reads/s the nodes served 6,300 a second with this rule, and 3,000 without it.

| Real size, with a calibrated capacity of 237 a second | Cold goodput from 8 s on | Hot p99 | Hot reads late |
| --- | --- | --- | --- |
| 0.8 times | 187 | 9 ms | 0% |
| Once | 213 | 38 ms | 0.3% |
| Twice | 195, or 82% of the capacity | 65 ms | 1.5% |
| Three times | 170, or 72% | 51 ms | 1.2% |
| Twice, with a target of 8 ms; of 30 ms for the job queue | 175; 185 | 51; 43 ms | 1.0%; 0.7% |

Up to five of 3,600 hot reads per run got `503`. The cause was not traced: the older limit on large views can refuse a hot miss.

| Small, with a peak of 6,400 to 8,000 | Target for the mean delay | Goodput |
| --- | --- | --- |
| 16,000 reads/s | **60 ms**; 70; 80; 90; 100; 120 | 4,491; 5,509; 4,610; 4,152; 1,101; 1,442 |
| 24,000 | 80; 90; 100 | 3,211; 3,434; 794 |
| 8,000, on cores whose peak was just below it | 60 | 3,232 and 3,751. Once, on faster cores, all of them |
| 6,000 to 6,400, directly after an overload | 60 to 100 | 98 to 100% in four runs. In a fifth, 18% were still refused |

**That misses 80% for small videos.** Fewer rebuilds share each message, so a served read costs 457 instead of about 300 µs. Just above the peak, the delay probably stays below the five times its target that start an overload.
Lower thresholds would also refuse a pool of workers on a busy machine, and were not tried.

## The small mix is unchanged

`bench/goodput.sh` with twelve nodes on one core, a nominal peak of 12,000 reads/s, and clients that retry three times:

| Build | Goodput at 14,400 | Cold reads in time | Goodput at 24,000 | Recovery from that |
| --- | --- | --- | --- | --- |
| `ec316bed` | 13,757 | 75% | 11,550 | Not within 10 s |
| `54e31e37` | 13,417 | 60% | 12,249 | Not within 10 s |

A read cost 65 to 78 µs in both. The second build drops a request that has waited for a second if its client has left, which gained nothing measurable.
At 28,600 reads/s, two runs had a goodput of 8,805 and 13,114, and with the Go client's retry budget 8,917 and 15,128. Hits alone exceed the core there, and most retries follow timeouts, which that budget does not cover.

## Batch reads

The class travels as an appended field of the request, which 0.6.0 skips, and not as a priority, which it would reject. So it needs no format version, and a batch read still has a start that can be refused and a rest that cannot.

On links of 200 Mbit/s, 128 connections scanned with `Priority: u=7` beside three viewers a second. None of 125 viewers was refused or late, against about half in 0.6.0. Their median download took 0.63 s, against 0.24 s without a scan.
The scan received 5.5 GB in about 50 s. The links deliver roughly 13 videos, or 110 MB, a second. In the simulation of `TestScanFillsTheLinkAndDisplacesNoViewer` the link was 93% full.

For an unmarked crawler, lighter clients are admitted instead of the heavy one being demoted, because the heavy address may be a proxy with many viewers.
These are single runs on a busy machine, with 48 connections from one address, twelve nodes, links of 30 Mbit/s, and 26 to 37 viewers:

| Build | Viewers refused | Refused or late |
| --- | --- | --- |
| `ec316bed` | 51% | 57% |
| The rule only in an overload, which so few refusals seldom start | 45% | 52% |
| **Also for 9 s after any refusal** | 12% | 85% |

An admitted viewer still waits in the window behind the crawler's started views. Serving that queue by client would fix it, but a resolver does not know the client.

## Not done

- **A class for deletes.** A pacer in each gateway passed `TestBulkDeletesArePacedWhileCoresAreBusy`. It was not kept, because [the same pacer had failed](bugs/deletion/bulk-deletes-delay-reads.md) on 30 nodes.
- **A class for dials.** The dials to an unreachable region would hold every slot, and the failure detector would count the wait for one. [A later limit](bugs/membership/restart-opens-every-connection.md) avoids both.
- **Removing the older rules.** The pressure and the pacers protect hits, which the limit on fetches does not see. The stall allowances may now be redundant, but no run tested that.
