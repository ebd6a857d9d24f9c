# A former process acknowledged uploads from other cells

**Found by** a review of [fencing](../../fencing.md), and reproduced on 45 nodes in two cells. With one region down, a machine was cut off for 9 s and replaced under its host name.
When its link returned, it acknowledged uploads until its first refusal. Of 150 videos, 7 were unreadable after the loss of a region plus two machines.

**Cause.** A replacement calls only its own cell, so the gateways of the other cell kept their idle connections to the former process. That [ends them](idle-connection-led-to-former-process.md) only after a refusal,
or after a pause of 20 s. If no peer remembered the replacement, it ended them only with its fence, after up to 30 s.

**Fix.** A request from another cell whose answer counts toward a quorum waits for a verification that began at most 250 ms before it arrived. That pings three nodes of the cell on other machines,
and needs two answers, or one and no refusal. It covers uploads, tombstones, pins, lookups and listings, whatever the length of the hang or the cut, and needs no controller.

**That fix caused a delay.** An independent test hung two machines of three nodes each. The three pinged nodes were all on one of them, so a healthy node answered no lookup of another cell for 3 s, and 10 of 400 failed.
Each pinged node is now on another machine, and three more follow every 100 ms, up to nine, until two have admitted or refused the process.

**Not chosen.**

| Option | Reason |
| --- | --- |
| Acknowledge nothing while the node is behind on deletions | A node stays behind for up to 5 s after a cut between regions, and every write would fail for that long |
| Announce each replacement through the controllers | They may be down, and a restart of the cluster would announce every node |
| Verify for callers of the own cell too | The replacement calls those, and a cluster of one cell would pay for the pings |

**Cost.** On the write path between cells, one local round trip and three pings per 250 ms and target. With fewer than two responsive peers in its region, a target waits for another region. Writes inside a cell have one more lookup in the map.

**Tests.** `TestFormerProcessAcknowledgesNoWriteOfAnotherCell`, `TestOneRefusingPeerBlocksNoWriteOfAnotherCell`, `TestPausedVerifiersDelayNoRequestOfAnotherCell`, `TestVerifiersAreResponsiveNodesOfOtherMachines`.
