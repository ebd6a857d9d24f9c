# A node that started in an isolated region passed `/healthz/regions`

**Found by** a code review.

**Symptom.** For up to 2.5 s after its start, load balancers sent it uploads and cold reads, which failed.

**Cause.** The monitor began as connected. Its first probe came at the next second, and took 1.5 s to fail.

**Fix.** It begins as isolated, and probes at once. Any answer of another region makes the check pass, without waiting for the next probe.

**Cost.** A healthy node fails the check until its first call to another region is answered.

**Test.** `node.TestNodeThatStartsInAnIsolatedRegionNeverReportsAConnection`.
