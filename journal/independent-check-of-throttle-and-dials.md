# An independent check of the client's throttle, the dial limit and the redraw of groups

A model that had written none of the three changes read them, and tested two suspicions. Nothing here was measured under load or on a large cluster.

## Faults

**One overloaded node failed reads that two healthy nodes would have served.** Its refusals started [the throttle](client-throttling.md) for the whole client.
Their failovers counted as retries, got a quarter of the limit, and spent the retry budget while they waited. With 1,500 concurrent reads of three simulated nodes, 186 failed.

A read's first refusal now does not count if another endpoint gets the read at once. It still counts with one endpoint, and while the retry budget has no room, when few reads reach a second node.
No read fails in `TestThrottleAppliesOnlyIfASecondNodeRefuses` now. The load generator still counts every refusal, so its figures are of a throttle that starts slightly earlier than the Go client's.

**A stalled rack blocked the dials to healthy nodes.** A paused process holds one of [the 32 slots](bugs/membership/restart-opens-every-connection.md) for 15 s, and a machine that drops packets for 3 s.
Beside 40 stalled peers, the first call to a healthy one timed out after 12 s (`TestStalledRackDoesNotBlockTheDialToAWorkingPeer`).

| Option | Result |
| --- | --- |
| Return the slot when the peer is marked down | Not built. Healthy peers still wait 3 s, and a region that answers no handshake gets 32 more every 3 s |
| Return it after a fixed time | Not built. That removes the limit when all handshakes are slow, which is its purpose |
| **Return it after four times the median of the last 15 dials within the region, and at least 280 ms** | The test passes. By calculation, each 32 stalled peers delay a dial by 280 ms |

Dials that time out are samples too, so the limit returns if a whole region is slow. If handshakes become slow suddenly, more than 32 run until eight slow ones have ended.
A node without any sample keeps the former behaviour. So does one whose last eight dials all stalled, until eight fast ones have ended.

## No fault found, by reading

- **The throttle** ends at most 4 s after a node's last refusal, and a permit expires after 500 ms, so no count leaks. Without refusals it limits nothing, which covers a burst after idleness.
  The `503` of a lost region is no refusal. Started views and `export` bypass it.
- It has one limit for hot and cold views, so refused cold views can delay hot ones. With a single endpoint the client asks for no interim response, so cold reads count as late and lower the limit.
  During an overload, a program with over about 200 concurrent new views can get `ErrUnavailable` for a hot read that release 0.6.0 would have sent.
- **The redraw** rejects only among the first 8 of 256 samples. With a region down, or in a small cluster whose groups all lack the same machines, it costs 8 samples and refuses no upload. An upload with a derived ID draws no group.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestFirstCallsAfterARestartOpenFewConnectionsAtOnce` | Stricter: the limits are the same, and it is no longer an expected failure |
| The simulation oracle's reads and listings | As strict. For a video without a change of visibility the rules are the former ones, and each new refusal needs a request that explains it |
| `TestHistoryUnderRandomFaults` | Its rules are as strict, and it has new ones. Its cluster now has a retention, so its permanent deletes are purges. No history of real processes under random faults covers the default, which has no retention |
| `TestDeletionPrevailsOverAnOlderExportInEitherOrder` | As strict, but it expects another result. Importing an older export after a newer one now exits with 1 if it stores nothing and skips a deleted video. Release 0.6.0 exited with 0, and its manual allows either order |
