# The former processes of one machine admitted each other

**Found by** an independent test of fencing. A replaced machine with a node and a controller resumed, with its own name in `/etc/hosts`. The node answered `200` on `/healthz` for good, while every request failed.

**Cause.** The former controller found the former node at its address, and accepted its heartbeats. One admission also outweighed any number of refusals.

**Fix.** A heartbeat counts as an admission only if its controller relays it to a leader. Peers that have found a replacement outweigh admissions, if they are more, and over a third of the sample.

**What failed.** At first a controller refused heartbeats once a majority had found it superseded. With one other controller down there is no such majority.

**Cost.** A replacement answers `503` after 30 s while most of its peers have an outdated DNS entry that leads to the running former process.

**Tests.** `TestHeartbeatThatNoLeaderCollectsIsNoAdmission`, and the cases "former processes of one machine" and "outdated DNS in one region" of `TestFenceFollowsThePeersAnswers`.
