# Bugs

One file per bug found since 0.3.0: its finder, symptom, cause, fix, cost and test. An entry describes the code of its time.
The [known issues](../../docs/known-issues.md) list the bugs that are open today, and the [journal](../README.md) has the design decisions.

- [Reads, caches and overload](#reads-caches-and-overload)
- [The HTTP servers](#the-http-servers)
- [Uploads](#uploads)
- [Deletion and erasure](#deletion-and-erasure)
- [Tiering and pins](#tiering-and-pins)
- [The local store](#the-local-store)
- [Repair, scrubbing and listing](#repair-scrubbing-and-listing)
- [Membership and placement](#membership-and-placement)
- [Controllers](#controllers)
- [Status and the dashboard](#status-and-the-dashboard)
- [Export and import](#export-and-import)
- [The Go client and the command line](#the-go-client-and-the-command-line)
- [nginx and HAProxy](#nginx-and-haproxy)
- [The S3 gateway](#the-s3-gateway)
- [The S3 index](#the-s3-index)
- [Configuration and deployment](#configuration-and-deployment)
- [Upgrades and rollbacks](#upgrades-and-rollbacks)
- [Tests and tools](#tests-and-tools)

## Reads, caches and overload

- [A holder that answered other calls was hedged late](reads/answering-holder-is-hedged-late.md)
- [The cache expired chunks that were seconds old](reads/cache-expired-new-chunks.md)
- [The start of a view had no deadline if its first chunk was cached](reads/cached-start-had-no-deadline.md)
- [A node under a CPU quota refused no large view](reads/cpu-quota-refused-nothing.md)
- [A failed reload emptied the replica table](reads/emptied-replica-table.md)
- [A disk that turns slow reports no backlog for seconds (open)](reads/fast-reads-hide-a-slow-disk.md)
- [A fetch that outlasted the deletion log served and cached a deleted video](reads/fetch-outlasted-deletion-log.md)
- [One stall in a disk's first reads refused later views](reads/first-read-stall-refused-views.md)
- [Busy cores made cold reads hedge healthy holders](reads/hedges-on-busy-cores.md)
- [Hot reads queued behind cold reads, and behind other clients](reads/hot-reads-behind-cold-ones.md)
- [Indexes counted as requests in progress, so a node refused for good](reads/indexes-used-memory-allowance.md)
- [Large views got `503` while cores were idle](reads/large-views-refused-below-saturation.md)
- [Open: starved nodes stay congested after the load has ended](reads/lasting-congestion.md)
- [`HEAD`, `upload --resume` and a repeated `export` missed damage that no node had noticed](reads/latent-damage-confirmed.md)
- [A low `GOMEMLIMIT` did not keep a node within its container](reads/low-gomemlimit-refused-nothing.md)
- [A node that was short of memory refused views in progress](reads/memory-shortage-refused-started-views.md)
- [A node index from a newer map crashed a candidate](reads/node-index-from-newer-map.md)
- [Latency and connections at scale: not fixed](reads/open-latency-at-scale.md)
- [An overload fails hot reads (open)](reads/overload-fails-hot-reads.md)
- [A panic in a fetch ended the node](reads/panic-in-fetch-ended-node.md)
- [A recovered panic would have blocked a chunk until a restart](reads/panic-leaked-flight-and-window.md)
- [A small cold read waited for a resolver that had just missed its vote](reads/paused-arbiter-was-elected.md)
- [A rebuild never asked the previous holder of a moving slot](reads/previous-holder-was-never-asked.md)
- [One short pause made many later ranges fetch a spare remote shard](reads/recovered-holder-was-hedged.md)
- [On a full link, a hedge admitted the views that their resolver had refused](reads/refused-start-admitted-by-hedge.md)
- [A returning region fetched a video twice](reads/returning-region-fetches-twice.md)
- [A rotating resolver did not know that hard disks were saturated](reads/rotating-resolver-missed-disk-backlog.md)
- [One failed sample ended the scheduling monitor](reads/scheduling-monitor-ended.md)
- [A late candidate made a burst rebuild a video twice](reads/second-resolver.md)
- [A node that was short of memory or connections refused hot views](reads/shortage-refused-hot-views.md)
- [A gateway waited for a silent parent in a fan-out tree](reads/silent-parent.md)
- [A silent holder cost a large range four round trips](reads/silent-shard-holder.md)
- [Two slow disks failed the reads of a video with four healthy replicas](reads/slow-local-replicas.md)
- [One slow, paused or killed resolver failed the cold reads of its region](reads/slow-or-lost-resolver.md)
- [A burst rebuilt a kilobyte video twice in one region](reads/small-video-had-two-resolvers.md)
- [New requests waited for a resolver that was already suspect](reads/suspect-resolver-delayed-reads.md)
- [`HEAD`, `304` and `Stat` confirmed videos that nobody could read](reads/unreadable-video-confirmed.md)
- [A viral video whose start was cached queued behind cold reads](reads/viral-slices-behind-cold-reads.md)
- [A node whose host withholds its cores serves late, and refuses reads](reads/withheld-cores.md)

## The HTTP servers

- [A lack of memory in `accept` ended a node](http/accept-error-ended-node.md)
- [A client without a token held admin connections](http/admin-write-timeout.md)
- [A shared cache served a deleted video beyond `http.cache_max_age`](http/cache-served-deleted-video-stale.md)
- [curl repeated an upload whose connection was closed](http/closed-upload-was-resent.md)
- [Waiting cold reads kept hot reads out](http/cold-reads-held-every-connection.md)
- [Declarations of a whole or a partial body](http/declared-upload-parts.md)
- [A delete ignored `If-Match`](http/delete-ignored-preconditions.md)
- [A dropped digest trailer was not missed](http/dropped-digest-trailer.md)
- [A half-close ended an upload or a later slice that waited](http/half-close-refuses-waiting-upload.md)
- [A half-close truncated an admitted view](http/half-close-truncated-view.md)
- [Ordinary files got a wrong media type, or none](http/media-type-was-misdetected.md)
- [A refused `HEAD` had a body, and three other violations of HTTP](http/minor-violations-of-http.md)
- [A burst of multi-range reads deadlocked a gateway](http/multi-range-deadlock.md)
- [`OPTIONS *` bypassed the admin listener's framing check](http/options-asterisk-bypassed-framing-check.md)
- [Paused players on HTTPS were outside every memory budget](http/paused-tls-players.md)
- [A QuickTime movie that starts with a `free` box](http/quicktime-detection.md)
- [A private URL outlived its `expires_at`](http/read-url-outlived-its-expiry.md)
- [Reads outlived their clients](http/reads-outlived-their-clients.md)
- [At the connection limit, the `503` could precede its request](http/refusal-before-request.md)
- [A refused upload was reset if its client paused](http/refused-upload-reset.md)
- [A node that started in an isolated region passed `/healthz/regions`](http/restarted-node-reported-regions.md)
- [Paused players kept evicted huge pages in memory](http/sendfile-pinned-huge-pages.md)
- [The TLS handshake refused HTTP/1.0](http/tls-refused-http10.md)
- [A trailer with a bare LF was accepted](http/trailer-bare-lf.md)
- [A verification continued after its client had left](http/verification-outlived-its-client.md)

## Uploads

- [Refused uploads counted as deleted videos](uploads/abort-markers.md)
- [Canceled uploads stayed in the send queues](uploads/canceled-uploads-stayed-queued.md)
- [A shortage of file descriptors was reported as a failed disk](uploads/descriptor-shortage-reported-as-disk-failure.md)
- [A disk that had failed earlier gave uploads `504`](uploads/failed-disk-gave-unknown-outcome.md)
- [A full disk confirmed a refusal although it held the replica](uploads/full-disk-confirmed-refusal.md)
- [On full links an upload crossed regions three times](uploads/full-link-resent-uploads.md)
- [The fsync of a large upload counted as a stalled disk](uploads/large-upload-counted-as-stall.md)
- [An upload above 32 MiB did not start again if a target died at its seal](uploads/large-upload-lost-target-at-seal.md)
- [An upload above 32 MiB did not start again in another group](uploads/large-upload-not-restarted.md)
- [An upload failed late when disks had just stalled](uploads/late-refusal-in-repeated-stall.md)
- [An upload's refusal took minutes](uploads/late-upload-refusal.md)
- [Pending aborts made a gateway refuse every upload](uploads/pending-aborts-blocked-gateway.md)
- [A slow upload excluded a disk whose stall had ended](uploads/recovered-disk-stayed-excluded.md)
- [A refusal after a cut took up to 5.5 s](uploads/refusal-waited-for-reconnection.md)
- [An upload was refused although no node had its tombstone](uploads/refusal-without-tombstone.md)
- [Refused uploads used up the reserve of full disks](uploads/refusals-used-the-reserve.md)
- [A refused or abandoned upload stayed published](uploads/refused-upload-stayed-published.md)
- [A restarted upload avoided nodes whose disks had recovered](uploads/restart-avoided-recovered-nodes.md)
- [An upload that restarted twice stalled](uploads/second-restart-stalled-upload.md)
- [A second wait for a tombstone delayed a refusal beyond 5 s](uploads/second-tombstone-wait-delayed-refusal.md)
- [Uploads failed although the cluster could store them](uploads/uploads-failed-although-storable.md)

## Deletion and erasure

- [Separate faults emptied every cache](deletion/audit-adds-up-separate-faults.md)
- [Open: bulk deletes at a high concurrency delay cold reads](deletion/bulk-deletes-delay-reads.md)
- [A confirmation failed at a change of the map](deletion/confirmation-failed-at-map-change.md)
- [A corrupt last tombstone passed for a torn tail](deletion/corrupt-last-tombstone-passed-for-torn-tail.md)
- [A flood of deletions never ended](deletion/endless-deletion-flood.md)
- [Evicted records returned beside their tombstones](deletion/evicted-records-returned.md)
- [A full node kept deleted videos in its cache](deletion/evicted-video-stayed-cached.md)
- [A full copy-on-write volume erased nothing](deletion/full-btrfs-erased-nothing.md)
- [Bulk deletes beside a full node became slow](deletion/full-node-slows-bulk-deletes.md)
- [Holders served deleted videos after a long cut](deletion/holders-served-deletions-of-gap.md)
- [Intact or new nodes counted as unsynced, so one dead machine blocked their groups](deletion/intact-nodes-count-as-unsynced.md)
- [An interrupted scan kept the bytes of a deleted video](deletion/interrupted-scan-kept-deleted-bytes.md)
- [A node that started in an isolated region kept deleted videos](deletion/isolated-start-kept-deleted-videos.md)
- [A lost drop kept the bytes of a deleted video](deletion/lost-drop-kept-deleted-bytes.md)
- [Maintenance took the space that deletes need](deletion/maintenance-took-space-of-deletes.md)
- [Nodes that restart on an old map can serve deleted videos](deletion/old-map-served-deleted.md)
- [Older log files beside a newer STATE served deleted videos](deletion/older-log-beside-newer-state.md)
- [One restart emptied every cache](deletion/one-restart-emptied-every-cache.md)
- [A deleted video was served without the fast disks that had its tombstones](deletion/overflowed-tombstones.md)
- [A partial CHECKPOINT.tmp took the space of deletes](deletion/partial-checkpoint-file-took-space-of-deletes.md)
- [Paused nodes confirmed deletions that they had missed](deletion/paused-senders-confirmed-gap.md)
- [Caches kept a video whose holders died right after its delete](deletion/power-loss-after-delete.md)
- [A node that nobody calls served deleted videos](deletion/pulled-deletions.md)
- [A pull forgot the gap that it had skipped](deletion/pulled-gap-was-forgotten.md)
- [Nodes with absent volumes formed a tombstone quorum](deletion/quorum-of-absent-volumes.md)
- [A read that had waited was answered after its video's deletion](deletion/read-answered-after-deletion.md)
- [A refused former process served deleted videos for 30 s](deletion/refused-process-served-deleted.md)
- [A removed node served a cached video after it had reported its removal](deletion/removed-node-served-cache-hit.md)
- [A restart cleared the alert for overdue erasure](deletion/restart-cleared-erasure-alert.md)
- [A restart on a full disk kept the records of deleted videos](deletion/restart-on-full-disk-kept-deleted-records.md)
- [A restarted gateway cached a deleted video](deletion/restarted-gateway-caches-deleted-video.md)
- [A restore in place made deleted videos readable](deletion/restore-in-place-served-deleted.md)
- [A resumed node emptied every cache](deletion/resumed-node-emptied-every-cache.md)
- [Revalidations filled the links, and trusted another node's cache](deletion/revalidation-filled-link.md)
- [A delete by ID destroyed S3 objects](deletion/s3-video-deleted-by-id.md)
- [One stalled drop kept a whole group from serving](deletion/stalled-drop-blocked-group.md)
- [A burst of deletes piled up without bound on a full node](deletion/unbounded-tombstone-backlog.md)
- [A node that other regions could not dial refused every read, and passed its health checks](deletion/undialable-node-passed-health-check.md)
- [Nodes of a larger region missed deletions](deletion/unequal-regions-miss-deletions.md)
- [A node that could not write a tombstone served the video again](deletion/unwritten-tombstones.md)

## Tiering and pins

- [A corrupt record header discarded a node's pins](tiering/corrupt-header-discards-pins.md)
- [A delayed pin outlived a later demotion](tiering/delayed-pin-outlives-demotion.md)
- [A delayed `promote` overrode a later request](tiering/delayed-promotion-overrode-later-request.md)
- [`demote` kept failing while one holder had no space for a commit marker](tiering/demote-fails-beside-full-node.md)
- [`demote` ignored the previous holder of a moving slot](tiering/demote-ignored-previous-holders.md)
- [`demote` answered `200` while a holder with a newer map kept its replica](tiering/demote-ignored-refusing-holder.md)
- [`demote` left a replica on a holder that had recovered](tiering/demote-skipped-recovered-holder.md)
- [An interrupted `demote` ended the pins of a later `promote`](tiering/demotion-ended-later-pin.md)
- [A pause of 0.3 s made a demotion send a fragment across regions](tiering/demotion-omitted-paused-holder.md)
- [`demote` and `import` ignored `pause-demotion`](tiering/demotion-while-paused.md)
- [`coralreel_demotions_total` counted videos twice](tiering/demotions-counted-twice.md)
- [After an eviction, each pull transferred nearly all pin records](tiering/eviction-kept-digests-apart.md)
- [`demote` released the replicas, and then failed as unsafe](tiering/failed-demote-released-replicas.md)
- [A full heat table ignored views in slices](tiering/full-heat-table-ignored-slices.md)
- [`demote --keep-pins` failed for videos that release 0.4.0 had pinned](tiering/keep-pins-failed-during-upgrade.md)
- [`demote --keep-pins` reported a pin that had ended](tiering/keep-pins-saw-ended-pin.md)
- [Demoting a large video exceeded the memory bound](tiering/large-video-encoding-memory.md)
- [The replica of a late target outlived a demotion](tiering/late-replica-outlived-demotion.md)
- [Pins and heat were lost, and `demote` could leave a pin](tiering/lost-pins-and-heat.md)
- [A holder that missed a `demote` kept its new replica](tiering/missed-forced-demotion.md)
- [During an upgrade, an acknowledged `promote` lost a pinned replica beside a full machine](tiering/mixed-promote-loses-pinned-replica.md)
- [One version orders `promote` and `demote`](tiering/pin-versions.md)
- [A holder released a pinned replica after a failed handoff](tiering/pinned-replica-released-after-failed-handoff.md)
- [`promote` failed with one faulty disk, or when a slot moved](tiering/promote-failed-after-one-refusal.md)
- [A `promote` whose write met a newly stalled disk took a minute](tiering/promote-waits-for-stalled-write.md)
- [A promotion of many videos reported healthy nodes as unreachable](tiering/promotion-of-many-videos.md)
- [Releases came later than the idle timeout](tiering/release-after-idle-timeout.md)
- [`demote` waited for a stalled disk, and failed after its releases](tiering/release-on-stalled-disk.md)
- [A replica followed a forced demotion](tiering/replica-after-forced-demotion.md)
- [A resumed node ran an abandoned `demote`](tiering/resumed-coordinator-ended-later-pin.md)
- [A disk that returned kept the replicas of demoted videos](tiering/returned-disk-kept-demoted-replicas.md)
- [The stored pins broke a rollback to 0.3.0](tiering/rollback-restores-ended-pin.md)
- [A slot move or a running promotion undid an acknowledged `demote`](tiering/slot-move-undid-demotion.md)
- [Two failed machines stop the demotion of their shared groups](tiering/two-failures-stop-demotion.md)
- [An upgrade let an earlier `demote` end a pin](tiering/upgrade-ended-later-pin.md)
- [An upgrade replaces a pin by an earlier, shorter one](tiering/upgrade-restores-shorter-pin.md)
- [An upgrade from 0.3.0 undid a `demote`](tiering/upgrade-undoes-demotion.md)
- [A video was not demoted if its fragments took over 10 s to read](tiering/verification-outlasts-lease.md)
- [A change of volumes made every replica of the node new](tiering/volume-change-reset-replica-age.md)

## The local store

- [Commit markers and drops take the space of deletes](storage/commit-markers-take-ballast.md)
- [Deletes were refused on a disk without a free page](storage/deletes-needed-a-free-page.md)
- [A drop succeeded although a failed volume kept the record](storage/drop-on-failed-volume.md)
- [A node kept its slots with one capacity disk failed and the other full](storage/failed-disk-beside-full-disk.md)
- [A full disk of small videos stayed full after their deletion](storage/full-disk-never-reclaimed.md)
- [Deletes of small videos used up the reserve, and were then refused](storage/full-disk-refused-deletes.md)
- [A node formatted a network file system that was mounted through FUSE](storage/fuse-mount-was-formatted.md)
- [A grown file system stayed full, and a late disk stayed failed](storage/grown-or-late-disk.md)
- [The index was never merged again after a merge had lacked space](storage/index-merges-never-resumed.md)
- [A hung disk blocked a drain, and a stalled one the rebuild on other disks](storage/index-reads-outlasted-volume.md)
- [An intact log counted as truncated](storage/intact-log-counted-as-truncated.md)
- [A signal could fail a volume, and a start could shrink the ballast](storage/interrupted-system-calls.md)
- [A disk that had hung at a start took one fsync per 512 videos to return](storage/late-join-committed-each-step.md)
- [After a crash, a hard disk stayed out of service for one seek per video](storage/late-join-reads-library.md)
- [A loss during the start was not reported](storage/loss-during-start-dropped.md)
- [A node that started without its blob files reported nothing](storage/missing-files-at-start-unreported.md)
- [A new volume had no ballast in its first second](storage/new-volume-lacked-ballast.md)
- [One disk at two paths erased itself](storage/one-disk-at-two-paths.md)
- [A volume on overlayfs lost its read-ahead](storage/overlayfs-counted-as-memory.md)
- [Reclamation fell behind writes](storage/reclamation-fell-behind-writes.md)
- [A node with full disks could not start with `--replace`](storage/replace-on-full-disk.md)
- [A replay could start inside a void record](storage/replay-started-inside-void.md)
- [A restart during an index rebuild left the node unsynchronized](storage/restart-during-index-rebuild.md)
- [A restored node trusted an index that its files did not match](storage/restored-index.md)
- [One delete during a stall made the next start scan every index](storage/scan-after-unlogged-drop.md)
- [A shortage failed volumes until a restart](storage/shortage-failed-volumes.md)
- [A frozen or slow volume blocked its node's start](storage/slow-volume-blocked-start.md)
- [Stalled disks could exceed the thread limit](storage/stalled-disks-exceed-thread-limit.md)
- [A node that started during the restore of a segment kept deleted bytes in it](storage/start-during-restore.md)
- [A start read the index once per replica](storage/start-read-index-per-replica.md)
- [Crashes and full disks discarded a node's state](storage/state-copies-apart.md)
- [A stopped index used a whole core](storage/stopped-index-used-a-core.md)
- [Compaction and erasure delayed hot reads](storage/unpaced-reclamation.md)
- [A volume was opened while its backup was being copied](storage/volume-opened-during-restore.md)
- [A volume was identified once, and then used by path](storage/volumes-used-by-path.md)
- [An idle disk that failed every write stayed healthy](storage/write-probe-dropped-errors.md)

## Repair, scrubbing and listing

- [A holder took any number of large fragments at once](repair/concurrent-large-fragments.md)
- [Erased fragments counted again after a restart](repair/erased-fragments-counted-again.md)
- [The first nodes of a wiped region exceed repair's cross-region bound](repair/first-node-of-wiped-region.md)
- [A handoff exceeded the repair rate](repair/handoff-bursts.md)
- [Handoffs on stale evidence](repair/handoff-stale-evidence.md)
- [confirm-copies ignored a volume that opened late](repair/late-copy-was-not-confirmed.md)
- [Listings omitted the groups of a newer map](repair/listing-omitted-new-groups.md)
- [Listings trusted nodes that were still being repaired](repair/listing-trusted-unrepaired-nodes.md)
- [Lost pinned replicas waited behind repair, one at a time](repair/pinned-replicas-waited-behind-repair.md)
- [Promoted replicas moved without the repair rate's limit](repair/promoted-replicas-ignore-repair-rate.md)
- [One rebuilt disk kept a copied cluster from serving](repair/rebuilt-disk-blocked-copies.md)
- [A receiver exceeded the repair rate](repair/receiver-exceeded-repair-rate.md)
- [A move dropped a replica before its new holder had one](repair/replica-dropped-without-copy.md)
- [Verification read the page cache](repair/scrub-read-page-cache.md)
- [The scrubber skipped the headers of replicas](repair/scrub-skipped-replica-headers.md)
- [A stall sent the scrubber back to its start](repair/stall-reset-scrub.md)
- [A failed save of the group table was never repeated](repair/unsaved-group-table.md)

## Membership and placement

- [`cluster add` counted one host as two machines](membership/added-node-split-a-host.md)
- [A node crashed when a region was rebuilt](membership/summary-root-called-a-newer-node.md)
- [Removing a cell](membership/cell-cannot-be-removed.md)
- [Cells filled unevenly if uploads entered at few nodes](membership/cells-fill-by-gateway.md)
- [A drain waited for a full node outside the move](membership/drain-with-full-primary.md)
- [Drained nodes that were switched off counted as a mass failure](membership/drained-nodes-blocked-mark-downs.md)
- [Drains that never ended](membership/drains-that-never-end.md)
- [A former process acknowledged uploads from other cells](membership/former-process-acknowledged-other-cells.md)
- [The former process of a moved node destroyed redundancy](membership/former-process-kept-its-standing.md)
- [A former process that regained its address counted as synced](membership/former-process-regained-address.md)
- [The former processes of one machine admitted each other](membership/former-processes-admitted-each-other.md)
- [A move waited for a receiver that had become full](membership/full-receiver.md)
- [A small growth step left the old nodes full](membership/growth-left-new-nodes-empty.md)
- [The nodes of other cells kept writing to a replaced machine](membership/idle-connection-led-to-former-process.md)
- [Lost nodes could not be removed after a loss beyond the fault budget](membership/lost-nodes-could-not-be-removed.md)
- [A lost video kept moves pending, and every listing failing](membership/lost-video-held-moves.md)
- [Full disks kept a node from following the map](membership/map-on-full-disks.md)
- [A cell's merge was accepted although it could not fit](membership/merge-check-undercounted-space.md)
- [A move ended before its new holder had saved its state](membership/move-ended-with-unsaved-state.md)
- [A slot move waited for the leaving node's former coordinator rank](membership/move-waits-for-former-rank.md)
- [A moved process kept answering at its former address](membership/moved-process-kept-connections.md)
- [A changed move made healthy holders withhold their fragments](membership/moving-slots-stopped-serving.md)
- [One dead machine blocked new groups in a cluster of replaced nodes](membership/new-groups-after-replacements.md)
- [A region with an outdated DNS entry counted a former process](membership/outdated-dns-led-to-former-process.md)
- [A node's dial of its own address decided its fence](membership/own-dial-decided-the-fence.md)
- [A rebuilt region gave a cell too little capacity](membership/rebuilt-region-undersized-cell.md)
- [Moving a region failed with cells of unequal size](membership/region-move-starved-small-cell.md)
- [A removal among old copies lost newer videos](membership/removal-among-old-copies.md)
- [A removal ignored a lost region](membership/removal-ignored-lost-region.md)
- [A removal relied on heartbeats instead of records](membership/removal-ignored-records.md)
- [Groups stayed blocked after the removal of lost nodes](membership/removal-left-groups-blocked.md)
- [The planner accepted a removal that could never end](membership/removed-receiver-without-spare-machine.md)
- [A full receiver passed a repair to a node that had never started](membership/repair-passed-to-unstarted-node.md)
- [A repair waited for a receiver that stayed full (partly fixed)](membership/repair-waited-for-full-receiver.md)
- [After a restart of a large cluster, the nodes open very many connections at once](membership/restart-opens-every-connection.md)
- [A drain never ended after its move was reversed](membership/reversed-drain-without-spare-machine.md)
- [Slots did not return to a node whose disk had recovered](membership/slots-did-not-return.md)
- [Rebalancing took over 100 plans](membership/slow-rebalancing.md)
- [Growth and the Dead region runbook did not work as written](membership/small-cluster-growth-formed-no-cell.md)
- [Two repairs to full receivers waited for each other](membership/two-full-receivers-waited-for-each-other.md)
- [An added node that had not started counted as a failed machine](membership/unstarted-node-takes-candidate-slots.md)
- [A new node was committed as a replacement](membership/proposal-from-before-the-registration.md)

## Controllers

- [A clone of a running controller resumed as the same etcd member](controllers/controller-clone-resumes.md)
- [One controller's full or stalled disk blocked membership changes](controllers/controller-could-not-install-map.md)
- [A copied controller shared its vote with its original](controllers/copied-controller-shared-its-vote.md)
- [A controller with a damaged database panicked at every start](controllers/damaged-controller-database.md)
- [A controller that dialed etcd accepted a node's certificate](controllers/etcd-dial-accepted-any-certificate.md)
- [etcd's fatal errors were not logged, and two of its failures were permanent](controllers/etcd-failures-were-silent-or-permanent.md)
- [A moved controller's former process kept its vote](controllers/former-controller-became-leader.md)
- [A replaced controller's former process founded a recovery](controllers/former-controller-founded-recovery.md)
- [A hung leader committed a failed change after a later one](controllers/late-change-overrode-later-one.md)
- [A controller that hung during a recovery later reverted the map](controllers/late-recovery-reverted-map.md)
- [A mark-down started the moves of a drain during a region's outage](controllers/mark-down-started-voluntary-moves.md)
- [A controller panicked when its member was removed during a read](controllers/read-met-closed-database.md)
- [An isolated region with most nodes recovered beside a working quorum](controllers/recovery-beside-a-working-quorum.md)
- [A recovery soon after a power loss ended its founder](controllers/recovery-ended-its-founder.md)
- [A refused change was reported with an unknown outcome](controllers/refused-change-reported-as-unknown.md)
- [`remove-controller` left a minority of the controllers running](controllers/removal-left-a-minority.md)
- [A replaced controller evicted its replacement](controllers/replaced-controller-returned.md)
- [A controller in a restart loop blocked mark-downs and removals](controllers/restarting-controller-blocked-repair.md)
- [With two lost controllers, the runbook that moves the first never returned](controllers/runbook-waited-for-second-lost-controller.md)
- [A former leader with a stalled disk kept claiming to lead](controllers/stalled-leader-claimed-quorum.md)
- [A cell that never started blocked every change](controllers/unstarted-cell-blocked-changes.md)

## Status and the dashboard

- [`explain` called a connected node isolated](status/connected-node-explained-as-isolated.md)
- [A region at its connection limit was `HEALTHY`](status/connection-refusals-were-not-failures.md)
- [`status` had no finding for a controller that stalled in an election](status/controller-stall-in-election.md)
- ["Hottest videos" showed the policy's average](status/current-view-rate.md)
- [The dashboard showed six misleading states](status/dashboard-misleading-states.md)
- [The dashboard named wrong causes](status/dashboard-wrong-causes.md)
- [Wrong statements of the dashboard](status/dashboard-wrong-statements.md)
- [`status` was `HEALTHY` with the disks of two controllers dead](status/dead-controller-disks-were-hidden.md)
- [A reproduction of a false `DEGRADED` killed a node that still had slots (no bug)](status/degraded-during-unfinished-drain.md)
- [A disk that was slow only at writing had no finding](status/disk-slow-at-writing.md)
- [One failed write counted as a dead disk](status/failed-write-counted-as-dead-disk.md)
- [Durable videos counted as at risk](status/false-at-risk.md)
- [`status` blamed a controller's disk after a cut](status/false-controller-stall-after-cut.md)
- [An upload in progress counted as a degraded video](status/false-degraded-beside-delete.md)
- [Fragments of a former slot counted for the new one](status/former-slot-fragments.md)
- [One late answer made a running controller unreachable](status/late-controller-counted-unreachable.md)
- [The end of a move hid a stopped last holder](status/move-forgot-stopped-last-holder.md)
- [A reassigned move hid a stopped node with a last replica](status/move-forgot-stopped-receiver.md)
- [The end of a move hid an unmounted disk with a last replica](status/move-forgot-unmounted-disk.md)
- [A moving slot's duplicates hid missing fragments](status/moving-slot-duplicates.md)
- [A node of the old release said that every member ran the new one](status/old-node-reported-upgrade-complete.md)
- [The status advised replacing a disk that was still opening](status/opening-disk-reported-as-failed.md)
- [A node that paused during a status delayed it by more than 3 s](status/pause-during-status.md)
- [Stopping a listed machine ended uploads or demotions](status/safe-to-stop-ignored-writes.md)
- [The repair queue counted deleted videos](status/stale-repair-queue.md)
- [The status's bound omitted videos of holders under repair](status/status-bound-omitted-videos.md)
- [The status compares records](status/status-by-records.md)
- [One node could not compare the records of a large or busy cluster](status/status-comparison-on-holders.md)
- [A large hot library made the status unknown](status/status-of-large-hot-library.md)
- [The status omitted the controllers' disks](status/status-omitted-controller-disks.md)
- [The status omitted the videos of a stopped last holder](status/status-omitted-videos-of-stopped-holder.md)
- [The status waited twice for a paused node](status/status-waits-twice.md)
- [`status` called every machine safe to stop beside a full one](status/stop-set-beside-full-node.md)
- [Traffic hid a missing replica](status/traffic-hides-missing-replica.md)
- [Fragments of uncommitted stripes hid missing ones](status/uncommitted-fragments.md)
- [A promotion in an isolated region blamed stalled disks](status/unreachable-node-reported-as-stalled.md)
- [A node that could not catch up was reported as slow](status/unready-node-reported-as-slow.md)
- [Safe to stop with a certificate that no peer trusts](status/untrusted-certificate-safe-to-stop.md)

## Export and import

- [An export succeeded although the cluster had lost videos](export/export-missed-lost-videos.md)
- [A wrong clock made an export restore older S3 names](export/export-moment-depended-on-clocks.md)
- [One export of the wrong cluster blocked every import](export/export-of-another-cluster.md)
- [An export removed tombstones](export/export-removed-tombstones.md)
- [A failed export invalidated a complete backup](export/failed-export-invalidated-backup.md)
- [A failed S3 upload made an export fail, although collection was paused](export/failed-upload-failed-an-export.md)
- [An import filled only the first cell](export/import-filled-one-cell.md)
- [An import failed while a node was down](export/import-needed-active-machines.md)
- [An import beside an export succeeded without restorable S3 names](export/import-overlapped-an-export.md)
- [`import` reported an unreadable video as already present](export/import-skips-latent-damage.md)
- [An interrupted export destroyed the S3 names of the earlier one](export/interrupted-export-lost-s3-names.md)
- [An isolated node with an old map ended a listing](export/isolated-node-ended-listing.md)
- [A listing failed when a slot moved](export/listing-failed-at-map-change.md)
- [Open: a refused import can leave its video at risk](export/refused-import-stays-at-risk.md)
- [An export kept a deleted video if `deleted/` was removed meanwhile](export/removed-directory-kept-deleted-video.md)
- [A retried or resumed import skipped its demotion](export/retried-import-stayed-hot.md)
- [One stray file stopped an import](export/stray-file-stopped-import.md)
- [Any 503 passed for the same cluster key](export/unavailable-passed-for-same-key.md)
- [An export without a collection pause was complete, but lacked extents](export/unpaused-export-lacked-extents.md)
- [A repeated export failed on slow disks](export/verification-timed-out-on-slow-disks.md)

## The Go client and the command line

- [Admin commands asked an isolated node instead of the given ones](clients/admin-commands-ignored-endpoints.md)
- [`download` ignored SIGTERM while its output was blocked](clients/blocked-output-ignored-sigterm.md)
- [Commands refused a token with a byte order mark](clients/byte-order-mark-in-target.md)
- [The Go client took a full link for a stall](clients/client-full-link.md)
- [The Go client waited 200 ms for a hung node](clients/client-hedge.md)
- [One hung node blocked a whole Go client](clients/client-http2.md)
- [`Client.List` kept its first admin URLs](clients/client-list-endpoints.md)
- [`upload` and `download` used other files than those named](clients/command-line-paths.md)
- [Four commands' faults with streams and signals](clients/commands-mishandled-their-streams.md)
- [Commands refused or misread ordinary input](clients/commands-misread-ordinary-input.md)
- [A failed pipeline published a truncated video](clients/failed-pipeline-published-a-prefix.md)
- [A full resume file lost the IDs of stored videos](clients/full-resume-file-lost-ids.md)
- [A hangup lost the IDs of uploads in progress](clients/hangup-duplicated-uploads.md)
- [A source whose `Seek` does nothing uploaded a suffix](clients/inert-seek.md)
- [Ctrl-C on a pipeline stored a truncated video](clients/interrupted-pipeline.md)
- [A listing failed while uploads filled the links](clients/listing-failed-on-full-link.md)
- [A listing ignored a load balancer beside a node's URL](clients/listing-ignored-load-balancer.md)
- [The client took a token in a video's URL for a second ID](clients/query-token-counted-as-id.md)
- [`upload --resume` trusted its file](clients/resume-verification.md)
- [`delete` ignored further IDs in one argument](clients/several-ids-in-one-argument.md)
- [A silent download failed only after 11 minutes](clients/silent-download-waited-eleven-minutes.md)
- [`Stat` failed during the conversion to TLS](clients/stat-failed-on-other-scheme.md)
- [`demote` and `promote` stayed with a stopped node](clients/tier-commands-lacked-failover.md)
- [A drain made the client repeat its uploads](clients/upload-check-on-another-node.md)

## nginx and HAProxy

- [A reload that could not bind a listener stopped HAProxy](proxies/failed-reload-stopped-haproxy.md)
- [Two HAProxies with `reload.conf` shared their files](proxies/haproxies-shared-a-socket.md)
- [The manual omitted what the socket of HAProxy's checks needs](proxies/haproxy-check-socket-unreachable.md)
- [HAProxy's health checks of 800 nodes](proxies/haproxy-checks-of-a-large-region.md)
- [A full HAProxy ended every transfer on healthy S3 gateways](proxies/haproxy-ended-transfers-at-its-file-limit.md)
- [HAProxy held reads on a node that hung during a health check](proxies/haproxy-forgot-an-unanswered-check.md)
- [HAProxy held deletes on a hung node](proxies/haproxy-held-deletes-on-hung-node.md)
- [HAProxy held a download on a hung node for 10 minutes](proxies/haproxy-held-download-on-hung-node.md)
- [HAProxy held uploads on a hung node](proxies/haproxy-held-uploads-on-hung-node.md)
- [HAProxy holds a write on a hung S3 gateway for 10 minutes (open)](proxies/haproxy-held-writes-on-hung-gateway.md)
- [Behind HAProxy, the S3 gateway reset a steady slow download](proxies/haproxy-hid-progress-of-slow-download.md)
- [Hot reads through HAProxy wait 500 ms for a hung node](proxies/haproxy-hot-latency.md)
- [Behind HAProxy, a browser accepted a truncated video](proxies/haproxy-http2-hid-truncation.md)
- [Behind HAProxy, a verification outlives its client](proxies/haproxy-keeps-abandoned-verification.md)
- [HAProxy kept an abandoned verification in an isolated region](proxies/haproxy-kept-verification-in-isolated-region.md)
- [HAProxy repeated slow reads in a distant region](proxies/haproxy-repeated-distant-slow-reads.md)
- [HAProxy repeated slow reads between the slow checks of its own region](proxies/haproxy-repeated-reads-between-slow-checks.md)
- [HAProxy repeated slow reads of nodes that answered everything](proxies/haproxy-repeated-slow-reads.md)
- [HAProxy took a time from another thread for a silence of 24 days](proxies/haproxy-took-future-time-for-silence.md)
- [An HAProxy that lacks cores forwards the reads that their clients have abandoned (open)](proxies/haproxy-without-cores-forwards-abandoned-reads.md)
- [nginx's cache after a power loss](proxies/nginx-cache-after-power-loss.md)
- [nginx delayed a range, and never renewed a date](proxies/nginx-cache-fill.md)
- [A stall of 200 ms made nginx late for tens of seconds](proxies/nginx-collapsed-after-a-stall.md)
- [nginx failed beyond 128 viewers per worker](proxies/nginx-connection-limit.md)
- [nginx dropped the declaration of a partial upload](proxies/nginx-dropped-part-declaration.md)
- [nginx served a manifest as its video](proxies/nginx-manifest-as-video.md)
- [nginx no longer repeated a refused read in another region](proxies/nginx-repeated-no-refusal.md)
- [nginx marked errors cacheable, and hid the age of a video](proxies/nginx-response-headers.md)
- [nginx sent bytes at wrong offsets](proxies/nginx-slices.md)
- [nginx truncated a range after a long pause](proxies/nginx-truncated-paused-range.md)
- [nginx sent uploads to a hung node of the other region](proxies/nginx-unchecked-upload-in-other-region.md)
- [The manual of the package and the archive had 38 dead links](proxies/packaged-manual-had-dead-links.md)
- [Half of a video's private URLs reached another node](proxies/private-url-routed-elsewhere.md)
- [The proxies kept using a draining node](proxies/proxies-draining-nodes.md)
- [The proxies left new reads on hung nodes](proxies/proxies-hung-nodes.md)
- [Behind the proxies, an abandoned upload was published](proxies/proxies-published-abandoned-upload.md)
- [Tests of the proxies repeated their scenario until it passed](proxies/proxy-tests-repeated-until-they-passed.md)
- [A reload of HAProxy marked failed nodes as up](proxies/reload-marked-failed-nodes-up.md)
- [A reload of a proxy truncates paused reads](proxies/reload-truncates-paused-reads.md)
- [The runbooks let an isolated region refill nginx's cache after a takedown](proxies/takedown-behind-isolated-nginx.md)
- [The upgrade test had lost three checks](proxies/upgrade-test-lost-checks.md)
- [After its start, HAProxy sends uploads to nodes that it has not checked](proxies/upload-before-first-check.md)

## The S3 gateway

- [A cold object in parts of 2 MiB read 4.5 times slower than in one](s3/cold-parts-were-read-in-sequence.md)
- [Commands of `coralreel-s3` succeeded without their effect](s3/commands-misread-their-input.md)
- [Two rotations of a read key at once lost one](s3/concurrent-rotations-lost-a-read-key.md)
- [A conditional upload in parts replaced the object](s3/conditions-were-dropped.md)
- [Connections ended the gateway, got no answer, or delayed its exit](s3/connections-at-the-limits.md)
- [A copy without conditions got `409` while its source was overwritten](s3/copy-conflicted-with-overwrites.md)
- [A copy ignored a list of ETags](s3/copy-ignored-etag-list.md)
- [A key that `DeleteObjects` denied had no audit line](s3/denied-key-of-a-batch-not-audited.md)
- [The database's password appeared in an error and in a file name](s3/errors-and-file-names-had-passwords.md)
- [A form stored another field as the object](s3/form-stored-another-field.md)
- [On a full link, over half of the downloads of multipart objects were truncated](s3/full-link-truncated-downloads.md)
- [The rotation of the CA stopped every gateway, while `/_health` said 200](s3/gateway-kept-its-old-ca.md)
- [`key grant` failed while another key was being revoked](s3/grant-failed-beside-a-revocation.md)
- [The guide's copy stored each video of 8 MiB or more again](s3/guide-copy-stored-bytes-again.md)
- [The gateways' HAProxy trusted any certificate of the CA, and dropped stale reads](s3/haproxy-lacked-the-fixes-of-its-twin.md)
- [A virtual-hosted write reached another bucket](s3/host-selected-another-bucket.md)
- [One hung node delayed one upload by 33 to 45 s](s3/hung-node-delayed-upload-repeatedly.md)
- [Invalid writes got `200`, and replaced data or lost their options](s3/invalid-writes-succeeded.md)
- [A large form that ended with a bare boundary was refused](s3/large-form-needed-closing-dashes.md)
- [A batch delete took effect and answered `500`](s3/large-response-got-500.md)
- [`Last-Modified` followed `Date`](s3/last-modified-followed-date.md)
- [Whole uploads were refused](s3/length-of-a-body-was-misjudged.md)
- [The manual's upload lost parts, and its migration lost objects](s3/manual-truncated-uploads-and-skipped-keys.md)
- [`?versionId=null` read past a `Deny`, and was refused to a key with every grant](s3/null-version-escaped-policy.md)
- [The gateway reset a reader that paused for 30 s](s3/paused-download-was-reset.md)
- [A playlist with `Cache-Control: public` could be cached for an hour](s3/playlist-cached-for-an-hour.md)
- [`aws:SourceIp` and `aws:SecureTransport` described the proxy](s3/policy-described-the-proxy.md)
- [`?prefix=` changed the authorization of a read, and an empty prefix escaped a `Deny`](s3/policy-keys-in-wrong-requests.md)
- [A `Deny` was accepted and never applied, and valid policies were refused](s3/policy-validation-differed-from-evaluation.md)
- [A read could return a new bucket's data under the policy of a deleted one](s3/read-entered-recreated-bucket.md)
- [A cached redirect led to `410`, and a redirected ETag failed `If-Match`](s3/redirect-outlived-its-target.md)
- [The gateway sent `100 Continue` before it authenticated](s3/refused-upload-was-continued.md)
- [Expiry deleted 1,000 objects after their rule's removal was acknowledged](s3/removed-rule-still-expired.md)
- [A second `Cache-Control` line was dropped, so a private object became public to caches](s3/repeated-header-was-dropped.md)
- [Responses named the wrong part, never ended, or lacked an element](s3/responses-misled-clients.md)
- [A video's URL stopped playing in Chromium after its first revalidation](s3/revalidated-video-was-sandboxed.md)
- [A revocation ended every other key's access to a bucket](s3/revocation-invalidated-large-policy.md)
- [A steady download at 24 kB/s was reset after 32 s](s3/slow-download-was-reset.md)
- [With one machine down, 1,024 slow uploads blocked every S3 write](s3/slow-uploads-starved-journal.md)
- [No command gave the video IDs that the takedown of an object needs](s3/takedown-had-no-video-id.md)
- [A truncated body in signed chunks, and undecoded framing, were stored with `200`](s3/truncated-or-framed-body-was-stored.md)
- [An upgrade silently admitted requests that a stored Deny had refused](s3/upgrade-opened-a-deny.md)
- [A revoked key's upload replaced an object of a bucket that was created again](s3/upload-entered-recreated-bucket.md)
- [No alert fired while every S3 upload failed](s3/write-outage-had-no-alert.md)
- [A malformed lifecycle filter expired the whole bucket](s3/xml-content-was-ignored.md)

## The S3 index

- [Concurrent batch deletes stopped every S3 write, also after a restart](s3-index/batch-delete-blocked-all-writes.md)
- [A checkpoint released the only usable journal](s3-index/checkpoint-released-unverified.md)
- [Collection deleted what a database from `rebuild --until` needed](s3-index/collection-outran-rebuilt-copy.md)
- [An `init` dropped the tables of a concurrent one](s3-index/concurrent-init-dropped-tables.md)
- [An acknowledged object got 404 after a PostgreSQL process had crashed](s3-index/crash-recovery-kept-identity.md)
- [A flipped bit in the database gave wrong bytes](s3-index/damaged-row-was-served.md)
- [S3 deletes failed on a full cluster although the journal's space was freed](s3-index/deleted-journal-counted-against-reserve.md)
- [A writer in another region slows a failover (open)](s3-index/distant-writer-slows-failover.md)
- [A fenced batch revived the changes that `rebuild --until` had discarded](s3-index/fenced-batch-revived-discarded-changes.md)
- [Two copies of an index of release 0.5.0 could both win their first takeover](s3-index/first-takeover-lacks-tiebreakers.md)
- [`fsck` reported another database's changes just after the migration](s3-index/fsck-failed-just-after-migration.md)
- [`fsck` reported a gap in a complete journal](s3-index/fsck-false-gap.md)
- [fsck stalled the writes of a SQLite gateway](s3-index/fsck-held-sqlites-write-lock.md)
- [`fsck` deleted what a concurrent `rebuild --keep-branch` needed](s3-index/fsck-outran-kept-branch.md)
- [One fsck under a fast clock blocked S3 uploads for days](s3-index/fsck-under-a-fast-clock-blocked-uploads.md)
- [A full cluster refused S3 deletes](s3-index/full-cluster-refused-deletes.md)
- [A full cluster never collected the garbage that filled it](s3-index/full-cluster-stopped-collection.md)
- [A full database disk made the writer upload journal videos without limit](s3-index/full-database-leaked-journal-videos.md)
- [A gateway switched back to the former primary](s3-index/gateway-returned-to-former-primary.md)
- [Gateways never left a former primary whose commits hung](s3-index/gateways-stayed-on-former-primary.md)
- [Gateways passed `/_health` while no commit ended](s3-index/healthy-while-claims-were-lost.md)
- [Small S3 objects took all of the space for demotion](s3-index/journal-took-space-for-demotion.md)
- [Maintenance followed the pool to a former primary](s3-index/maintenance-on-former-primary.md)
- [`fsck` failed on adjacent objects with many parts, and their deletion took minutes](s3-index/pages-of-large-objects.md)
- [A rebuild ended a pause of collection, and forgot pending collections](s3-index/rebuild-forgot-collection-state.md)
- [After a rebuild in a cluster that refused writes, an acknowledged key stayed unreadable](s3-index/rebuild-hid-acknowledged-key.md)
- [A failover, a second rebuild or a lost page left a rebuild's tables incomplete](s3-index/rebuild-in-many-transactions.md)
- [A rebuild instead of the migration replayed discarded changes](s3-index/rebuild-of-schema-1-undid-until.md)
- [A rebuild relied on journal videos whose uploads had failed](s3-index/rebuild-trusted-failed-uploads.md)
- [A rebuilt database lacked acknowledged writes, and was accepted](s3-index/rebuilt-database-not-fenced.md)
- [`rebuild` and `replace-markers` refused an index that was intact](s3-index/recovery-refused-intact-index.md)
- [A refused checkpoint kept its pages, and was repeated every 10 minutes](s3-index/refused-checkpoint-kept-pages.md)
- [Replay silently chose the wrong branch](s3-index/replay-took-highest-epoch.md)
- [A suspended SQLite gateway served old rows after a takeover](s3-index/resumed-sqlite-gateway-read-stale.md)
- [A second import omitted the writes that were made during the first export](s3-index/second-import-dropped-later-writes.md)
- [Ordinary settings of PostgreSQL made writes fail](s3-index/server-settings-blocked-writes.md)
- [A slow `init` deleted the `names.key` of another one](s3-index/slow-init-deleted-names-key.md)
- [SQLite's write-ahead log grew while listings overlapped](s3-index/sqlite-log-grew.md)
- [A `stale` bucket did not use a slow or lagging standby](s3-index/stale-bucket-avoided-its-standby.md)
- [A gateway waited 5 s before it left an outdated primary](s3-index/stale-mark-delayed-failover.md)
- [A standby site's gateway deleted the journal that its next import needed](s3-index/standby-checkpoint-blocked-import.md)
- [A writer that stopped on a signal dropped the other gateways' writes](s3-index/stopping-writer-dropped-requests.md)
- [A copy within one PostgreSQL server did not take over](s3-index/template-copy-skipped-takeover.md)
- [Two copies of the database both acknowledged writes](s3-index/two-takeovers-succeeded.md)
- [The rebuild of a complete export failed after a change of the writer](s3-index/until-dropped-a-parent.md)
- [`rebuild --until` restored names without bytes, and failed for videos that it did not need](s3-index/until-restored-names-without-bytes.md)
- [An index that had been rebuilt with `--until` failed `fsck` after the upgrade](s3-index/upgrade-after-until-refused.md)

## Configuration and deployment

- [`init --add` gave an HTTPS cluster a plain HTTP node](deployment/added-node-scheme.md)
- [`read_admin_token` exported a comment](deployment/admin-token-was-a-comment.md)
- [`--check` accepted configurations that could not start](deployment/check-accepted-unstartable-configurations.md)
- [A closed log pipe killed a node](deployment/closed-log-killed-node.md)
- [Concurrent `secrets` commands lost a revocation](deployment/concurrent-secrets-lost-revocation.md)
- [etcd used credentials that the controller had not accepted](deployment/etcd-read-unvalidated-credentials.md)
- [A failed reload applied the new tokens](deployment/failed-reload-applied-tokens.md)
- [A token stayed valid after an interrupted `secrets revoke-token`](deployment/interrupted-rotation-kept-token.md)
- [The Debian package failed to install if its group existed](deployment/package-with-existing-group.md)
- [A format permit formatted disks that had failed to mount](deployment/permit-formatted-unmounted-disks.md)
- [Rotation skipped a process directory that is a symbolic link](deployment/rotation-skipped-symbolic-links.md)
- [A token's name was ignored, and a rotation dropped its holder](deployment/token-name-was-ignored.md)
- [A tokens file with bare CR line endings became one token](deployment/tokens-with-carriage-returns.md)

## Upgrades and rollbacks

- [A death late in an upgrade left the status unknown](upgrades/death-during-upgrade-left-status-unknown.md)
- [A removal through an older node skipped the check](upgrades/removal-through-older-node.md)
- [A removal trusted replaced nodes of an older release](upgrades/removal-trusted-replaced-older-nodes.md)
- [A rollback to 0.2.0 with a failed disk counts as a lost machine](upgrades/rollback-with-failed-disk.md)
- [A node that was rolled back got no replay of deletions](upgrades/rolled-back-node-got-no-replay.md)
- [A listing omitted videos after an upgrade without their last holder](upgrades/stopped-upgrade-blocks-listing.md)
- [A node that was upgraded during a move counted as complete](upgrades/upgrade-during-move.md)
- [A node that was upgraded during its repair counted as complete](upgrades/upgrade-during-repair.md)

## Tests and tools

- [The test of repair's order raced with the start of its holders](tests/backfill-test-raced-with-start.md)
- [`bench prepare` ended at the first `504`](tests/bench-prepare-ended-at-504.md)
- [The footprint test failed for a block of ext4's extent tree](tests/footprint-test-counted-extent-block.md)
- [A node's first purge fell into a simulated scenario](tests/initial-purge-in-scenario.md)
- [The test of an interrupted upload waited for uploads that its own pipe blocked](tests/interrupt-test-waited-for-blocked-uploads.md)
- [Three latency limits were below the simulation's worst case](tests/latency-limits-below-simulated-jitter.md)
- [The memory test outlasted the timeout of its own uploads](tests/memory-test-outlasted-upload-timeout.md)
- [Two tests assumed that a background task would not run](tests/recovery-test-met-a-mark-down.md)
- [Three checks of demotion had been loosened](tests/restored-demotion-tests.md)
- [Three loosened tests are restored, and one is not](tests/restored-memory-coalescing-and-certificate-tests.md)
- [The simulation's test process grew without bound](tests/simulation-heap-grew-without-bound.md)
- [The simulation judged a status by an older map](tests/status-oracle-used-older-map.md)
- [The traffic test failed for one hedged shard](tests/traffic-test-counted-hedges.md)
- [The load generator's failover test failed by chance](tests/uncounted-failover.md)
