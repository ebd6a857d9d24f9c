# Committing names: the journal before the tables

## Problem

An acknowledged S3 name must survive the loss of its database. The first design applied a batch to the tables, uploaded the batches above a
`durable_sequence` as one segment, and then answered. It had no prototype. Walking through its faults gave these defects before any code existed:

| Fault | Result in the first design |
| --- | --- |
| A read of a row that is not yet durable | A client gets `503`, finds the object with `HEAD`, and deletes its own copy. The loss of the database then loses the object |
| A database loses its last commits | A marker changed once a minute, so up to a minute of acknowledged names could vanish unnoticed, and their sequences were used again |
| A late segment, after such a loss or a rebuild | Two segments have one sequence and one epoch, and a rebuild cannot tell which was acknowledged |
| A rebuild uses a segment whose upload got `504` | Later batches depend on a video that may not be durable |
| `fsck` deletes extents above 24 h, and the writer refuses those above 12 h | Safety depends on two clocks, and on no batch being stuck for 12 h |

## Options

| Option | Cost | Decision |
| --- | --- | --- |
| Tables first, and reads wait for `durable_sequence` | Listings and absent keys wait for every batch, and fail while the store refuses uploads | Not built |
| Journal first, with several batches in flight | The writer evaluates against an overlay of pending rows, which a new writer must reconstruct | Not built |
| Journal first, one batch at a time | Database time and upload time add up, and batches grow instead | **Built.** It [exceeds the target](s3-index-speed.md) |

What each further change gains:

- **The batch is stored as pending before its upload.** Every late or repeated upload is then a copy of one segment.
- **Segments name their parent's random ID,** and each election raises the epoch to the clock. A rebuild follows one chain.
- **Each batch deletes a marker,** in parallel with its upload. The loss of even one acknowledged batch is noticed. It costs one more upload and
  one tombstone per batch: about six a second across regions, and at most 100. A marker whose group refuses tombstones would stop all writes, so
  the writer gives up after 5 s and leaves it to collection.
- **A rebuild only reads the store,** and inherits the live markers. Deleting them at once could fail with a region and two machines lost, when a
  rebuild is most needed. It leaves the last batch pending, so that the first writer uploads it again.
- **A copy names its source's version,** and takes the extents from the current row. A count of 0 is then final, and collection needs no fence.
- **`fsck` commits its cutoff as a batch.** Any minimum age is safe, so tests can use 0.
- **All rows are in one table** with a binary key. The journal, the checkpoint and the rebuild then have one case instead of five.

## Simulation

It runs the production code rather than a model: three gateways, a lagging standby and `fsck --delete-orphans`, on SQLite in simulated time.
Messages are lost or delayed by up to 3 s, and uploads arrive up to 20 s after their failure. Gateways are paused, cut off and killed. In half of
the runs the database also loses up to five commits, or its head. After the fixes below, 400 runs had no violation in 2.17 million reads, 35,569 acknowledged
writes and 1,261 rebuilds. Of the 15 mutations in CI, the simulation catches 9, and directed tests the others.

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulation, 1 run in 50 | The database lost only the commit that applied a batch. Every gateway refused requests until the writer repeated it, and the idle writer would notice only with a request | Each renewal of the lease checks the sequence |
| Simulation, 33 runs in 200 | Stale reads just after lost commits were repaired | A wrong guess of the checker: a cache that was filled from the outdated database is valid for 1 s more. The manual states that limit |
| Simulation with listings, 2 runs in 200 | An acknowledged key was absent. These runs did not repeat, so the cause is inferred: a directed test showed that a running gateway listed the incomplete tables of a rebuild | Each range scan joins the head row, which a rebuild inserts last |
| Simulation, 1 run in 1,000 | A commit was lost between a poll's read of the head and its read of the buckets. The gateway then kept the older buckets | That read checks the sequence too |
| A surviving mutation | The simulation failed a segment's upload only together with its marker's, so ignoring the first error went unnoticed | They fail independently |
| A real failover | On a promoted PostgreSQL 15 standby, the unlogged sequence of `s3_requests` had a `bad magic number`. Only the writer's own requests succeeded | That table has no sequence |
| A real export and import | After `rebuild --until`, `fsck` took the discarded segments for those of another database | A rebuild raises the epoch |
| Review | If the commit of a checkpoint was lost, `fsck` would delete the only record as an orphan | It spares the checkpoint that a rebuild would use |
| Review | After a long cut at peak load, a poll could time out for ever on 2,048 large outcomes | After 30 s a gateway empties its cache instead |

The simulation does not catch a writer that keeps its predecessor's epoch in 8 seeds, so only a unit test covers that rule. It assumes that a
deletion is visible at once, and that a transaction takes no time. A test on PostgreSQL covers a paused transaction.
