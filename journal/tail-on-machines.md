# The tail on 42 machines

## Question

On one machine, a slow node is a process that a script stops. A real slow machine delays all 13 of its nodes and their network, at times that nobody chooses, and the client's estimate per host has never run on one.
**Do 390 nodes on 30 shared machines hold a hot p99 of 50 ms in every window, and a cold p99 of 200 ms, at 100,000 reads/s? What do the nodes' own choices gain there?**

One large machine cannot answer that, because its processes share one host and one kernel. Thirty servers of 4 cores are the fewest that give each region a stripe of width 9 and a spare machine, at the full size's load per machine.
Twelve generators of 4 cores send the load, as in the [earlier run](full-size-0.6.0.md#390-nodes-at-the-same-load-per-machine). Hosts differ from day to day, so two builds alternate on the same machines.

## Method

The builds were `e69c3975` (**before**: the client chooses and hedges, and the nodes do not) and `9718da6e` (**after**), each with its own library of 206,000 small videos.
Nodes had `GOMAXPROCS=2`, `heat.half_life=2s` and caches of 64 MiB. Regions were 80 ms apart, and machines of one region about 3 ms. A tunnel with one thread carried each machine's traffic on its own cores.
A run restarted its nodes, except the first, and measured 60 s of the standard mix after 45 to 50 s. No machine was failed on purpose. The cluster was held for 21 minutes, or about 60 core-hours.

## Result: both limits are missed, and no run counts

The hosts withheld over 15% of a generator's cores in 43 to 69% of the windows, and in every run from most generators of some region at once. So [the rule for such windows](../bench/README.md#several-machines) accepts no run.
The last two columns are therefore only an indication: they have the p99 of each generator whose host withheld at most 15% over the whole run.

| Run, in order | Hot p99; in the worst window | Cold p50; p99 | Upload p99 | µs per read | Windows with steal time, of 72 | Hot p99 of the unaffected generators | Their cold p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 81; 113 ms | 139; 299 ms | 406 ms | 355 | 31 | 25 to 36, and one of 103 | 258 to 307 |
| **After** | 73; 113 | 141; **256** | 512 | 343 | 38 | 24 to 29, and one of 53 | 231 to 248 |
| Before | 70; 121 | 154; 295 | 393 | 338 | 48 | 30, 31 and 120 | 270 to 315 |
| **After** | 93; 199 | 143; **274** | 500 | 344 | 47 | 31 to 36 | 225 to 254 |
| Before | 128; 365 | 152; 324 | 438 | 343 | 49 | 26 and 30 | 258 and 266 |
| **After** | 72; 127 | 141; **250** | 508 | 346 | 44 | 26 to 31 | 229 to 233 |

In those six runs no request failed, no byte was wrong, 0.3% of the hot reads were hedged, and the mix was steady with 4.5 to 4.6% rebuilds. No node crashed.
Release 0.6.0 had a hot p99 of 115 to 135 ms and a cold one of 425 to 525 [on another day](full-size-0.6.0.md#390-nodes-at-the-same-load-per-machine), on other hosts.

Two single runs followed the first one of the later build, without a restart:

| Run | Hot p99; in the worst window | Cold p50; p99 | µs per read | The unaffected generators: hot; cold p99 |
| --- | --- | --- | --- | --- |
| Steered, with 3.4% rebuilds | 754 ms; over 1% failed | 128; 893 ms | 290 | 22 to 28, and one of 108; 215 to 238 |
| 50,000 reads/s, not steady | 42; 80 | 128; 205 | 558 | 14 to 23; 178 to 215 |

In the steered run 0.15% of the reads failed, nearly all unsent. A steered generator needs a fifth more CPU time, and one that had lost half of its cores had 5% left idle.

## Where the time goes

Each row is from `phases report` on the later build, and the percentages are of the mean server's cores until the 90%. The first two rows omit the first 9 s of the upload, before every server's first sample.

| Phase | Limit | Half; 90%; all finished | Nodes | Network | Disk | Steal | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of the library, with no delay between regions | Not measured | 18; 22; 23 s | 40% | 37% | 1% | 15% | 7% | Their threads waited 1.4 times as long for a core, with 0.9 times the work |
| Its demotion, from the same instant | Not measured | 50; 57; 59 s | 29% | 19% | 3% | 14% | 35% | The same wait, 1.7 times |
| The mix, third run | 3 to 3.6 cores, against 35 used | 60 s by schedule | 28% | 31% | 3% | 14% | 24% | The tenth with the most steal time lost 49% of its cores |

The limit is that of `bench/floor` on busy cores. These nodes serve 256 reads/s each, and no floor has been measured for processes that idle.

| Mean time of a read, in the first run of the later build | Generator | Network | Node's queue | Peers |
| --- | --- | --- | --- | --- |
| Hot | 1.0 ms | 9.6 | 0.8 | 0.4 |
| Hot, the slowest 2.5%, from 50 ms | 10.9 | 60.6 | 2.9 | 3.6 |
| Cold | 2.1 | 9.7 | 0.7 | 125 |

## Conclusions

1. **The hot tail is now on the clients' side.** Generators of one region read from the same nodes, and their p99 ranged from 24 to 131 ms, roughly with their own steal time. A slow hot read spent under a tenth of its time in nodes.
   One generator was slow in several runs with little steal time, and lagged; the reason is unknown.
2. **The nodes' choices cut cold p99 by 21 to 74 ms,** to about 235 on unaffected generators. The median is 141 ms, so a limit of 200 leaves 60 ms for four or five hops, and here one hop has a p99 of about 25.
3. **Uploads' p99 rose by 70 to 110 ms in all three pairs,** with the same median. The choice of a forwarder changed between the builds, but [the probable cause](uploads-between-cells.md) is the share of uploads that had to dial.
4. A run that counts needs generators with less load each, and more of them than it uses, so that those on busy hosts can be left idle. At 8,300 reads/s, a generator's tunnel alone takes half a core.
