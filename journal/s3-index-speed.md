# The speed of the S3 index

## Problem

The peak is 5,600 writes a second. A prototype of the SQL reached 5,300 on PostgreSQL and 3,900 on SQLite, with batches of 100.
[Committing one batch at a time](s3-index-commit.md) also adds the upload to each cycle, so the rate might have been lower still.

## Runs

`go test -tags external ./internal/s3/index -run '^$' -bench . -benchtime 1x -names N` calls the index directly. 4,096 clients create keys in
scattered directories of 100. The store is in memory, and its uploads take 100 ms. The database shares four cores of an AMD EPYC with the test, and
syncs to a virtual disk. PostgreSQL 15 has its default settings, three gateways and no standby. The machine was heavily loaded, so the figures are noisy.

| One run each | SQLite, 100,000 names | SQLite, 1 million | PostgreSQL, 100,000 | PostgreSQL, 1 million |
| --- | --- | --- | --- | --- |
| Writes a second | 9,188 | 6,420 | 8,294 | 9,254 |
| Their p99 | 729 ms | 1,186 ms | 1,057 ms | 639 ms |
| Listed keys a second | 312,000 | 299,000 | 228,000 | 350,000 |
| Listed common prefixes a second | 13,600 | 21,200 | 11,400 | 3,700 |
| Uncached lookups a second, one client | 13,400 | 20,200 | 10,100 | 5,600 |
| Names a second: checkpoint; rebuild | 106,000; 55,000 | 121,000; 39,000 | 102,000; 42,000 | 154,000; 45,000 |

Batches grow to thousands of requests, which amortizes the upload. No pipeline is needed for the target at this size.

The worst gap was the listing of common prefixes, at one statement each. Extrapolated to a primary 80 ms away, a page of 1,000 would take 80 s.
A recursive query would need one statement, but another text for each engine. Such a listing now uses the region's standby, after one round trip to the primary.

## What did not help

`pwrite` took 38 of SQLite's 89 CPU-seconds, and the guess was that its 2 MB page cache spills dirty pages more than once per transaction.
Three alternating runs at 200,000 names gave 9,116 to 9,398 writes a second, and 9,313 to 10,111 with `cache_spill` at 64 MB. That is within the
noise, so the default stays. Video IDs are random, so each write dirties an index page of its own in either case.

## Through the gateway

Three gateways on PostgreSQL, nine nodes, 80 ms between regions, and one boto3 client. Each figure is the median of nine requests.

| Request | On the writer | On another gateway |
| --- | --- | --- |
| A new key, 100 bytes | 177 ms | 214 ms |
| A new key, 100 KB | 346 ms | 384 ms |
| An overwrite, 100 KB | 1,449 ms | 1,480 ms |

A write took 3.05 to 3.18 s after the writer was killed, and 3.21 to 3.27 s after it was paused, in three runs each. None failed.
A client that deletes keys one at a time waits 1.1 s more for each, so it should use `DeleteObjects`.

## Cached lookups

A hit took the index's mutex twice, and allocated its row's key. A poll now publishes its result atomically, and the cache is a `sync.Map` with CLOCK eviction.
Sharded mutexes were not built, because the most popular key would still contend. `BenchmarkCachedLookup` ran alternately three times on a loaded machine:

| Nanoseconds per lookup | One core | Four cores |
| --- | --- | --- |
| Mutex and LRU | 407 to 444 | 464 to 652 |
| No lock | 166 to 418 | 111 to 213 |

## Statements

`bench/s3-index.sh` ran alternately three times at 10,000 names on 32 idle cores, before and after four changes. They were not measured one by one.

- PostgreSQL gets each column of a batch as one array, instead of 32 statements of 128 rows.
- Its sessions disable sequential and bitmap scans, and use generic plans, so a table without statistics is read by its index.
- SQLite writes through one connection with a cache of 64 MiB.
- The journal is compressed.

| Per second | SQLite before | After | PostgreSQL before | After |
| --- | --- | --- | --- | --- |
| PUTs of 8 bytes | 7,972 to 8,296 | 7,997 to 8,518 | 6,245 to 6,640 | 6,900 to 7,891 |
| PUTs of 5 KB | 1,962 to 2,009 | 1,984 to 2,174 | 2,058 to 2,073 | 2,078 to 2,107 |
| Multipart uploads | 638 to 678 | 668 to 679 | 559 to 622 | 616 to 646 |
| Deleted keys | 34,147 to 39,186 | 38,509 to 39,490 | 18,346 to 18,941 | 21,924 to 22,814 |
| Listed keys | 35,375 to 44,182 | 32,008 to 38,924 | 21,984 to 24,818 | 27,720 to 33,589 |

