# A node under a CPU quota refused no large view

**Found by** a review of [the saturation signal](large-views-refused-below-saturation.md), and then shown on real processes. No release has it.

**Symptom.** In an overload, a node in a container accepted every view, and the views timed out instead of getting `503`.

**Cause.** A node counted as saturated if its cores were 90% busy, or if it used 90% of `GOMAXPROCS`. A quota leaves the cores idle, and the runtime rounds it up to a `GOMAXPROCS` of at least 2.
So a quota of one core reaches 50%, and one of 2.5 cores 83%. A quota that other processes share, or that of a parent cgroup, does not show either.

**Fix.** The node also reads `cpu.stat` of its cgroup and of each visible ancestor. It is saturated if one of them was throttled in three quarters of its periods since the last sample.
Both versions of cgroups have those two counters, and they include the other processes' use, which a comparison with the quota's size would not.

One node of nine had a quota of 0.2 cores, in a cgroup of version 1, and `GOMAXPROCS=2`. It served about 130 cached views of 8.3 MB a second. Each run lasted 15 s, on a busy machine, with a client timeout of 8 s.

| Views a second | Before | After |
| --- | --- | --- |
| 30, 60, 100 and 125 | No failure | None, except for 70 refusals of 1,491 in a second run at 100, in which half of the periods were throttled |
| 240 | 2,890 served, 731 timed out, none refused | 1,991 served, none timed out, 1,684 refused |
| 480 | 2,839 served, 4,248 timed out, none refused | 1,347 and 1,632 served, 1,086 and 559 timed out, 4,613 and 5,260 refused |

Release 0.5.0 served 675 at 480 a second, with 2,143 timeouts and 4,395 refusals. Version 2 was tested only with files in its format.

**Cost.** One more small file per level of cgroups, twice a second while clients make requests. As on full cores, the limit admits fewer views than the node could finish late.
The node finds its cgroups once, at its start, as the runtime does.

**Tests.** `scheduling.TestExhaustedCPUQuotaSaturatesTheProcess` and `scheduling.TestCPUCgroupsIncludeVisibleAncestors`.
