# One diagnosis, from current evidence

## Problem

Operators who tried release 0.1.0 saw `HEALTHY` with a failed disk, without a controller quorum, with the link between the two other
regions cut, and with every disk of two regions full. The dashboard showed a live "Healthy" for 121 s after its node was paused.
The command line and the dashboard each derived a verdict from three counts of videos, and nothing else could change it.

## Decision

`status.Diagnose` is a pure function from the status to a verdict, findings and a first step. The command line, the dashboard and the
metrics render its result. A condition of single nodes is one entry in `listNodeChecks`. The command line calls the same function only
if the answering node runs 0.1.0.

## Links between regions

| Option | Cost per status | Outcome |
| --- | --- | --- |
| Every node pings every other | 5.8 million pings at 2,400 nodes (computed) | Not built |
| Each report lists the peers that its failure detector marks down | No message | Not built: a peer without calls is pinged once a minute, and one never contacted counts as responsive |
| The leading controller's silent nodes | No message | Not built: it shows only the leader's links, and nothing without a quorum |
| Three machines per region ping three of each other region | 9 calls and 54 pings at any size | Chosen |

A link is `cut` only if both regions are known to run. A region that answers nobody may be down or cut off, and no node outside it can
tell which, so the finding says both and links to that region's dashboards. On 12 local nodes, of which 10 ran 0.1.0, the first status after a
cut of the far link took 3.5 s and named it; the next took 0.45 s.

## Unreadable videos

The count at risk assumes that holders lack the same videos, which can only be too high. For "cannot be read" that would be a false
alarm, so two slots count together only if their digests are equal or one has nothing. On 30 local nodes with 9,766 videos, with west and
four nodes of central killed, the status counted 3,843. Asking for each video's placement also gave 3,843.

## Full disks

The first version took a node as full if both tiers had no free space. That was wrong once the store kept space for demotion: uploads are then
refused while the capacity tier still has space. The node now reports the largest replica that it admits, from the store's own admission rule.

## A dashboard whose node has stopped

A short timeout on the status itself would not do: a collection waited 6.4 s after a link was cut, and a large cluster is polled only every
10 s. So the page asks for `/v1/node` every second with a timeout of 2 s. Any failure voids the verdict until a status that was requested later arrives.
