# HAProxy's health checks of 800 nodes

**Found by** a measurement with 832 servers, which one mock TLS node answered. HAProxy had two cores of a busy machine, and no client. Each figure is one run.

## They could keep HAProxy from starting

**Symptom.** In one run the checks settled after 15 s. In another, HAProxy still took both cores after 18 s, opened 500 to 800 connections a second, and completed a sixth of its checks.

**Cause.** The first 1,664 handshakes outlasted their checks. Each further check then began another one.

**Fix.** The relay has at most two connections to a node, and further checks wait for those. In two runs the checks settled within 6 and 9 s.

**Test.** `TestHAProxyLimitsTheHandshakesOfHealthChecks`.

## They take three quarters of a core (open)

Of that time, a third is the kernel's, and a seventh is HAProxy's linear search for a server by its name.

| Attempt | Checks a second at the nodes | Cores | Outcome |
| --- | --- | --- | --- |
| The shipped file | 3,800 | 0.77 to 0.88 | |
| One connection per node | 3,800 | 0.62 | Not kept: one kind of check would wait for the other, and time out on an overloaded node that still answers reads |
| The same, and the relay itself answers `/healthz` for a node that has just passed `/healthz/regions` | 2,900 | 0.67 | No gain: the cost is the connection that HAProxy opens to the relay for each check |
| An interval of 1 s | 1,900 | 0.42 | Reverted: 50 slow reads reached healthy nodes 65 times, because only a check within a read's 500 ms tells a slow read from a hung node |

**Test.** `TestHAProxyChecksALargeRegionWithATenthOfACore`, an expected failure, measures HAProxy's CPU time beside 800 mock nodes. Without TLS, that was 0.34 cores.
