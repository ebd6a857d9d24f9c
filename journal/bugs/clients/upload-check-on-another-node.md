# A drain made the client repeat its uploads

**Found by** an independent review of the fixes to the client and the proxies.

**Symptom.** Behind either proxy, one `cluster drain` on a full link made `upload` store 16 files as 18 to 26 videos.

**Cause.** The client waits for a silent upload only while [its node confirms it](client-full-link.md). Once a node left or joined the proxy's pool,
the check reached another node, which answered `404`. A stopping node also closes its listener up to 20 s before its last upload ends.

**Fix.** A node that does not have the upload asks its region, and then the others, with the new method `FindUpload`. That needs the upload token.
A client whose check gets no response sends it to its other endpoints. To wait after every `404` instead would keep an upload on a hung node for 10 minutes.

**Cost.** A check that reaches another node costs one message to each node of the region, or of the cluster if none confirms. The client therefore checks only a silent upload.

**Tests.** `TestEveryNodeConfirmsAnUploadOnAFullLink` and `TestUploadOfAStoppingNodeIsConfirmedByAnotherEndpoint`.

## A check could call 2,400 nodes

Clients send checks when links are full, so all of them do at once.

| Option | Result |
| --- | --- |
| A rate limit of 500 calls a second, and a cache of the last answer | Built first. One search still calls every node, and a node can make one every 5 s. It remains until an upgrade is finalized |
| The gateway's name in the key | The client draws the key before a proxy selects the gateway |
| **Three registrars, selected by the key's hash** | Chosen. Each second a gateway reports its waiting uploads to them. A check asks them, and then the gateway, so a hung gateway still confirms nothing |

Other nodes find an upload only after its first report, and after a change of membership only after the next.
**Tests.** `TestUploadCheckCallsFourNodesAtMost` and `TestRegistrarKeepsItsLatestUploads`.
