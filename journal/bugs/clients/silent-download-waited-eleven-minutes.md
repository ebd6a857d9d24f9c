# A silent download failed only after 11 minutes

**Found by** a review of [the fix for full links](client-full-link.md), which had caused it. Release 0.3.0 fails after 8 attempts, in 80 s.

**Cause.** After its attempts, a read waited while an endpoint passed `/healthz`. That says nothing about why the read is silent.

| Option | Result |
| --- | --- |
| No wait after the attempts | 2 and 4 of 16 downloads on a full link failed |
| Ask the node about this read, as for an upload | Not built. The proxies route and move a read by rules that its check cannot follow, and a search of all nodes needs a token, which a reader lacks |
| **Ask whether any read in the cell is slow** | `/healthz/slow-reads` answers `204` while one has waited over 5 s for the cluster. A node asks its cell at most once a second |

A stalled transfer that receives bytes again keeps the read waiting too.

**Cost.** The failure comes after 90 s, because the check has 10 s. While a link is full, a download whose 8 connections are all lost still waits for up to 11 minutes.
Nodes of earlier releases confirm nothing, so there a download on a full link fails after its attempts, as it did.

**Tests.** `TestSilentDownloadFailsAfterEightAttempts` and `gateway.TestReadThatWaitsForTheClusterIsReportedByEveryNode`.
