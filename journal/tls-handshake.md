# The cost of a new TLS connection

## Problem
A new connection was measured at 1.3 ms of a node's CPU time, several times its cryptography. With direct delivery, every viewer opens some.

## Where the time goes
**The 1.3 ms are those of a nearly idle node.** The same connection, with one small cached read, costs a busy node 0.5 ms.
At 50 requests a second, even a read on a kept connection takes 0.2 to 0.4 ms instead of 0.02: every step wakes a thread, and runs on cold caches.

| Share of the samples, by `perf` | Busy, 0.49 ms | 100 a second |
| --- | --- | --- |
| X25519: a key and the shared secret | 23% | 9% |
| ML-KEM-768 | 14% | 6% |
| The ECDSA signature | 6% | 5% |
| The rest of the handshake: key schedule, ticket, its system calls | 22% | 23% |
| Accepting | 5% | 9% |
| The read | 4% | 6% |
| Closing | 7% | 8% |
| The scheduler and its monitor thread | 4% | 17% |
| Growing the stack, which the rows above include | 3% | 5% |

## Options
| µs on a busy node, three runs | | Decision |
| --- | --- | --- |
| A P-256 certificate, and the hybrid key exchange that browsers offer | 467 to 519 | The default |
| A resumed session | 448 to 454 | It was on already. TLS 1.3 repeats the key exchange, and saves only the signature |
| Without ML-KEM | 327 to 382 | Rejected: it gives up protection against later decryption, and a URL is a lasting credential. `GODEBUG=tlsmlkem=0` selects it |
| An RSA-2048 certificate | 1,710 to 1,860 | The manual asks for ECDSA |

Sharing ticket keys between nodes would gain nothing, because a browser keeps its tickets by host name.

**Handshakes now run on reused goroutines,** whose stacks have grown. In five alternating runs, a nearly idle node went from 1,262–1,446 µs (median 1,418) to 1,225–1,407 (median 1,263).
A busy one did not change: 495–625 against 513–528.

## What stands in the way
Two thirds of the rest is inside `crypto/tls`, whose key exchange cannot be replaced from outside. So the remedy is fewer connections: 0.5 ms equals about 0.5 MB sent over TLS.
The `viewer` of a request for play URLs keeps popular videos on a few nodes, and [the player](player.md) reads every response to its end.
