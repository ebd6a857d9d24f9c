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
- [An upload's recovery as one state machine](upload-state-machine.md)
- [Nodes that may be missing deletions](missed-deletions.md)
- [Lookups fail closed, and caches are revalidated](fail-closed-lookups.md)
- [Old and re-initialized disks, and suspended machines](old-disks.md)
- [Erasing deleted bytes](erasure.md)
- [Pins replicate like tombstones](replicated-pins.md)
- [Current copies, and restores over existing files](copied-directories.md)
- [Failed and stalled volumes within the fault budget](failed-volumes.md)
- [Writes that need a slow holder](slow-holders-of-writes.md)
- [One format version, raised by the operator](format-version.md)
- [What a tombstone costs](tombstone-size.md)
- [Verification by one holder, on the device](verification-on-the-device.md)

## Reads and transport

- [One read path for every size](one-data-path.md)
- [An event loop for reads: the design and its experiments](event-loop.md)
- [Sockets on event loops: what was built, and what it gains](sockets-on-loops.md)
- [The cost of a hit: batches, prefetching and the queues of the cache](cost-of-a-hit.md)
- [The owner names the resolver, without a vote](owner-names-the-resolver.md)
- [One state machine for every fetch](fetch-machine.md)
- [The peers' side of a read: fewer messages and hand-offs](peer-side-of-reads.md)
- [The cost of real-size misses and cold reads](real-size-reads.md)
- [Flow control, hedges and timeouts of reads](flow-control.md)
- [One admission controller](admission.md)
- [Explaining a slow read](slow-reads.md)
- [Hot serving: the HTTP server, system calls and sendfile](hot-serving.md)
- [The cost of a small read](read-path.md)
- [Real-size videos: hot reads, misses, cold reads and uploads](real-size.md)
- [Viral fan-out and overload, on real processes](viral-fan-out.md)
- [Starting a cold video without crossing regions](first-chunk.md)
- [Transport between processes](transport.md)
- [Partial bodies and ambiguous framing](request-framing.md)
- [Slow clients](slow-clients.md)
- [One fetch, on the request's goroutine](fetch.md)
- [Telling an absent video from a slow one](absent-videos.md)
- [One stalled drop kept a whole group from serving](stalled-drop-blocked-group.md)
- [Proxies, and routing by video](route-by-video.md)
- [Proxies for a region of 800 nodes](proxies-at-scale.md)
- [nginx's cache after a power loss](nginx-cache-after-power-loss.md)
- [Slow peers, timeouts and versions](slow-peers.md)
- [Wake-ups, connections and the cost of a call](wake-ups.md)

## Coding, placement and tiering

- [Erasure code of the cold tier](erasure-code.md)
- [Stripe width](stripe-width.md)
- [A stripe width per group](width-per-group.md)
- [Limiting replicas by the storage ratio](storage-ratio-budget.md)
- [A verification that outlasts its lease](slow-verification.md)
- [A move waits for a receiver that has become full (open)](full-receiver.md)
- [Stripe layout: cells per chunk, or one contiguous cell per fragment](stripe-layout.md)
- [Chunk digest](digest.md)
- [Placement without per-video metadata](placement.md)
- [The size of a cell](cell-size.md)
- [Heat policy](heat-policy.md)
- [The cost of a demotion](demotion-cost.md)
- [Batching releases, and keeping the idle timeout](batched-releases.md)
- [The cost of an upload with its demotion](write-cost.md)
- [Upload weights that follow free space](upload-weights.md)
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
- [Repair rounds and deletion probes that cost by what changed](idle-repair.md)
- [Finding differing videos by set reconciliation](set-reconciliation.md)
- [What the store's reads and writes cost](store-costs.md)

## Operations

- [The S3 protocol on versitygw](s3-protocol.md)
- [The speed of the S3 gateway](s3-speed.md)
- [Committing names: the journal before the tables](s3-index-commit.md)
- [Failover of the S3 index's database](s3-index-failover.md)
- [Read leases for the S3 index](s3-index-leases.md)
- [The speed of the S3 index](s3-index-speed.md)
- [Private read URLs and scoped tokens](private-read-urls.md)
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
- [Replaying the simulation exactly](exact-replay.md)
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
- [Costs that must not grow with the library](library-size.md)
- [Runs on separate machines](runs-machines.md)
- [Where the slowest hot reads spend their time on separate machines](hot-tail-on-machines.md)

## Bugs since 0.3.0

One file per bug: its finder, symptom, cause, fix, cost and test.

- [A QuickTime movie that starts with a `free` box](quicktime-detection.md)
- [A burst of multi-range reads deadlocked a gateway](multi-range-deadlock.md)
- [A burst rebuilt a kilobyte video twice in one region](small-video-had-two-resolvers.md)
- [Removing a cell](cell-cannot-be-removed.md)
- [A changed move made healthy holders withhold their fragments](moving-slots-stopped-serving.md)
- [A client without a token held admin connections](admin-write-timeout.md)
- [A clone of a running controller resumed as the same etcd member](controller-clone-resumes.md)
- [A controller in a restart loop blocked mark-downs and removals](restarting-controller-blocked-repair.md)
- [A controller with a damaged database panicked at every start](damaged-controller-database.md)
- [A corrupt last tombstone passed for a torn tail](corrupt-last-tombstone-passed-for-torn-tail.md)
- [A corrupt record header discarded a node's pins](corrupt-header-discards-pins.md)
- [A death late in an upgrade left the status unknown](death-during-upgrade-left-status-unknown.md)
- [A delayed `promote` overrode a later request](delayed-promotion-overrode-later-request.md)
- [A delayed pin outlived a later demotion](delayed-pin-outlives-demotion.md)
- [A deleted video was served without the fast disks that had its tombstones](overflowed-tombstones.md)
- [A disk that had failed earlier gave uploads `504`](failed-disk-gave-unknown-outcome.md)
- [A disk that was slow only at writing had no finding](disk-slow-at-writing.md)
- [A drain made the client repeat its uploads](upload-check-on-another-node.md)
- [A drain never ended after its move was reversed](reversed-drain-without-spare-machine.md)
- [A drain waited for a full node outside the move](drain-with-full-primary.md)
- [A drop succeeded although a failed volume kept the record](drop-on-failed-volume.md)
- [A dropped digest trailer was not missed](dropped-digest-trailer.md)
- [A failed export invalidated a complete backup](failed-export-invalidated-backup.md)
- [A failed reload applied the new tokens](failed-reload-applied-tokens.md)
- [A failed reload emptied the replica table](emptied-replica-table.md)
- [A failed save of the group table was never repeated](unsaved-group-table.md)
- [A flood of deletions never ended](endless-deletion-flood.md)
- [A former leader with a stalled disk kept claiming to lead](stalled-leader-claimed-quorum.md)
- [A frozen or slow volume blocked its node's start](slow-volume-blocked-start.md)
- [A full copy-on-write volume erased nothing](full-btrfs-erased-nothing.md)
- [A full heat table ignored views in slices](full-heat-table-ignored-slices.md)
- [A full node kept deleted videos in its cache](evicted-video-stayed-cached.md)
- [A gateway waited for a silent parent in a fan-out tree](silent-parent.md)
- [A half-close ended an upload or a later slice that waited](half-close-refuses-waiting-upload.md)
- [A half-close truncated an admitted view](half-close-truncated-view.md)
- [A handoff exceeded the repair rate](handoff-bursts.md)
- [A hangup lost the IDs of uploads in progress](hangup-duplicated-uploads.md)
- [A holder that missed a `demote` kept its new replica](missed-forced-demotion.md)
- [A holder took any number of large fragments at once](concurrent-large-fragments.md)
- [A large hot library made the status unknown](status-of-large-hot-library.md)
- [A late candidate made a burst rebuild a video twice](second-resolver.md)
- [A listing ignored a load balancer beside a node's URL](listing-ignored-load-balancer.md)
- [A listing omitted videos after an upgrade without their last holder](stopped-upgrade-blocks-listing.md)
- [A lost drop kept the bytes of a deleted video](lost-drop-kept-deleted-bytes.md)
- [A move dropped a replica before its new holder had one](replica-dropped-without-copy.md)
- [A move ended before its new holder had saved its state](move-ended-with-unsaved-state.md)
- [A moving slot's duplicates hid missing fragments](moving-slot-duplicates.md)
- [A new volume had no ballast in its first second](new-volume-lacked-ballast.md)
- [A node index from a newer map crashed a candidate](node-index-from-newer-map.md)
- [A node that could not catch up was reported as slow](unready-node-reported-as-slow.md)
- [A node that could not write a tombstone served the video again](unwritten-tombstones.md)
- [A node that nobody calls served deleted videos](pulled-deletions.md)
- [A node that pauses during a status delays it by more than 3 s](pause-during-status.md)
- [A node that started in an isolated region kept deleted videos](isolated-start-kept-deleted-videos.md)
- [A node that was rolled back got no replay of deletions](rolled-back-node-got-no-replay.md)
- [A node that was upgraded during a move counted as complete](upgrade-during-move.md)
- [A node that was upgraded during its repair counted as complete](upgrade-during-repair.md)
- [A node with full disks could not start with `--replace`](replace-on-full-disk.md)
- [A node's first purge fell into a simulated scenario](initial-purge-in-scenario.md)
- [A partial CHECKPOINT.tmp took the space of deletes](partial-checkpoint-file-took-space-of-deletes.md)
- [A pause of 0.3 s made a demotion send a fragment across regions](demotion-omitted-paused-holder.md)
- [A promotion of many videos reported healthy nodes as unreachable](promotion-of-many-videos.md)
- [A pull forgot the gap that it had skipped](pulled-gap-was-forgotten.md)
- [A read that had waited was answered after its video's deletion](read-answered-after-deletion.md)
- [A reassigned move hid a stopped node with a last replica](move-forgot-stopped-receiver.md)
- [A rebuilt region gave a cell too little capacity](rebuilt-region-undersized-cell.md)
- [A recovered panic would have blocked a chunk until a restart](panic-leaked-flight-and-window.md)
- [A refusal after a cut took up to 5.5 s](refusal-waited-for-reconnection.md)
- [A refused or abandoned upload stayed published](refused-upload-stayed-published.md)
- [A refused upload was reset if its client paused](refused-upload-reset.md)
- [A removal among old copies lost newer videos](removal-among-old-copies.md)
- [A removal ignored a lost region](removal-ignored-lost-region.md)
- [A removal relied on heartbeats instead of records](removal-ignored-records.md)
- [A removal through an older node skipped the check](removal-through-older-node.md)
- [A removal trusted replaced nodes of an older release](removal-trusted-replaced-older-nodes.md)
- [A removed node served a cached video after it had reported its removal](removed-node-served-cache-hit.md)
- [A repeated export failed on slow disks](verification-timed-out-on-slow-disks.md)
- [A replaced controller evicted its replacement](replaced-controller-returned.md)
- [A replica followed a forced demotion](replica-after-forced-demotion.md)
- [A restart cleared the alert for overdue erasure](restart-cleared-erasure-alert.md)
- [A restart during an index rebuild left the node unsynchronized](restart-during-index-rebuild.md)
- [A restart on a full disk kept the records of deleted videos](restart-on-full-disk-kept-deleted-records.md)
- [A restarted gateway cached a deleted video](restarted-gateway-caches-deleted-video.md)
- [A restore in place made deleted videos readable](restore-in-place-served-deleted.md)
- [A restored node trusted an index that its files did not match](restored-index.md)
- [A resumed node emptied every cache](resumed-node-emptied-every-cache.md)
- [A resumed node ran an abandoned `demote`](resumed-coordinator-ended-later-pin.md)
- [A returning region fetched a video twice](returning-region-fetches-twice.md)
- [A rollback to 0.2.0 with a failed disk counts as a lost machine (open)](rollback-with-failed-disk.md)
- [A second wait for a tombstone delayed a refusal beyond 5 s](second-tombstone-wait-delayed-refusal.md)
- [A shortage failed volumes until a restart](shortage-failed-volumes.md)
- [A signal could fail a volume, and a start could shrink the ballast](interrupted-system-calls.md)
- [A silent download failed only after 11 minutes](silent-download-waited-eleven-minutes.md)
- [A silent holder cost a large range four round trips](silent-shard-holder.md)
- [A slot move waited for the leaving node's former coordinator rank](move-waits-for-former-rank.md)
- [A small cold read waited for a resolver that had just missed its vote](paused-arbiter-was-elected.md)
- [A small growth step left the old nodes full](growth-left-new-nodes-empty.md)
- [A source whose `Seek` does nothing uploaded a suffix](inert-seek.md)
- [A stall sent the scrubber back to its start](stall-reset-scrub.md)
- [A stopped index used a whole core](stopped-index-used-a-core.md)
- [A tokens file with bare CR line endings became one token](tokens-with-carriage-returns.md)
- [A trailer with a bare LF was accepted](trailer-bare-lf.md)
- [A verification continued after its client had left](verification-outlived-its-client.md)
- [A viral video whose start was cached queued behind cold reads](viral-slices-behind-cold-reads.md)
- [A volume was identified once, and then used by path](volumes-used-by-path.md)
- [Admin commands asked an isolated node instead of the given ones](admin-commands-ignored-endpoints.md)
- [An export removed tombstones](export-removed-tombstones.md)
- [An export succeeded although the cluster had lost videos](export-missed-lost-videos.md)
- [An import failed while a node was down](import-needed-active-machines.md)
- [An import filled only the first cell](import-filled-one-cell.md)
- [An intact log counted as truncated](intact-log-counted-as-truncated.md)
- [An interrupted `demote` ended the pins of a later `promote`](demotion-ended-later-pin.md)
- [An interrupted scan kept the bytes of a deleted video](interrupted-scan-kept-deleted-bytes.md)
- [An overload fails hot reads (open)](overload-fails-hot-reads.md)
- [An upgrade let an earlier `demote` end a pin](upgrade-ended-later-pin.md)
- [An upgrade replaces a pin by an earlier, shorter one](upgrade-restores-shorter-pin.md)
- [An upload that restarted twice stalled](second-restart-stalled-upload.md)
- [An upload was refused although no node had its tombstone](refusal-without-tombstone.md)
- [An upload's refusal took minutes](late-upload-refusal.md)
- [At the connection limit, the `503` could precede its request](refusal-before-request.md)
- [Behind HAProxy, a browser accepted a truncated video](haproxy-http2-hid-truncation.md)
- [Behind HAProxy, a verification outlives its client](haproxy-keeps-abandoned-verification.md)
- [Bulk deletes beside a full node became slow](full-node-slows-bulk-deletes.md)
- [Busy cores made cold reads hedge healthy holders](hedges-on-busy-cores.md)
- [Caches kept a video whose holders died right after its delete](power-loss-after-delete.md)
- [Canceled uploads stayed in the send queues](canceled-uploads-stayed-queued.md)
- [Commands refused a token with a byte order mark](byte-order-mark-in-target.md)
- [Commit markers and drops take the space of deletes (open)](commit-markers-take-ballast.md)
- [Compaction and erasure delayed hot reads](unpaced-reclamation.md)
- [Crashes and full disks discarded a node's state](state-copies-apart.md)
- [Ctrl-C on a pipeline stored a truncated video](interrupted-pipeline.md)
- [Declarations of a whole or a partial body](declared-upload-parts.md)
- [Demoting a large video exceeded the memory bound](large-video-encoding-memory.md)
- [Drained nodes that were switched off counted as a mass failure](drained-nodes-blocked-mark-downs.md)
- [Drains that never ended](drains-that-never-end.md)
- [Durable videos counted as at risk](false-at-risk.md)
- [Erased fragments counted again after a restart](erased-fragments-counted-again.md)
- [Evicted records returned beside their tombstones](evicted-records-returned.md)
- [Fragments of a former slot counted for the new one](former-slot-fragments.md)
- [Fragments of uncommitted stripes hid missing ones](uncommitted-fragments.md)
- [Full disks kept a node from following the map](map-on-full-disks.md)
- [Growth and the Dead region runbook did not work as written](small-cluster-growth-formed-no-cell.md)
- [Handoffs on stale evidence](handoff-stale-evidence.md)
- [Holders served deleted videos after a long cut](holders-served-deletions-of-gap.md)
- [Hot reads queued behind cold reads, and behind other clients](hot-reads-behind-cold-ones.md)
- [Latency and connections at scale: not fixed](open-latency-at-scale.md)
- [Listings omitted the groups of a newer map](listing-omitted-new-groups.md)
- [Listings trusted nodes that were still being repaired](listing-trusted-unrepaired-nodes.md)
- [Maintenance took the space that deletes need](maintenance-took-space-of-deletes.md)
- [New requests waited for a resolver that was already suspect](suspect-resolver-delayed-reads.md)
- [Nodes of a larger region missed deletions](unequal-regions-miss-deletions.md)
- [Nodes that restart on an old map can serve deleted videos](old-map-served-deleted.md)
- [Nodes with absent volumes formed a tombstone quorum](quorum-of-absent-volumes.md)
- [Older log files beside a newer STATE served deleted videos](older-log-beside-newer-state.md)
- [On a full link, a hedge admitted the views that their resolver had refused](refused-start-admitted-by-hedge.md)
- [On full links an upload crossed regions three times](full-link-resent-uploads.md)
- [One controller's full or stalled disk blocked membership changes](controller-could-not-install-map.md)
- [One dead machine blocked new groups in a cluster of replaced nodes](new-groups-after-replacements.md)
- [One disk at two paths erased itself](one-disk-at-two-paths.md)
- [One export of the wrong cluster blocked every import](export-of-another-cluster.md)
- [One failed sample ended the scheduling monitor](scheduling-monitor-ended.md)
- [One failed write counted as a dead disk](failed-write-counted-as-dead-disk.md)
- [One hung node blocked a whole Go client](client-http2.md)
- [One late answer made a running controller unreachable](late-controller-counted-unreachable.md)
- [One node could not compare the records of a large or busy cluster](status-comparison-on-holders.md)
- [One rebuilt disk kept a copied cluster from serving](rebuilt-disk-blocked-copies.md)
- [One restart emptied every cache](one-restart-emptied-every-cache.md)
- [One short pause made many later ranges fetch a spare remote shard](recovered-holder-was-hedged.md)
- [One slow, paused or killed resolver failed the cold reads of its region](slow-or-lost-resolver.md)
- [One stray file stopped an import](stray-file-stopped-import.md)
- [One version orders `promote` and `demote`](pin-versions.md)
- [Open: `status` has no finding for a controller that stalls in an election](controller-stall-in-election.md)
- [Open: a holder that answers other calls is hedged late](answering-holder-is-hedged-late.md)
- [Open: a refused import can leave its video at risk](refused-import-stays-at-risk.md)
- [A reload of a proxy truncates paused reads](reload-truncates-paused-reads.md)
- [A video was not demoted if its fragments took over 10 s to read](verification-outlasts-lease.md)
- [An upgrade undid a `demote`](upgrade-undoes-demotion.md)
- [Cells filled unevenly if uploads entered at few nodes](cells-fill-by-gateway.md)
- [An upload failed late when disks had just stalled](late-refusal-in-repeated-stall.md)
- [Hot reads through HAProxy wait 500 ms for a hung node](haproxy-hot-latency.md)
- [Promoted replicas moved without the repair rate's limit](promoted-replicas-ignore-repair-rate.md)
- [Rebalancing took over 100 plans](slow-rebalancing.md)
- [Separate faults emptied every cache](audit-adds-up-separate-faults.md)
- [Open: starved nodes stay congested after the load has ended](lasting-congestion.md)
- [The first nodes of a wiped region exceed repair's cross-region bound](first-node-of-wiped-region.md)
- [Paused nodes confirmed deletions that they had missed](paused-senders-confirmed-gap.md)
- [Paused players kept evicted huge pages in memory](sendfile-pinned-huge-pages.md)
- [Paused players on HTTPS were outside every memory budget](paused-tls-players.md)
- [Pending aborts made a gateway refuse every upload](pending-aborts-blocked-gateway.md)
- [Pins and heat were lost, and `demote` could leave a pin](lost-pins-and-heat.md)
- [The replica of a late target outlived a demotion](late-replica-outlived-demotion.md)
- [Reads outlived their clients](reads-outlived-their-clients.md)
- [Reclamation fell behind writes](reclamation-fell-behind-writes.md)
- [Refused uploads counted as deleted videos](abort-markers.md)
- [Releases came later than the idle timeout](release-after-idle-timeout.md)
- [Revalidations filled the links, and trusted another node's cache](revalidation-filled-link.md)
- [Rotation skipped a process directory that is a symbolic link](rotation-skipped-symbolic-links.md)
- [Safe to stop with a certificate that no peer trusts](untrusted-certificate-safe-to-stop.md)
- [Slots did not return to a node whose disk had recovered](slots-did-not-return.md)
- [Stalled disks could exceed the thread limit](stalled-disks-exceed-thread-limit.md)
- [The Debian package failed to install if its group existed](package-with-existing-group.md)
- [The Go client took a full link for a stall](client-full-link.md)
- [The Go client waited 200 ms for a hung node](client-hedge.md)
- [The cache expired chunks that were seconds old](cache-expired-new-chunks.md)
- [The client took a token in a video's URL for a second ID](query-token-counted-as-id.md)
- [The dashboard named wrong causes](dashboard-wrong-causes.md)
- [The end of a move hid a stopped last holder](move-forgot-stopped-last-holder.md)
- [The end of a move hid an unmounted disk with a last replica](move-forgot-unmounted-disk.md)
- [The footprint test failed for a block of ext4's extent tree](footprint-test-counted-extent-block.md)
- [The fsync of a large upload counted as a stalled disk](large-upload-counted-as-stall.md)
- [The load generator's failover test failed by chance](uncounted-failover.md)
- [The memory test outlasted the timeout of its own uploads](memory-test-outlasted-upload-timeout.md)
- [The planner accepted a removal that could never end](removed-receiver-without-spare-machine.md)
- [The proxies kept using a draining node](proxies-draining-nodes.md)
- [The proxies left new reads on hung nodes](proxies-hung-nodes.md)
- [The repair queue counted deleted videos](stale-repair-queue.md)
- [The runbooks let an isolated region refill nginx's cache after a takedown](takedown-behind-isolated-nginx.md)
- [The scrubber skipped the headers of replicas](scrub-skipped-replica-headers.md)
- [The simulation judged a status by an older map](status-oracle-used-older-map.md)
- [The simulation's test process grew without bound](simulation-heap-grew-without-bound.md)
- [The status advised replacing a disk that was still opening](opening-disk-reported-as-failed.md)
- [The status compares records](status-by-records.md)
- [The status omitted the controllers' disks](status-omitted-controller-disks.md)
- [The status omitted the videos of a stopped last holder](status-omitted-videos-of-stopped-holder.md)
- [The status waited twice for a paused node](status-waits-twice.md)
- [The status's bound omitted videos of holders under repair](status-bound-omitted-videos.md)
- [The stored pins broke a rollback to 0.3.0](rollback-restores-ended-pin.md)
- [The test of an interrupted upload waited for uploads that its own pipe blocked](interrupt-test-waited-for-blocked-uploads.md)
- [The test of repair's order raced with the start of its holders](backfill-test-raced-with-start.md)
- [The traffic test failed for one hedged shard](traffic-test-counted-hedges.md)
- [Three checks of demotion had been loosened](restored-demotion-tests.md)
- [Three latency limits were below the simulation's worst case](latency-limits-below-simulated-jitter.md)
- [Three loosened tests are restored, and one is not](restored-memory-coalescing-and-certificate-tests.md)
- [Traffic hid a missing replica](traffic-hides-missing-replica.md)
- [Two slow disks failed the reads of a video with four healthy replicas](slow-local-replicas.md)
- [Uploads failed although the cluster could store them](uploads-failed-although-storable.md)
- [Verification read the page cache](scrub-read-page-cache.md)
- [Waiting cold reads kept hot reads out](cold-reads-held-every-connection.md)
- [What the fixes cost the standard mix](cost-of-fixes-since-0.3.0.md)
- [`--check` accepted configurations that could not start](check-accepted-unstartable-configurations.md)
- [`Client.List` kept its first admin URLs](client-list-endpoints.md)
- [`HEAD`, `304` and `Stat` confirmed videos that nobody could read](unreadable-video-confirmed.md)
- [`HEAD`, `upload --resume` and a repeated `export` missed damage that no node had noticed](latent-damage-confirmed.md)
- [`OPTIONS *` bypassed the admin listener's framing check](options-asterisk-bypassed-framing-check.md)
- [`bench prepare` ended at the first `504`](bench-prepare-ended-at-504.md)
- ["Hottest videos" showed the policy's average](current-view-rate.md)
- [`coralreel_demotions_total` counted videos twice](demotions-counted-twice.md)
- [`delete` ignored further IDs in one argument](several-ids-in-one-argument.md)
- [`demote` and `import` ignored `pause-demotion`](demotion-while-paused.md)
- [`demote` left a replica on a holder that had recovered](demote-skipped-recovered-holder.md)
- [`demote` released the replicas, and then failed as unsafe](failed-demote-released-replicas.md)
- [`demote` waited for a stalled disk, and failed after its releases](release-on-stalled-disk.md)
- [`download` ignored SIGTERM while its output was blocked](blocked-output-ignored-sigterm.md)
- [`import` reported an unreadable video as already present](import-skips-latent-damage.md)
- [`init --add` gave an HTTPS cluster a plain HTTP node](added-node-scheme.md)
- [`status` blamed a controller's disk after a cut](false-controller-stall-after-cut.md)
- [`upload --resume` trusted its file](resume-verification.md)
- [`upload` and `download` used other files than those named](command-line-paths.md)
- [confirm-copies ignored a volume that opened late](late-copy-was-not-confirmed.md)
- [curl repeated an upload whose connection was closed](closed-upload-was-resent.md)
- [etcd used credentials that the controller had not accepted](etcd-read-unvalidated-credentials.md)
- [nginx delayed a range, and never renewed a date](nginx-cache-fill.md)
- [nginx dropped the declaration of a partial upload](nginx-dropped-part-declaration.md)
- [nginx failed beyond 128 viewers per worker](nginx-connection-limit.md)
- [nginx marked errors cacheable, and hid the age of a video](nginx-response-headers.md)
- [nginx sent bytes at wrong offsets](nginx-slices.md)
- [nginx sent uploads to a hung node of the other region](nginx-unchecked-upload-in-other-region.md)
- [nginx served a manifest as its video](nginx-manifest-as-video.md)
- [nginx truncated a range after a long pause](nginx-truncated-paused-range.md)
