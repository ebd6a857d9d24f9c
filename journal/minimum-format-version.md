# A minimum format version

## Problem

Release 0.6.0 still spoke to 0.4.0 and 0.5.0: fallback calls, a second pin protocol, a search of every node for an upload, and a branch for each of
format versions 2 and 3. Each new protocol had to work beside all of them, and the manual had a caveat for each.

## Choice

A running cluster has at least version 3. Stored data of any version opens. The deletion removed 674 hand-written lines of the product and added 161,
and removed 477 lines of tests and added 102. The guard below added about 85.

The hard case is a cluster that runs at version 1 or 2, perhaps with 0.6.0 on some or all machines.

| Option | Outcome, by reading the code |
| --- | --- |
| Refuse every stored map below 3 | The data of 0.1.0 to 0.5.0 would open only through a second executable. An old `map_file` would also stop a replacement in a finalized cluster |
| Raise the map on decoding, and nothing else | One new process finalizes the cluster without a check: its heartbeat carries version 3, which a 0.6.0 leader takes for a raise that a recovery has lost. Members of 0.5.0 are then disconnected while they serve |
| Keep the stored version, and act as if it were 3 | A new controller writes registrations into a map of version 2, which 0.6.0 rejects as corrupt |
| Raise on decoding, and refuse to start while a member runs below 3 | Chosen |

A process offers no ALPN name below its map's version. So a TLS handshake that offers only the obsolete names succeeds exactly with a member that runs below 3,
in any release, and needs no old message. A process with a raised map tries that with the controllers and 32 random nodes, for at most 2 s, before it serves.
If all of those are stopped or unreachable, it starts. An overlooked member of 0.5.0 is then an isolated node, and one of 0.6.0 follows the raise.

**A wrong first step:** a raised map encoded as version 3. One epoch then had two encodings, so each delta between releases failed its base checksum, and
the new `init --update` would have written bootstrap maps of version 3 that bypass the guard. A raised map now encodes to its stored bytes until the next epoch.

## What stays

| Code | Reason |
| --- | --- |
| Migrations of the store, the group state, the pins and the S3 schema, and the clearing of etcd's space alarms | They read stored data |
| Reserved fields, and the regional pin list | Messages are positional, and 0.6.0 sends that list in a handoff |
| `IsVerified`, always true | 0.6.0 counts false as a lack of videos |
| The store's check of its own version before a tombstone in place | A disk is raised only after the start |
| The client's filter of a listing's part, its check of `Coralreel-Verification`, and the S3 gateway's `upgrade every node` | No ALPN name protects an HTTP client. Without these few lines, an old node gives it a wrong answer or an obscure error |

## Tests

The fixture `format-3` was written by 0.6.0 at width 4, because width 3 has no start shards. Its cold videos of 2.1 MB have them.
`TestProcessRefusesToJoinClusterBelowMinFormatVersion` meets the refusal beside 0.5.0 and beside an unfinalized 0.6.0, and follows its remedy.
[The changed tests](changed-tests.md#with-the-minimum-format-version) are listed separately.
