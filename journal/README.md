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
| Packages `holder`, `migration`, `demand`, `history`, `wakeup` | `localstore`, `replicate` and `tiering`, `heatreport`, `checker`, `scheduling` |

## Durability and deletion

- [One durability rule](durability-rule.md)
- [Who checks before a delete, and who repairs](demotion-and-repair.md)
- [Uploads and demotions without the slowest holder](upload-quorum.md)
- [Nodes that may be missing deletions](missed-deletions.md)
- [Old and re-initialized disks, and suspended machines](old-disks.md)
- [Erasing deleted bytes](erasure.md)
- [Current copies, and restores over existing files](copied-directories.md)
- [Failed and stalled volumes within the fault budget](failed-volumes.md)
- [Writes that need a slow holder](slow-holders-of-writes.md)
- [What a tombstone costs](tombstone-size.md)

## Reads and transport

- [One read path for every size](one-data-path.md)
- [Flow control, hedges and timeouts of reads](flow-control.md)
- [Hot serving: the HTTP server, system calls and sendfile](hot-serving.md)
- [The cost of a small read](read-path.md)
- [Real-size videos: hot reads, misses, cold reads and uploads](real-size.md)
- [Viral fan-out and overload, on real processes](viral-fan-out.md)
- [Starting a cold video without crossing regions](first-chunk.md)
- [Transport between processes](transport.md)
- [Partial bodies and ambiguous framing](request-framing.md)
- [Slow clients](slow-clients.md)
- [One fetch, on the request's goroutine](fetch.md)
- [Proxies, and routing by video](route-by-video.md)
- [Slow peers, timeouts and versions](slow-peers.md)
- [Wake-ups, connections and the cost of a call](wake-ups.md)

## Coding, placement and tiering

- [Erasure code of the cold tier](erasure-code.md)
- [Stripe width](stripe-width.md)
- [Stripe layout: cells per chunk, or one contiguous cell per fragment](stripe-layout.md)
- [Chunk digest](digest.md)
- [Placement without per-video metadata](placement.md)
- [The size of a cell](cell-size.md)
- [Heat policy](heat-policy.md)
- [The cost of a demotion](demotion-cost.md)
- [Upload weights that follow free space](upload-weights.md)
- [The cost of an upload and its demotion](write-cost.md)

## Storage and repair

- [The local store](local-store.md)
- [Lookups without the capacity disks](index-lookups.md)
- [Small writes](small-writes.md)
- [Full disks](full-disks.md)
- [Bad sectors, failed fsyncs and duplicates](disk-errors.md)
- [Stalled and slow disks](stalled-disks.md)
- [Ordering the repair backlog, and sharing rebuilds without waiting](repair-backlog.md)
- [Repair traffic: whole fragments, or verified partial sums](repair-traffic.md)
- [Repair rounds and deletion probes that cost by what changed](idle-repair.md)
- [What the store's reads and writes cost](store-costs.md)

## Operations

- [Control plane](control-plane.md)
- [Deployment, rotation and memory limits](deployment.md)
- [TLS on the HTTP listeners by default](listener-tls.md)
- [Counting the videos at risk](status.md)
- [One diagnosis, from current evidence](diagnosis.md)
- [Export and import that keep the IDs](export-and-import.md)
- [Restoring an export into any cluster](restore-anywhere.md)
- [Certificate expiry](certificate-expiry.md)
- [Finding faulty disks without false alarms](disk-probes.md)
- [Failing requests in the status](failing-requests.md)

## Testing and benchmarking

- [An exhaustive model of the protocols](model.md)
- [Simulating the data path](simulation.md)
- [Checking the promises on real processes](fault-tests.md)
- [An independent check of the fixes and the promises](independent-check.md)
- [Power loss on every machine at once](power-loss.md)
- [Simulating regions on one machine](network-simulator.md)
- [The load generator](load-generator.md)
- [Benchmarks of load that changes](transient-workloads.md)
- [Whether the changed tests are as strict](changed-tests.md)
- [Testing faults that stay](lasting-faults.md)
- [An independent check of the rewritten data path](independent-check-of-rewrite.md)

## Runs

- [Baseline](baseline.md)
- [Changing load on fresh machines](changing-load.md)
- [Runs behind the figures of release 0.1.0: one machine](runs-performance.md)
- [Runs behind the figures of release 0.1.0: many machines, and real TCP](runs-scale.md)
- [What failed at 600 and 2,400 nodes](scale.md)
- [Runs behind the figures of release 0.1.0: the heat policy](runs-tiering.md)
- [Runs behind the figures of release 0.1.0: components and operations](runs-operations.md)
- [Runs behind the figures: one machine](runs-speed.md)
- [Runs on separate machines](runs-machines.md)
