# The Go client took a full link for a stall

**Found by** an independent test of the clients.

**Symptom.** On links of 25 Mbit/s, 16 files became over 100 videos and at most 4 IDs. On 2 Mbit/s, 9 to 14 of 16 cold downloads failed, which curl completed.

**Cause.** A node reads up to 16 MiB of an upload ahead of the link, and fetches up to 1 MiB of a view before it sends any. The client canceled an attempt after 10 s of that silence.

| Option | Result |
| --- | --- |
| A longer or a doubling timeout | Not run. A hung node costs as long, and each canceled upload may still be stored |
| `102 Processing` from the node | Not run. nginx 1.22 does not forward interim responses, and none can follow the header of a read |
| Wait while `/healthz` passes | Not run. Behind a proxy another node answers it, and a lost connection passes too |
| **Uploads: ask the node about this attempt** | The upload has a random `Upload-Attempt` key, by which both proxies route. `/healthz/upload` answers `204` only while that upload waits for the cluster. 16 files became 16 videos in 21 s |
| **Reads: keep a stalled transfer open beside its replacement** | The first to deliver a chunk goes on. After 8 attempts the read waits while an endpoint passes `/healthz`, for at most 10 minutes per transfer. 16 of 16 downloads completed |

Nodes of earlier releases do not confirm an upload, so there it is still repeated after 10 s. A check that reaches another node is [forwarded](upload-check-on-another-node.md).

The check of `/healthz` [kept lost downloads waiting](silent-download-waited-eleven-minutes.md), and was replaced.

**Cost.** One small request per 3.3 s of a silent upload. A waiting read holds up to 8 connections, and the downloads took 85 and 123 s where curl took 55 s.

**Tests.** `TestSilentUploadIsRepeatedOnlyIfItsNodeDoesNotConfirmIt`, `TestUploadIsConfirmedOnlyWhileItWaitsForTheCluster`,
`TestProxiesSendTheCheckOfAnUploadToItsNode` and `TestSilentDownloadFailsOverWithoutLosingItsProgress`.
