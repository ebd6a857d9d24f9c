# A gateway waited 5 s before it left an outdated primary

**Found by** a review of the manual, whose failover time had grown from 10 s to "10 to 15 s".

**Cause.** A gateway that finds its database outdated marks it, and only then moves to the next host. A former primary without a synchronous standby ends no commit, so the mark took its whole timeout of 5 s.

**Fix.** The mark has 1 s. The manual promises 10 s again.

**Result.** Three gateways on three servers, with 80 ms between the nodes' regions and [none to the database](distant-writer-slows-failover.md), each got four writes a second. The table has the seconds from the promotion until every gateway had acknowledged one, in single runs.

| The old primary | Release 0.5.0 | Before the fix | After it |
| --- | --- | --- | --- |
| Is killed | 4.9 | 5.5 | Not repeated |
| Is paused | 6.8, 9.6 | 10.0, 11.5 | 10.8 |
| Still runs | Never | 12.7, 13.2 | 10.3, 10.4 |
| Is paused, and the writer is killed | 9.6, 12.2 | 10.0, 13.2 | 10.2, 10.3 |
| Still runs, and the writer is killed | Never | 13.4 | 13.4 |

The fix changes only the third row. In the last two, a gateway may first have to watch the dead writer's lease for 3 s, as without a failover.

**Cost.** On a database that takes over 1 s for a commit, the mark can fail. Each gateway then refuses that database by its own check of the markers.

**Test.** `TestFirstPollRefusesAFormerPrimary`, whose limit is now 2 s instead of 10 s.
