# Changing load on fresh machines

Hot p99 must stay under 50 ms in every window of the [transient workloads](transient-workloads.md). These runs check that without
the huge-page collapse of 0.1.0. **`move` and `ramp` hold; `step` with small videos missed in 9 of 25 unchanged runs.**

## Runs
`bench/transient.sh` with `--nodes-per-region 12` and the default rates, on five new 8-core virtual machines whose memory was not touched
before. The 39 server processes and the generator share the cores. Three machines began with `move`, and two with `ramp`.

| Workload | Hot p99 of the worst window, small videos, per machine (ms) | Real size, two machines |
| --- | --- | --- |
| `move` | 13, 6, 8 as the first workload; 4, 11 | 10, 14 |
| `ramp` | 8, 8, 7; 7, 11 as the first workload | 27, 29 |
| `step` | 16, 42, 25, 11, **238** | 21, 15 |

## The miss
It is in the window of the step from 1,800 to 18,000 reads a second. The generator's own lag was 188 ms at p99 in that run.
Further runs of `step` on the same machines, each after a restart of the cluster:

| Variant | Runs that miss | Hot p99 of those (ms) |
| --- | --- | --- |
| Unchanged, with the processes sampled twice a second | 8 of 20 | 58 to 133 |
| Generator at `nice -15`, which the kernel's autogroups may have made ineffective | 4 of 20 | 85 to 168 |
| Servers pinned to 6 cores, the generator and the network simulator to 2 | 14 of 18 | 62 to 260 |
| With a second generator at a constant 900 hot reads a second | 4 of 19 | 52 to 113 |

**The second generator held the limit in all 19 runs.** In the four that missed, it measured 22, 28, 45 and 14 ms for the same window,
where the stepping generator measured 70, 113, 54 and 52. So most of the excess arises in the stepping generator or on its new connections,
and the nodes keep answering established ones. In the first second of the step, its resident memory doubles, it collects garbage about five
times, and its threads wait for a core for 3 to 8 s in total.

The first touch of the nodes' memory was the first guess. They do fault in about 600 MB, but 3 to 6 s after the step, and equally in runs that hold.

Not separated: the generator's own start-up cost from the nodes' cost of accepting its connections. The next experiment is a generator that opens
the connections and allocates the buffers of the peak rate before the step, or that runs on another machine.
