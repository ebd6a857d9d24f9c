# A node's dial of its own address decided its fence

**Found by.** An independent test of fencing.

**Symptom.** With all controllers down, a node behind NAT answered `503` for good after one refusal. A replaced machine whose host name resolved to itself kept `/healthz` at `200`, while every peer refused it.
Among peers of release 0.5.0, a moved node that resumed before its replacement started kept acknowledging uploads.

**Cause.** Only the node's own dial or an accepted heartbeat ended a fence, and that dial outweighed any number of refusals. A new address was checked once, and again only after a refusal, which 0.5.0 never sends.

**Fix.** A refused node whose heartbeats are not accepted asks the controllers and up to nine nodes of its cell. Their admission ends a fence, and 30 s of refusals by a majority, without any admission, begin one. The dial is repeated until the node has answered at its address.

**What failed.** That alone did not fence the replaced machine. A second controller had verified it shortly before its replacement started, and accepted its heartbeats without end. A heartbeat now reports a refusal, and the controller then dials the node's address again.

**Cost.** A node that cannot dial itself tries about once a second. A node that no peer can dial answers `503` after 30 s, also if it can dial itself.

**Tests.** `TestFenceFollowsThePeersAnswers`, `TestControllerRefusesAFormerProcessThatAnotherPeerHasRefused`, `TestRefreshRefusesOnlyAReplacedCaller`.
