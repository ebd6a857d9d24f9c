# Replaying the simulation exactly

**Problem.** A seed fixed the faults, but not the order of goroutines, maps and timers, nor the data path's random numbers. Ten seeds, run three times each, gave thirty traces.
One run of CI drew about 1,000 new interleavings, so rare failures refused two of five submissions, and nobody could repeat them.

## Options

| Option | Result |
| --- | --- |
| One thread, a seeded runtime, no preemption and no garbage collector | About 20 patched lines, and twenty seeds replayed. With the collector, only four of ten did. It needs one process per run. By reading, a system call or a map with pointer keys can still change the order |
| The same, collecting only while a bubble is idle | Not built. It still needs a program that splits tests and subtests across processes |
| **A scheduler for each bubble** | Chosen. Tests keep their source, their process, `t.Parallel` and the collector |

Only one goroutine of a bubble is known to Go's scheduler at a time. It stays the active one until it blocks on something of its own bubble, so preemption, system calls and collections only delay it.
The others wait in the bubble's own queue, at whose front or back the seed puts them. `internal/testutil/replay/patches.go` lists the changes to the standard library.

| Source of variation | Treatment |
| --- | --- |
| A mutex that several bubbles use, such as that of a library's cache | Each mutex records its user. Waiting for a shared one activates no other goroutine |
| A mutex's starvation mode reads the real clock | It is off |
| `sync.Pool` and lazy initialization make the number of map seeds depend on other tests | The runtime reads the generator without advancing it |
| A `select` adds its timers in the order of their addresses | A timer draws its rank when it is created |
| Maps with pointer or interface keys | All such keys have one hash, so insertion order decides. Such a map is limited to 7,168 entries |
| A context cancels its children in map order | It cancels them in the order of their creation |

**Wrong guess.** The first version lacked the last row, and 13 of 19 seeds differed between two runs. The erasure coder's goroutines were suspected, but it has only one.

## Results

- All 2,213 runs of the package had equal digests in two processes: one with 32 threads, and one with 7 threads, a quarter of the heap limit and another order of tests. The machine's load average was above its 32 cores.
- 48 runs had equal digests on 32 cores, and on 2 cores in another directory. The overlay also works with a toolchain in the module cache, where the go command allows it only through a symbolic link.
- The race detector needs no process per seed any more. It crashed when two threads ran one bubble's timers, which cannot happen now.
- The cost is a second build: about 4 CPU minutes with an empty build cache, and a few seconds after a change.

## What new seeds found

`go run ./test/explore` runs every directed scenario, 50 schedules of each seeded test and every property test in each round.

| Failure | Cause | Fix |
| --- | --- | --- |
| `TestStatusSeeds` panicked, once in 850 schedules | The oracle looked up a group in a map that preceded it | It now requires that such a status claims no whole fault budget |
| Rebalancing took over 100 plans | [A bug of the planner](bugs/membership/slow-rebalancing.md) | Fixed |
| Two latency tests failed with `-skip-ready-wait` | A node that is still catching up asks another region for tombstones, as it must | They wait until the cluster is ready, with the same limits |
| An expected failure occurred with 5 seeds of 72 | It needed a periodic message at the right instant | [The test sends those messages](bugs/reads/answering-holder-is-hedged-late.md) |

A recorded seed repeats its interleaving only at its own commit. Later it still repeats its schedule, so a bug of the product also gets a directed test.
