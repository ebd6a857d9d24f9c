# Latency and connections at scale: not fixed

**Found by** the developers' [runs on machines](../../runs-machines.md).

**Symptom.** Hot p99 was 56 ms on 180 machines, 63 ms on 2,400 nodes and 94 ms in a viral ramp, against a promise of 50 ms.
A restart of all nodes under load caused a [storm of connections](../../scale.md#3-connections-outside-the-cell).

**What was tried.** Nothing since 0.3.0, because the machines were not available. No test of a size that CI can run shows either bug.
