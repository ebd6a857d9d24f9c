# Repair rounds and deletion probes that cost by what changed

## Problem

An idle node compared digests with most of its cell every 20 s, and fsynced a sequence number on every volume after each round. It also pinged another region every second, only to learn of its own removal.
Under the small standard mix the same work is about 0.5% of the profile, so only the idle cost was worth changing.

## Options

| Option | Verdict |
| --- | --- |
| A longer fixed interval | A write that a node misses without any event would wait as long |
| Request a round of every peer that is behind, in every round | Under load, writes in flight make most peers look behind. A peer with a full disk would run rounds without pause |
| Skip up to five rounds while the own digests are unchanged. Notify the peers that are behind once, in the first round without a change | Chosen. A missed write is repaired within two rounds |
| Ping only while no controller confirms the map | Chosen. The heartbeat's reply already carries the epoch |
| Fewer heartbeats | Rejected: controllers of release 0.2.0 expect one within 3 s, and a removal must be visible within 5 s |

The remaining timers of repair and deletion fire on the heartbeat's tick, so they share its wake-up.

## Measured

Thirty idle local nodes for 60 s, on a machine that other work loaded. Single runs, from `/proc/PID/task/*/schedstat`.

| Version | Share of a core per node | Time slices per second |
| --- | --- | --- |
| 0.2.0 | 0.57% | 58 |
| With the transport's changes | 0.31% | 28 |
| With these too, and other changes of the same hour; run beside the first row | 0.26% | 23 |

A summary still visits every replica of its group. That was 0.2% of the small mix's profile, and was left.