These are closed loops, in which a write waits for about two batches of 0.22 s, so the connections limit the rates of PUTs and multipart uploads.
SQLite gains nothing measurable here. In one run of the index alone at 500,000 names, its kernel time fell from 21 to 13 s.
A listed key takes 25 to 30 µs, of which the index takes 3 to 5. The rest is spent in the protocol layer and the client.

| Further option | Result, in single runs on a loaded machine | Decision |
| --- | --- | --- |
| A recursive query for common prefixes on PostgreSQL | 42,416 prefixes a second through the protocol at 10 million names. The index alone had listed 5,656 at 300,000 | Built. SQLite, at 6,574, was then the worst gap |
| `WITHOUT ROWID` tables in SQLite | At 500,000 names, 304,510 instead of 188,220 listed keys a second, but 6,675 instead of 8,069 writes | Not used, because only writes have a target |

## SQLite at 10 million names

| Option | Result | Decision |
| --- | --- | --- |
| The recursive query for common prefixes | 36,993 to 39,975 prefixes a second in three runs on idle cores. Before, single runs on loaded cores gave 6,574, and 7,599 at 3 million names | Built |
| Four pages of a checkpoint upload beside its scan | A checkpoint takes 1.07 times as long as the same scan by `fsck`. In the earlier run it took 1.9 times as long | Built |
| Six connections scan concurrently | 75 to 78 s for `fsck`. At a million names on four loaded cores, 9.4 s and 15.5 CPU-seconds, against 7.4 and 8.5 with one. The driver's page cache has one mutex | Removed. It is in `7460f17a`, and in the manual's runs |
| `mmap_size`; a read cache of 16 MiB; no outer sort | 10.9, 10.0 and 9.0 µs of CPU per scanned row instead of 10.5, in one run each | Not used |

A scan reads rows in the order of their keys, but they are stored in the order of their insertion. Finding them takes 43% of its CPU time.

## Writes at 10 million names

SQLite had reached only 4,955 PUTs a second there, with all processes and the generator on 10 cores. PostgreSQL had no valid run, because the script filled it by a checkpoint and
a rebuild, and timed out. It now copies rows in SQL and builds the primary key last, which takes 51 s.

The guess was that SQLite's B-tree had become the limit. In a profile on 16 cores, the writer had 13% of the gateway's CPU time, and the S3 protocol most of the rest.
A batch of about 1,900 writes took 0.32 s, of which SQLite took about 0.12 s, and the round trips between regions the rest. A closed loop splits its connections between two
batches, so 4,096 connections cannot exceed 4,096 / (2 × 0.32 s) = 6,400 writes a second, whatever the index could take. The script now also runs 8,192 connections, which fill the batches.

| Option, in three alternating runs with 4,096 connections | PUTs a second | Deleted keys a second | Decision |
| --- | --- | --- | --- |
| Unchanged | 6,503; 5,649; 6,755 | 20,618; 17,594; 20,969 | Kept |
| `temp_store = MEMORY`, because the statements' undo log was 11% of the writer's time | 6,553; 5,817; 6,421 | 17,971; 15,157; 17,944 | No gain, and slower deletes |
| That, and a checkpoint of the WAL every 16,000 pages instead of 1,000 | 6,786; 6,947; 6,385 | 18,119; 20,250; 17,930 | Within the noise |

So the index did not become faster: the figures in [the manual](../docs/s3-index.md#speed) differ from 4,955 by their 16 cores and their machine.

Earlier series, of which the manual no longer has the figures:

| Medians of three runs on idle cores | SQLite, 10,000 names, 32 cores | PostgreSQL, the same | SQLite, 10 million, 10 cores |
| --- | --- | --- | --- |
| PUTs of 8 bytes a second, 4,096 connections | 8,295 | 4,788, including a takeover | 4,955 |
| Deleted keys a second | 37,201 | 21,503 | 19,454 |
| Listed keys; common prefixes a second | 31,730; 88,455 | 31,025; 109,779 | 25,279; 39,374 |
| `checkpoint`; `rebuild`; `fsck`, in seconds | 0.6; 2.6; 0.6 | 0.6; 2.7; 0.8 | 82; 59; 77 |

Four gateways on PostgreSQL stored 4,262 and 4,284 objects of 5 KB a second in two runs. The index alone, with 10 million names that each have an extent (`-preloaded-names`),
took 8,936 writes a second on SQLite and 8,063 on PostgreSQL, in single runs.

Tables that exceed the memory, a synchronous standby in another region, and 5,600 writes a second that each store an extent are not measured.
