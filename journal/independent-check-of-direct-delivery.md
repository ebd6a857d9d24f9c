# An independent check of public certificates, the player, wide heads and summaries

A model that wrote none of these changes read the code behind each promise of `ec316bed`, and aimed faults at it.
The machine had 8 cores and a load average of 60 to 160. Each scenario ran once, unless a count is given. No read returned a wrong byte, and no video was lost.

## Defects

Each of the first three has a test that fails without its fix.

| Defect | Evidence | Outcome |
| --- | --- | --- |
| Only the periodic renewal refused a public certificate for another name | A reload loaded it, after which viewers got the certificate of the cluster's CA. `status` called the node safe to restart | Fixed: all three read the files through one check |
| On a slow link, an open video kept every range that it had read ahead | An `abort` listener keeps a signal of `AbortSignal.any` alive, and its closure held the bytes. They survived every collection for 60 s | Fixed |
| `createPlayer` succeeded under a site's former service worker, which relays nothing | In Chromium, as for each returning visitor after a site adds the import. The page so had no reason to use its fallback | Fixed: it probes the worker, and rejects |
| `init` accepted `public.url` with a path, or on Kubernetes with the port 99999 | The port `0443` reached the manifests as that text, which YAML 1.1 reads as octal | The first two are refused, and the port is normalized |
| The manual said that a slow node is avoided after about 2 s | See below | The manual is corrected. The code is unchanged |
| A node that starts with a certificate for another name only logs an error | `node --check` passes. By the code, `status` reports nothing, and play URLs lead to that node | [`--check` now fails](independent-check-of-read-classes.md). For `status` it is open. The map has a node's former URL until `cluster set-urls`, so the mismatch must not make it unsafe to stop. It needs a finding of its own |
| By the code, playback that joins a failing prefetch waits `timeoutMs` twice | Not measured | Open |

## Time until a region avoids a slow node

This is a simulation of 10 nodes per region, with 60 runs per cell. It gives the median and the maximum, in seconds.

| Delay of each message that the node sends | Another node | The root |
| --- | --- | --- |
| 15 ms | 3.7, 4.1 | 3.7, 4.0 |
| 25 ms | 2.0, 2.5 | 2.0, 2.5 |
| 60 ms | 1.3, 1.6 | 1.3, 1.6 |
| 250 ms | 1.3, 1.6 | 3.6, 4.9 |
| 900 ms | 1.3, 1.6 | 4.4, 5.7 |
| Uniform up to 90 ms, as if stopped for 90 ms of each 100 | 1.6, 3.3 | 2.0, 4.4 |

The last row covers the 3.1 s that a [real run](play-urls.md) once took. A very slow root probably takes long because it must first resign, and its successor then needs two late answers.

## The hedge of a long range

This is a simulation at width 9, of a range of 4 MiB after three others. `f47e8617` had no test, and now has one.

| Local holders | Before `f47e8617` | With it |
| --- | --- | --- |
| One is 60 ms late | 16 reads, 94 ms | 15 reads, 95 ms |
| One is stalled | 121 ms | 173 ms |
| Four are stalled | 269 ms | 570 ms |

More than a fifth of late requests are replaced only when they are overdue, at five times the limit that this commit has raised.

## What held

| Promise | Faults |
| --- | --- |
| The player, in Chromium over TLS with redirects on | Private URLs that expired during a view, with and without `refreshURLs`; a delete during a view; 100 seeks in 1.5 s; all three nodes paused for 8 s; all killed and restarted. No request followed `close`. The example sets only `textContent` |
| Heads at widths 9 and 12, simulated | The loss of all three; a delete between the backfill's read and its write; the loss of a region and of two heads' holders during the backfill |
| Backfill and erasure on 27 real nodes at width 9 | Release 0.6.0 wrote 8 cold videos, and the OpenSSL build finalized the upgrade. Four were deleted during the backfill, and no file had their first bytes afterwards. The others read back exactly |
| The OpenSSL build, with OpenSSL 3.0 | Exact downloads by `curl` with each suite of TLS 1.3, and with TLS 1.2 |
| `dev up --tls` | An added node, and a second start without the flag |
| Users' files | 25 variants of a topology with `[public]`, and 11 of a certificate, gave the same result or an error with the cause |
| A viral video stays spread | A killed, silent or slow root, in 20 simulated runs each |
| The ranking of failed and silent sources | Only read. Its penalties cannot overlap |

## Chance failures

| Tests | Runs | Outcome |
| --- | --- | --- |
| Those of the summaries | 71 with every size, and 258 more of the small regions | No failure, but a run could not be repeated. They now replay from `-seed`, and `-native` still draws at random |
| 48 simulation tests of heads and cold starts | 6 other seeds | No failure, so none seems to depend on a head's position |
| `TestProxiesAvoidAHungNodeWithinTheHotReadLimit` | 25 | No failure, and no discarded attempt. It is unchanged. By the code, a stall that ends just before a request could still divert it |
| `TestPlayerModule` | 2 | No failure. It now lets the page start before its forced reload, which could abort the new probe |

## Wrong guesses

- A private URL's `ETag` might have changed with its expiry, which would end every refreshed view. It does not.
- The test of the leak still failed after the fix: a mock of `performance.now` kept a stack trace of each call, and with it the downloads.
- At width 5, after one earlier range, the test of the long range also passed without `f47e8617`. It needs width 9 and measured links.

Not checked: Firefox and Safari, a real Kubernetes cluster or ACME client, OpenSSL 3.6, real nodes at width 12, and every speed target.
