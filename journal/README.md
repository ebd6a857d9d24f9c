# Journal

One file per design decision: the problem, the options with their numbers, the wrong guesses and the choice.
An entry describes the code of its time, and the [manual](../README.md#manual) the present. Older entries use older words:

| Then | Now |
| --- | --- |
| Cell, as a piece of a fragment | Shard |
| Mark | Commit marker |
| Owner, as the node that rebuilds | Resolver |
| Turn | Poll interval, rotation period or coordinator rank |
| Stray, surplus, refill, wave | Misplaced, over-replicated, backfill, bulk demotion |
| Delete, before blocks and retentions | Purge, or a delete with `delete.retention = 0s` |
| Packages `holder`, `migration`, `demand`, `history`, `wakeup` | `localstore`, `replicate` and `tiering`, `heatreport`, `checker`, `scheduling` |
| Package `blobstore`, as the implementation on disks | `blobstore/diskstore` and its subpackages |

## Durability and deletion

- [One durability rule](durability-rule.md)
- [Who checks before a delete, and who repairs](demotion-and-repair.md)
- [Uploads and demotions without the slowest holder](upload-quorum.md)
- [An upload's recovery as one state machine](upload-state-machine.md)
- [Nodes that may be missing deletions](missed-deletions.md)
- [Lookups fail closed, and caches are revalidated](fail-closed-lookups.md)
- [Old and re-initialized disks, and suspended machines](old-disks.md)
- [When a node counts without having pulled from a quorum](synced-without-a-quorum.md)
- [Erasing deleted bytes](erasure.md)
- [Pins replicate like tombstones](replicated-pins.md)
- [Blocks, and deletes that can be undone](blocking.md)
- [How the register of blocks is stored and served](visibility-store.md)
- [How reads follow a block or a retention](hidden-reads.md)
- [Hidden videos in the client, the listings and the exports](hidden-videos-in-clients-and-exports.md)
- [Current copies, and restores over existing files](copied-directories.md)
- [Failed and stalled volumes within the fault budget](failed-volumes.md)
- [Writes that need a slow holder](slow-holders-of-writes.md)
- [Demotion with two failed machines, at full size](demotion-with-two-faults.md)
- [One format version, raised by the operator](format-version.md)
- [A minimum format version](minimum-format-version.md)
- [What a tombstone costs](tombstone-size.md)
- [Verification by one holder, on the device](verification-on-the-device.md)
- [An export restores the S3 names of one moment](s3-names-in-exports.md)

## Reads and transport

- [One read path for every size](one-data-path.md)
- [An event loop for reads: the design and its experiments](event-loop.md)
- [Sockets on event loops: what was built, and what it gains](sockets-on-loops.md)
- [The cost of a hit: batches, prefetching and the queues of the cache](cost-of-a-hit.md)
- [The peak of the small mix, and what remains above the floor](small-mix-peak.md)
- [Where the time goes: each phase beside its limit, and what stands in the way](where-the-time-goes.md)
- [The owner names the resolver, without a vote](owner-names-the-resolver.md)
- [One state machine for every fetch](fetch-machine.md)
- [The peers' side of a read: fewer messages and hand-offs](peer-side-of-reads.md)
- [The cost of real-size misses and cold reads](real-size-reads.md)
- [Flow control, hedges and timeouts of reads](flow-control.md)
- [One admission controller](admission.md)
- [Goodput beyond the peak](goodput.md)
- [Lasting overloads, and batch reads](lasting-overloads.md)
- [Throttling in the client](client-throttling.md)
- [One memory allowance of 2 GiB](memory-allowance.md)
- [Explaining a slow read](slow-reads.md)
- [Hot serving: the HTTP server, system calls and sendfile](hot-serving.md)
- [The cost of a small read](read-path.md)
- [Real-size videos: hot reads, misses, cold reads and uploads](real-size.md)
- [Viral fan-out and overload, on real processes](viral-fan-out.md)
- [Starting a cold video without crossing regions](first-chunk.md)
- [Heads: one seek per prefetch](heads.md)
- [Reading ahead, and counting heat, only for what is watched](read-ahead-and-heat.md)
- [Transport between processes](transport.md)
- [Partial bodies and ambiguous framing](request-framing.md)
- [Slow clients](slow-clients.md)
- [One fetch, on the request's goroutine](fetch.md)
- [Telling an absent video from a slow one](absent-videos.md)
- [A browser player that fails over](player.md)
- [The cost of a new TLS connection](tls-handshake.md)
- [AES-GCM in OpenSSL, as an optional build](openssl-cipher.md)
- [Play URLs, summaries and redirects](play-urls.md)
- [Fewer passes per byte](passes-per-byte.md)
- [Proxies, and routing by video](route-by-video.md)
- [Proxies for a region of 800 nodes](proxies-at-scale.md)
- [nginx runs in front of HAProxy](nginx-in-front-of-haproxy.md)
- [One model of latency, and the client's use of it](latency-model.md)
- [The nodes' use of the latency model](slow-peers.md)
- [Wake-ups, connections and the cost of a call](wake-ups.md)

## Coding, placement and tiering

- [Erasure code of the cold tier](erasure-code.md)
- [Stripe width](stripe-width.md)
- [A stripe width per group](width-per-group.md)
- [Limiting replicas by the storage ratio](storage-ratio-budget.md)
- [A verification that outlasts its lease](slow-verification.md)
- [Stripe layout: cells per chunk, or one contiguous cell per fragment](stripe-layout.md)
- [Chunk digest](digest.md)
- [Placement without per-video metadata](placement.md)
- [The size of a cell](cell-size.md)
- [What a node costs among 48 and among 900 nodes](cost-by-cluster-size.md)
- [Heat policy](heat-policy.md)
- [The cost of a demotion](demotion-cost.md)
- [Batching releases, and keeping the idle timeout](batched-releases.md)
- [Upload weights that follow free space](upload-weights.md)
- [Growth without a hot new cell: moves against replica groups](growth.md)
- [Planning exchanges between cells, and the upload limit](cell-exchange-planner.md)
- [The cost of an upload and its demotion](write-cost.md)

## Storage and repair

- [The local store](local-store.md)
- [Lookups without the capacity disks](index-lookups.md)
- [Small writes](small-writes.md)
- [Full disks](full-disks.md)
- [Bad sectors, failed fsyncs and duplicates](disk-errors.md)
- [An ambiguous log counts as lost records](ambiguous-logs.md)
- [Heat, pins and cursors in their own files](value-files.md)
- [Completeness claims stay outside the log](claims-in-the-log.md)
- [Stalled and slow disks](stalled-disks.md)
- [Queueing each disk's requests in the node](disk-queues.md)
- [Ordering the repair backlog, and sharing rebuilds without waiting](repair-backlog.md)
- [Repair traffic: whole fragments, or verified partial sums](repair-traffic.md)
- [Repair at the speed of the disks and links](repair-at-disk-speed.md)
- [Ordering each log by bucket](ordered-logs.md)
- [The seeks of a demotion and of a delete](seeks-of-writes.md)
- [Scrubbing by segment](scrub-by-segment.md)
- [A returning region receives only its fragments](returning-region.md)
- [Repair rounds and deletion probes that cost by what changed](idle-repair.md)
- [Finding differing videos by set reconciliation](set-reconciliation.md)
- [What the store's reads and writes cost](store-costs.md)
- [Splitting the store and the S3 index into packages](package-split.md)

## Operations

- [The S3 protocol on versitygw](s3-protocol.md)
- [Deciding that an S3 body is whole](s3-whole-bodies.md)
- [Who evaluates a bucket policy](s3-policies.md)
- [The speed of the S3 gateway](s3-speed.md)
- [Committing names: the journal before the tables](s3-index-commit.md)
- [Failover of the S3 index's database](s3-index-failover.md)
- [Read leases for the S3 index](s3-index-leases.md)
- [One history for the S3 index](s3-index-histories.md)
- [Checksums in the S3 index](s3-index-checksums.md)
- [The speed of the S3 index](s3-index-speed.md)
- [Three S3 caveats without a safe default](s3-safe-defaults.md)
- [Private read URLs and scoped tokens](private-read-urls.md)
- [Resumable uploads, their callbacks and the keys of upload URLs](resumable-uploads.md)
- [Control plane](control-plane.md)
- [Changing settings without a restart](cluster-settings.md)
- [Audit lines, token names and parallel deletes](audit-lines.md)
- [Changing addresses, weights and controllers](changing-members.md)
- [Fencing a former process](fencing.md)
- [A node is its disks](disk-identity.md)
- [Added nodes join before they get slots](joining.md)
- [Kubernetes: repeatable formatting, and manifests](kubernetes.md)
- [Moving a working region](moving-a-region.md)
- [Deployment, rotation and memory limits](deployment.md)
- [TLS on the HTTP listeners by default](listener-tls.md)
- [Certificates for direct delivery](public-certificates.md)
- [Counting the videos at risk](status.md)
- [Machines that can stop together](stop-sets.md)
- [One diagnosis, from current evidence](diagnosis.md)
- [Export and import that keep the IDs](export-and-import.md)
- [Restoring an export into any cluster](restore-anywhere.md)
- [Certificate expiry](certificate-expiry.md)
- [Finding faulty disks without false alarms](disk-probes.md)
- [Failing requests in the status](failing-requests.md)

## Testing and benchmarking

- [An exhaustive model of the protocols](model.md)
- [Simulating the data path](simulation.md)
- [Replaying the simulation exactly](exact-replay.md)
- [The checks on eight cores](ci-on-eight-cores.md)
- [Checking the promises on real processes](fault-tests.md)
- [An independent check of the fixes and the promises](independent-check.md)
- [Power loss on every machine at once](power-loss.md)
- [Simulating regions on one machine](network-simulator.md)
- [The load generator](load-generator.md)
- [Benchmarks of load that changes](transient-workloads.md)
- [Whether the changed tests are as strict](changed-tests.md)
- [Tests that release 0.5.0 had loosened](restored-tests.md)
- [Testing faults that stay](lasting-faults.md)
- [An independent check of the rewritten data path](independent-check-of-rewrite.md)
- [An independent check of disk identity and joining](independent-check-of-identity.md)
- [An independent check of heads, play URLs, hedges and repair](independent-check-of-heads-and-play-urls.md)
- [An independent check of public certificates, the player, wide heads and summaries](independent-check-of-direct-delivery.md)
- [An independent check of the fence, replaced disks and repair](independent-check-of-fence-and-repair.md)
- [An independent check of resumable uploads, the list token and the design of blocking](independent-check-of-resumable-uploads.md)
- [An independent check of ordered logs](independent-check-of-ordered-logs.md)
- [An independent check of batch reads, classes of work and the latency model](independent-check-of-batch-reads.md)
- [An independent check of late changes and changed tests](independent-check-of-late-changes.md)
- [An independent check of blocks and restores](independent-check-of-blocking.md)
- [An independent check of the rebalance, heat aggregators and deferred pings](independent-check-of-rebalance.md)
- [An independent check of the client's throttle, the dial limit and the redraw of groups](independent-check-of-throttle-and-dials.md)
- [An independent check of scans, light clients and slow resolvers](independent-check-of-read-classes.md)
- [An independent check of clients' histories, with blocks, resumable uploads and rebalances](independent-check-of-histories.md)

## Runs

- [Baseline](baseline.md)
- [Changing load on fresh machines](changing-load.md)
- [Runs behind the figures of release 0.1.0: one machine](runs-performance.md)
- [Runs behind the figures of release 0.1.0: many machines, and real TCP](runs-scale.md)
- [What failed at 600 and 2,400 nodes](scale.md)
- [Runs behind the figures of release 0.1.0: the heat policy](runs-tiering.md)
- [Runs behind the figures of release 0.1.0: components and operations](runs-operations.md)
- [Runs behind the figures: one machine](runs-speed.md)
- [Runs behind the figures of release 0.5.0](runs-0.5.0.md)
- [Costs that must not grow with the library](library-size.md)
- [Runs on separate machines](runs-machines.md)
- [The brief's load on 400 cores, and on 2,400 nodes](runs-fleet.md)
- [Where the slowest hot reads spend their time on separate machines](hot-tail-on-machines.md)
- [What the fixes cost the standard mix](cost-of-fixes-since-0.3.0.md)
- [What the fixes since 0.5.0 cost](cost-of-fixes-since-0.5.0.md)
- [Release 0.6.0 at full size: where the time goes](full-size-0.6.0.md)
- [The tail on 42 machines](tail-on-machines.md)
- [The slowest 1% of small uploads](uploads-between-cells.md)
- [Fewer messages between nodes](fewer-messages.md)
- [The main job at full size, with slow machines avoided](full-size-0.7.0.md)
- [The fleet's target in miniature](target-in-miniature.md)

## Bugs

The [index of bugs](bugs/README.md) has one entry per bug, grouped by subsystem.
