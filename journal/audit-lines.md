# Audit lines, token names and parallel deletes

## Problem

Holders logged `deleted records`, but no process logged who had asked, and all clients of one kind shared a token.

## Names

| Option | Assessment |
| --- | --- |
| `TOKEN NAME` on one line | Release 0.4.0 refuses a line with a space, so the file would stop a node that is not upgraded yet, or is rolled back |
| A second file with the names | Two files to keep consistent and to distribute |
| A comment `# name: NAME` above the token | Chosen. A node of 0.4.0 was restarted on such a file, and accepted the token |

A token without a name appears as its kind and 32 bits of its SHA-256, so existing tokens are distinguishable too. The tokens of `init` stay without one, because scripts read the file's first line.
A name applies to the next line only, so commenting out a token does not pass its name to another. `retire-tokens` kept only a file's first token, and would have revoked every named one: it now keeps the first of each name.

## Lines

The log's writer queues lines and drops them beyond 1 MiB, so that a stalled disk blocks no request. An ordinary line after the delete could so be missing in three ways:

| Fault | Remedy |
| --- | --- |
| The node is killed during the delete's round trip, and the tombstone still spreads | A `started` line precedes the delete |
| It is killed while the line is queued | The request waits for the write, for at most 200 ms, and not at all once the output is known to be blocked |
| Debug lines fill the queue | Audit lines have a limit of 32 MiB |

Refusing deletes while the log is blocked was rejected, because a full log disk would then stop a takedown. Storing the caller in the tombstone would answer the question without a search of logs,
but needs a new stored format, and covers no other change.

The S3 library names the account before it verifies the signature. So a request that it refuses has a `claimed_caller`, or anybody could write lines under another's access key.

These runs alternate the commits before and with audit lines. Each deletes 30,000 videos at a concurrency of 1,024, on 30 nodes that share 16 cores with the client, with data and logs on tmpfs.

| | Without | With |
| --- | --- | --- |
| Seconds | 8.54, 8.34, 8.09 | 9.01, 8.82, 8.04 |
| CPU-seconds of the nodes | 115, 113, 110 | 123, 120, 111 |

So the lines cost about 6% at the median, and 320 bytes per delete.

## Parallel deletes

The command had a fixed concurrency of 16, and took its IDs only as arguments, of which 100,000 exceed the usual limit of a command line.
The same 16 cores, with 80 ms between regions, gave these times for hot videos of 200 bytes:

| Case | 30 nodes | 150 nodes |
| --- | --- | --- |
| 10 deletes by the command, three runs | 0.13 to 0.15 s | 0.15 to 0.16 s |
| 10 parallel HTTP requests, three runs | 0.11 s | 0.11 to 0.12 s |
| 1,000 at a concurrency of 16, one run | 5.4 s | 7.5 s |
| 10,000 at 256, one run | 6.8 s | 12.7 s |
| 100,000 at 1,024, one run | 31.4 s | 63.5 s |

Each of the 100,000 had its `succeeded` line, at both sizes.

The guess was that a delete only waits, so the default first became 256. But a delete costs 4 ms of CPU time on 30 nodes and 9 ms on 150, and nodes do not pace it.
In a profile, 30% went to rewriting the state file after each commit of tombstones, and 19% to sending messages. These runs of 10 s delete beside the small mix at 6,000 reads a second, on 30 nodes:

| Concurrency | Deletes a second | Cold p99 in ms; the limit is 200 |
| --- | --- | --- |
| 16 | 166, 165, 151 | 133, 164, 221 |
| 64 | 605, 602, 630 | 147, 188, 182 |
| 256 | 1,558; 1,625; 1,686 | 221, 246, 256 |
| 1,024 | 3,017; 3,127; 3,043 | 655, 655, 598 |

No read failed, and the runs were too short to have hot reads. The generator shared the cores, and its lag counts as latency: 22 ms at 256.
The default is 64, at which 100,000 deletes take an extrapolated 165 s instead of 600 s. A cluster with more than half a core per node can probably afford more, with `--concurrency`.
Batching the deletes of one gateway into one call per holder would share both costs. It changes the protocol of deletion, and was not built.
