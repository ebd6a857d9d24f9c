# Latency and congestion at scale: not fixed

**Found by** the developers' [runs on machines](runs-machines.md) and [of 900 local nodes](scale.md).

**Symptom.** Hot p99 was 56 ms on 180 machines, 63 ms on 2,400 nodes and 94 ms in a viral ramp, against a promise of 50 ms.
900 nodes on one machine stayed congested, and a restart of all nodes caused a storm of connections.

**What was tried.** Nothing since 0.3.0. The machines were not available, and the local run was not repeated after its mitigation. No test of a size that CI can run shows either bug.
