# Failover of the S3 index's database

[Read leases](s3-index-leases.md) have since replaced the 10 s limit below, and the need to fence the former primary.

## Problem

The process test only killed a primary that had a synchronous standby. A new one also cuts the writer off through a stalling proxy, promotes a
standby beside a paused primary, and promotes one that lacks commits. Its readers continue while no write succeeds. It found two faults:

| Fault | Cause |
| --- | --- |
| Hundreds of stale reads and `404`s after the promotion of an asynchronous standby | The manual allowed this until the loss was noticed. Lookups accepted any answer of a primary, and only a gateway that had seen a lost batch noticed its loss |
| One gateway accepted no write for 32 s after a silent primary was replaced | The writer's statement waited for its 30 s timeout, and the same goroutine forwards that gateway's requests |

Reading the driver showed a third. It always starts with the first host of the URL, so every new connection waited 2 s while that host was silent.

## Options against stale reads

| A gateway verifies the markers, and waits for the pending batch, | Defect | Decision |
| --- | --- | --- |
| After a failed poll | A paused gateway sleeps through the failover, and the driver replaces a closed connection without an error | Not built |
| After 1 s without an answer to a poll | A delayed answer hides the gap, a slow lookup reaches the new server unverified, and any stall makes reads wait for a batch | Replaced. It is in `b17e1e8` |
| When the server's start time changes. Every poll, lookup and scan selects that time | One more column | **Built** |

The wait for the pending batch ends after 10 s. Without that limit, a failover in which the cluster also refuses uploads would stop all reads.

Each change alone:

- **The markers** reveal a lost batch to a gateway that never saw it.
- **The wait** covers a standby that lacks only the commit that applied a batch. Its markers are intact.
- **The version of each read** covers the time until the next poll.
- **A term ends when a poll times out.** All three gateways then accepted a write 7.2 to 8.0 s after the promotion in four runs, and after 15.5 s in three,
  in which the probing write probably waited for its own timeout. One run took 30 s. A poll can reach the new server without a timeout, so a change of
  the server now ends the term too. Ten later runs took 7.6 to 8.3 s six times, and 15.6 to 15.8 s four times.
- **Connections start with the host that last accepted one.** That was not measured alone.

## Other findings

| Found by | Fault | Fix |
| --- | --- | --- |
| The runbook under load, 1 run in 7 | `SELECT pg_promote()` failed with `conflict with recovery` | The runbook uses `pg_ctl promote` |
| The conformance suite at a load of 185, 4 runs in 12 | A busy server exceeded the connection timeout of 2 s | That timeout applies only if the URL has another host |
| A benchmark on overloaded cores | PostgreSQL closed the connection during a bulk insert, probably because 3 s passed between two statements. A rebuild has the same transactions | They have a limit of 2 minutes |
| Review | A marker that the cluster had lost blocked every start, write and rebuild | `replace-markers`, and an option of `rebuild`. Ignoring it automatically would accept an outdated database while the marker's holders are unreachable |
| An unfenced primary resumed after the promotion of its synchronous standby | A starting gateway hung without a message, in the commit that marks the database as outdated | That commit has a timeout |
| The same, with a gateway that was paused together with it | No claim of the lease could commit, so nothing checked the markers. The gateway stayed healthy, and served an overwritten object | A failed claim checks the markers. That only bounds the stale reads, so the runbook still requires fencing |

## Exact replay

The simulation now runs under [the overlay](exact-replay.md). The guess was that SQLite's global state would make runs differ, but they replayed at once.

Two seeds had once failed with an absent key, and never again. Two [earlier fixes](s3-index-commit.md#simulation) were suspected. Removing the join with the head row
gave that symptom in 1 of 600 seeds, and removing the check of the buckets' sequence in 3 of 600. So either explains them, although those two runs cannot be repeated.

The first 2,500 new seeds passed. In the next 3,750, with a scenario of failovers, three ended with a reference count of -1. Collection had deleted a video's row
after a failover had made the releasing batch pending again. No name or byte was affected, but the row remained for ever. Collection now deletes only a row whose count is still 0.
