# HAProxy repeated slow reads between the slow checks of its own region

**Found by** an independent test of the proxies. It is fixed for the silence since a node's last response, and open for the silence since a read with a route.

**Symptom.** With real nodes 220 ms away and 700 ms for each disk read, HAProxy made 28 to 36 retries per 150 to 200 reads. Before [an earlier fix](haproxy-forgot-an-unanswered-check.md) it made 6 to 14. No read failed.

**Cause.** A healthy idle node is silent for its check interval and one round trip. That fix moved a read after a silence of 450 ms that exceeded the round trip by 150 ms.
This allows for the 100 ms between the checks of other regions, but not for the 300 ms of the proxy's own.

**Fix.** HAProxy stores the time of each node's unanswered check of `/healthz/regions`, which no other response clears. The silence since the last response counts only if that check exceeds the round trip by 50 ms.
The rule therefore needs no check interval. Three runs of 200 reads had 22, 4 and 2 retries, beside 14, 6 and 10 for the file without either fix. The first shared its cores with compilations and other tests.
The earlier bug's run still had no read without a response, against 7 of 180.

**Cost.** Two more writes to the table for each such check. If a node hangs with no such check in progress, the next one must be overdue when a read is judged.
With a round trip of over 150 ms to the own region, a read without a route can therefore stay on that node, as it could before the earlier fix.

**Still open.** A read with a route begins a silence itself, and moves if that lasts 450 ms. A round trip of over 150 ms to the own region allows that on a healthy node.

**What failed.** A rule that also required this silence to exceed the round trip by 350 ms. With mock nodes 220 ms away, a read then stayed on a node that hung after a check, in 3 of 3 runs. The shipped rule moved it in all 3.
HAProxy judges a read once, after 500 ms, when the next answer of such a node is not yet due. A repetition costs less than a wait of up to 10 minutes.

**Tests.** `TestHAProxyRepeatsNoSlowReadWithoutARouteIfChecksAreSlow`, and the expected failure `TestHAProxyRepeatsNoSlowReadWithARouteIfChecksAreSlow`.
