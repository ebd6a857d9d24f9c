# HAProxy held reads on a node that hung during a health check

**Found by** a review of the rules, while their tests got the shipped timers back.

**Symptom.** With its own region down, 250 ms to the others, and three of six real nodes paused 30 times, 10 of 180 reads got no response within 5 s. Such a read waits until the node resumes, for up to 10 minutes.

**Cause.** Each response ends its node's silence, also if a later health check is unanswered. If that was the node's last response, nothing began a new silence until the check had timed out after 1 s.
A read is judged once, after 500 ms, so it stayed. A verification stayed for the same reason. A read with a route begins the silence itself, so this needs another region, a missing route, or a read that has moved.

**Fix.** HAProxy also stores the time of each node's last response. A read moves if that is 450 ms old, and 150 ms older than the node's round trip, and [a check is overdue](haproxy-repeated-reads-between-slow-checks.md). A verification moves if it is 2.5 s old. The same run then had no such read.

**What failed.** The worker that a reload replaces sends no checks, so at first it took every node for hung, and repeated a slow verification 12 times. A test of the fix found that. That worker now keeps the former rules.

**Cost.** One more write to the table for each response. A read without a route now moves off a node that answers nothing for 450 ms.
If no node answers a check, a slow read can use all 8 moves, because `leastconn` sends no other read to the node that it moves to. An independent review measured this with mock nodes:
the read was sent 9 times in 5.5 s, against 1 to 4 times before without a route, and 2 or 3 times with one.
Real nodes that ran for 100 ms of every 700 caused 94 and 100 retries per 80 reads, against 77 and 70. These figures precede the [later correction](haproxy-repeated-reads-between-slow-checks.md).

**Limit.** A read that is sent more than 50 ms before the node's last response arrives can still wait, like one on which the node has begun to work.

**Tests.** `TestHAProxyMovesARequestOffANodeThatHangsDuringACheck`, `TestHAProxyKeepsASlowVerificationThroughAReload`.

`TestHAProxyKeepsASlowReadOnANodeThatAnswers` relied on the bug. Its other reads never overlapped, so `leastconn` sent none to the slow read's node, which therefore answered nothing.
It passed 20 of 25 attempts, and repeated the others. Its other reads now take 100 ms, so every node answers some.
