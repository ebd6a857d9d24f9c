# The cost of an upload with its demotion

**Problem.** Writes were 27% of the small mix in 0.4.0: 9 ms and 45 calls per video. [Batched releases](batched-releases.md) had removed a part of that. The target was 2.2 ms.

All figures are from local clusters on tmpfs and 4 cores of a guest with a load average of 100 to 200. They have 30 nodes and a half-life of 2 s, unless a table says otherwise.

## Small videos

`coralreel bench --workload uploads --rate 230`, against two clusters at the same time on the same cores, in three pairs of 18 s.

| Per video, with all background work | `fdc1667a` | After |
| --- | --- | --- |
| CPU ms | 5.16, 5.35, 6.44 | 4.47, 4.59, 5.19 |
| Commits of a log, of which 6 store the replicas | 8.3 | 7.4 |
| Allocations | 1,450 to 1,640 | 1,240 to 1,290 |
| System calls, in one run each | 283 | 217 |

Beside 0.4.0 it took 4.29, 4.69 and 5.27 ms, against 4.71, 5.12 and 5.76. Nobody watches these videos, so 0.4.0 batches them too.

About a third of that is the waking of idle processes, which reads have already paid for. Beside 9,000 hot reads a second, the same uploads added 1.8, 2.3 and 1.9 ms each, and 2.3, 2.8 and 3.0 ms on 0.4.0.
Those two ran one after the other, and the cost of the reads fell during each, so both are too low. **The cost inside the standard mix was not measured again.**

| Change | Alone |
| --- | --- |
| The check before the ID pings the six targets, and the other three candidates only after a failure or 150 ms. The event loop answers it | 3 calls fewer |
| One region of a cell has the first coordinator rank, not a region per group | A third of the batches: 0.22 instead of 0.66 reads that verify fragments, and 1 commit fewer |
| A short page of the index no longer sorts every recent change | The sample of stripes fell from 4.9% to 2.8% of the profile |
| Writes run on pooled goroutines | Stack growth was 1.8% of the profile, and is below 0.9% |
| A repeated commit opens its segment once | The opens were 4.5% of the profile of a backlog. Not timed |

A mix of 36,000 reads a second now makes 7.3 pings, 5.8 writes of replicas and 7.9 calls of demotion per upload. The last are paid per batch, so they fall as the rate rises.

### Who coordinates

Each encoder calls every node of its region, so a batch's cost follows its encoders, and those follow its groups. These are estimates for unwatched videos, except the queue.

| Coordinators per cell | Calls per period of 6 s | The cell's queue at 230 uploads a second, with a node killed |
| --- | --- | --- |
| 30 | 4,300 | 4,980 to 5,770 replicas |
| 10, with phases by node index | 2,500 | 4,540 to 6,430. That exceeds a second of uploads, and a run of the mix was not steady |
| **10, with phases in proportion to their groups** | 2,500 | 4,990 to 5,900, and 6,250 just after the kill |
| One, with a batch per second | 1,800 | Not built. It needs a new message, and the ranks as its fallback |
| One, with a batch per period | 420 | Not built. The queue would swing by six seconds of uploads, and all nodes would work at once |

### What remains

Six pings and six writes are 24 messages, and nearly each is a system call of its own. The pings are the price of [a refusal that publishes nothing](bugs/uploads/refused-upload-stayed-published.md).

## A large library

Nine nodes of width 3 with a half-life of 1 s took 1.4 million videos of 64 bytes, from 1,400 concurrent clients. These are single runs.

| Videos demoted per second | 60,000 to 400,000 per node | Over a million |
| --- | --- | --- |
| `fdc1667a` | 3,590 | 3,250 |
| After | 3,790 | 3,460 |

Set reconciliation had already ended the collapse of 0.4.0.

**What went wrong.** With the coordinators in one region, the rate at first fell to 1,500 at 770,000 videos, and the queue grew to 84,000 replicas per node.
A third of the coordinators ran a third of the batches at once, and the scans of that queue, four a second, then took 18% of the CPU.
A coordinator now runs nine batches, and the interval of the scans grows with the queue. The two were not measured apart.

## Real size

Nothing was changed. In a profile of uploads with their demotions:

| Work | Share |
| --- | --- |
| Writing, reading and unlinking files | 25% |
| AES-GCM | 13% |
| TCP | 12% |
| Page faults, mostly while the encoders' buffers first grow | 9% |
| All ten digests | About 6% |
| Checksums | 3% |

**Wrong guess:** that hashing a video ten times matters. Each digest is the check of one node that stores or encodes the bytes, and costs under 1%.

**Direct I/O** was tried in a script that makes the store's calls for 8 MiB on ext4, in three alternating rounds. A stored chunk has 262,400 bytes, so each direct write covers its neighbors' edge pages too.

| Ms for six replicas, of which three are read | Page cache | Direct writes |
| --- | --- | --- |
| CPU to write and fsync | 24.0 to 26.3 | 18.1 to 20.5 |
| CPU to read | 1.9 to 2.1 | 5.2 to 6.6 |
| CPU to unlink | 5.6 to 6.6 | 2.3 to 2.9 |
| Wall time to write | 52 to 56 | 68 to 72 |

It saves 3 to 9 ms of about 250, makes a write a third slower, and would have to read an edge page for each chunk that arrives out of order. It was not built.

**One upload** of 250 MB ran at 112 to 141 MB/s over a round trip of 80 ms. With 32 MiB in flight instead of 16 it ran at 95 to 151 MB/s, and one upload could hold its gateway's whole budget. The limit stays.
