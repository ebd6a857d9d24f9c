# Proxies for a region of 800 nodes

## Problem
Both files were written for three nodes. nginx's disk cache served truncated videos after a power loss, and failed reads when its disk or key zone was full.
Its two loopback hops ran out of ports, and each health check cost a TLS handshake. HAProxy opened three TLS connections per node every 500 ms, sent a popular video to one node
until that refused it, and repeated every read that took 500 ms, which multiplied an overload. Routes were optional, and the lists of servers were edited by hand.

## The arrangement
Only the chosen one was built, so the others have reasons and no measurements.

| Option | Outcome |
| --- | --- |
| nginx with its cache on a tmpfs | Ends the power loss and the stall. A full tmpfs or key zone still fails reads, and it duplicates the nodes' caches |
| nginx for TLS and HTTP/2, in front of HAProxy | One set of rules, but every byte passes two proxies, and HAProxy cannot check a node before a read |
| A proxy in Go, on the client's failover | It could hedge, and would need no reload. But it is a new server that faces the internet |
| Only nginx | HAProxy's users would have to migrate, its faults proved fixable, and it behaves better in an overload |
| **Both, without a cache, with generated servers and routes** | Chosen. A read through nginx takes two connections instead of six, and a takedown needs no purge |

The cost is that the nodes now serve the reads that nginx's cache did. They are sized for that, and those reads now count as heat.

## HAProxy's health checks
HAProxy 2.6 opens a connection for each check. The checks now go to a listener of the same process, which relays them on pooled connections.
These are single runs on four busy cores, with one mock TLS server behind 800 local addresses.

| Checks | TLS handshakes a second | HAProxy's cores | Nodes in the pool |
| --- | --- | --- | --- |
| 0.4.0 | 1,660 of the 4,800 due | 1.9 | They flap |
| Relayed, with `timeout connect 700ms` | 1,160 | 1.6 | They flap, and 94% of reads fail |
| The same with `downinter 2s`, and one thread or a smaller pool | 550 to 760 | 0.6 to 1.5 | Almost none |
| **Relayed, with `timeout connect 5s`** | 12 | 0.75 | All, after 6 s |

The wrong guess was that pooling suffices. The first 1,700 handshakes took longer than the timeout, so none ever entered the pool.
nginx needs no CPU while idle.

The relay also makes every node answer every 300 ms. One timestamp per node, that of its first unanswered request, then serves three rules:

| Age | Rule | It ends |
| --- | --- | --- |
| Over 20 ms | New reads go to the next node of the list | 3 s in which a hung node's hot reads took 500 ms. A wrong verdict costs a hop, and repeats nothing |
| Over 150 ms | A read that has waited 500 ms moves | The repetitions in an overload, and up to eight of a slow read among idle nodes |
| Cleared during a check | The check passes although it timed out | The removal of a node that is only overloaded |

The diverted reads first went to the node with the fewest connections, on the guess that a hung node soon has the most. On real nodes, cold reads hold connections too,
so it took 13 more reads every 500 ms. With one of three nodes paused at 1,000 reads a second, 68 reads then waited 500 ms, and another run had a hot p99 of 504 ms.
With the successor, 12 and 13 did, and hot p99 was 10 and 11 ms.

HAProxy decides once per attempt. So a read that has been in its node for some hundred milliseconds when that hangs is no longer moved. Before, that held from the second attempt.

## nginx's health checks
- `auth_request` discards a body by closing the connection, so the checks use `HEAD`. With larger pools, new connections per read are 0.0 among 3 and among 800 nodes.
- A failed check repeats no read, so its timeout can be 25 ms. If no node answers that fast, a second list allows 400 ms.
- `/healthz/regions` waited for a round trip between regions once a second. It now reports a monitor's last result from the event loop.
- A failed check, and a popular video's limit, first gave `500`. nginx then closes the client's connection, even if `error_page` leads to a `200`. An overload showed that: 94% of the responses closed theirs. Both now give `403`.
- nginx 1.22 resolves the names of an upstream only at its start, and a name in a variable has no pool. So `coralreel routes` writes addresses.

## An overload, and a node that reaches no peer
One run each, on nine nodes.

- 4,000 clients overloaded three nodes behind HAProxy, and half of the reads took over 1 s. The nodes got 44,133 requests for 44,130 reads, and none failed.
- Behind nginx none failed either, but it sent four fifths of the reads to the other regions, because the checks timed out.
- A packet filter cut one node off. The last upload that failed began 3.5 s later through HAProxy, and 2.7 s later through nginx.

## A verification whose client has left
`option abortonclose` did nothing in a backend, in seven variants. HAProxy 2.6.12 reads it from the frontend too, which can only inherit it. It stays off in an isolated region's backend.

## The end of a paused response
No option of either proxy keeps a socket open through a reload. But the loss is the kernel's: it resets a closed socket after `tcp_orphan_retries` probes of a full window.

| `tcp_orphan_retries` | Pause | Received, of 300,000 bytes |
| --- | --- | --- |
| 0, the default | 12 minutes | 128,000, then a reset |
| 16 | 12 minutes; 1 hour | All; 128,000, then a reset |
| **40** | 1 hour | All |

The wrong guess was that the count of probes stops at `tcp_retries2`, so that 16 would never expire. With probes every second, it expired after 16.

## What routing gains
The target for the routed real-size mix was 2.2 times the bytes per CPU-second of 0.4.0 without routing. **It was missed.** The figures exclude any proxy.

| Mix | Unrouted | Routed | Method |
| --- | --- | --- | --- |
| Real size, CPU ms per read | 0.4.0: 8.0, 7.9, 7.2 | 5.3, 6.2, 5.9, or 1.2 to 1.5 times | Both clusters at once on four busy cores, 120 reads/s, 300 cold videos, three runs of 30 s |
| The same | 5.4, or 1.2 GB per CPU-second | 3.8, or 1.7 GB | One run of one build, 600 reads/s, a node killed, five clusters side by side |
| Small, CPU µs per read | 96 | 82 | The same run, 27,000 reads/s |

Routing removes only the misses. Cold reads, uploads and demotions cost the same.
A proxy takes 3.8 ms per real-size read and 93 to 101 µs per small one (`bench/proxies.sh`, one run at a low rate, no TLS), which is about what the nodes take.
So routing pays where a proxy exists anyway, and in the Go client. One core of nginx did not sustain 8,000 small reads a second.

## A node's connections
After the small mix at 25 reads/s per node, a node had 191 connections and 211 goroutines among 48 nodes, and 332 and 140 among 99. So an idle connection no longer has a goroutine,
but their number still grows with the region. A run of 300 nodes on four cores starved before its load began.
