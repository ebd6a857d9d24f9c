# AES-GCM in OpenSSL, as an optional build

## Problem
AES-GCM was 0.40 of the 1.08 ns per byte of a hit over TLS. Go's implementation does not use VAES.

## Options
| Sealing 16 KiB | ns per byte | |
| --- | --- | --- |
| Go 1.26 | 0.31 to 0.37 on this busy machine | |
| `GOEXPERIMENT=boringcrypto` | 0.30 to 0.34, beside 0.20 to 0.34 of Go, in a prototype | No gain |
| golang-fips/openssl with OpenSSL 3.6 | 0.09 to 0.10 in that prototype | A large dependency for one cipher |
| A thin binding to OpenSSL 3.0.19 | 0.38, beside 0.23 of Go, in one run | Slower than Go |
| **A thin binding to OpenSSL 3.6.5** | **0.075 to 0.086** | Chosen |

`crypto/tls` has no hook for a cipher, but keeps its table of TLS 1.3 suites linkable. The package replaces the AEAD inside the value that a suite creates, so nonces, records and key updates stay in Go.
That depends on two unexported layouts, so the build is optional, and the release stays static. Calling C without waking the runtime's monitor thread would need further internals, and is not done.

- Go's own TLS 1.3 AEAD learns its nonce mask from the first record, and checks that nonces rise. It cannot serve only the small records, so those use a second standard instance, and that check is lost in this build.
- Records below 4 KiB stay in Go. So the handshake's keys, and connections with only small messages, allocate no context in C. The limit was not tuned: OpenSSL is still 2.3 times as fast at 4 KiB.
- A node refuses to start if the comparison at its start fails. A fallback would hide a broken library behind a slower node.
- CI runs the tests against the distribution's OpenSSL, which checks the binding but not the VAES code. That has the same tests when run by hand, and the check at each start.

## Both builds
Two clusters of 12 nodes and width 4 took turns on 4 cores of a busy machine, with 150 steered real-size reads a second over TLS. The nodes were mostly idle, which raises the cost per byte.

| CPU ms per read, in the order of the runs | Default | OpenSSL | Gain |
| --- | --- | --- | --- |
| Hot videos, 8 s | 12.8, 8.6, 8.9 | 7.7, 6.1, 7.1 | 1.68, 1.40, 1.25 |
| The mix, 20 s; the last 12 s | 7.9, 8.4, 7.2, 7.0 | 6.7, 6.5, 5.9, 6.2 | 1.18, 1.30, 1.22, 1.13 |

The last pair was 0.91 and 1.0 GB per CPU-second, with 5.1% and 3.8% of rebuilds. No read failed, no node was killed, and the runs were too short for a steady state.

[Later runs](passes-per-byte.md#against-the-targets) of 30 nodes did not reproduce that gain.

## What remains
Each byte is still copied twice around the cipher, into the record and into the batch. Kernel TLS would avoid that.
