package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// runScan replaces the backlog after each summary round. It runs beside the backfill, so that a new
// loss is ranked and counted while an earlier one is being repaired.
func (repairer *Repairer) runScan(ctx context.Context) {
	var moveStarts map[placement.MoveEnd]time.Time
	for repairer.scanTrigger.Wait(ctx, time.Hour) {
		if round := repairer.latestRound.Load(); round != nil {
			moveStarts = repairer.scanGroups(ctx, round, moveStarts)
			repairer.estimateRemainingTime() // The estimate needs samples from before it is first read.
			repairer.backfillTrigger.Fire()
		}
	}
}

// scanGroups takes and returns the time at which this node first saw each move to it.
func (repairer *Repairer) scanGroups(ctx context.Context, round *summaryRound, previousStarts map[placement.MoveEnd]time.Time,
) (moveStarts map[placement.MoveEnd]time.Time) {
	moveStarts = map[placement.MoveEnd]time.Time{}
	view := round.view
	var scans []*groupScan
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentGroups)
	for _, group := range round.groups {
		repairer.Local.ScanFragmentIndexes(group)
		if slot, isHolder := view.FindSlot(group, view.Self); isHolder && repairer.Local.Groups.IsReady(group) {
			scan := &groupScan{repairer: repairer, round: round, group: group, slot: slot}
			scans = append(scans, scan)
			workers.Go(func() error { scan.err = scan.run(ctx); return nil })
		}
	}
	_ = workers.Wait() // Each outcome is in its scan.
	var buckets []*bucket
	var moveEnds, abandonedEnds []placement.MoveEnd
	for _, scan := range scans {
		buckets = append(buckets, scan.buckets...)
		abandonedEnds = append(abandonedEnds, scan.listAbandonedMoves()...)
		if group := view.Groups[scan.group]; group.Slots[scan.slot].Previous != clustermap.NoNode {
			end := placement.MoveEnd{Group: scan.group, Slot: scan.slot, Version: group.Version}
			moveStarts[end] = cmp.Or(previousStarts[end], round.takenAt)
			if scan.err == nil && !scan.mayLackRecentUpload(moveStarts[end]) && !scan.mayPreviousHolderHaveLastReplica() {
				moveEnds = append(moveEnds, end)
			}
		}
	}
	if repairer.Local.Groups.HasUnsavedState() {
		moveEnds, abandonedEnds = nil, nil
	}
	repairer.reportEnds(&repairer.abandonedEnds, abandonedEnds)
	assessBuckets(ctx, view, buckets)
	repairer.backlog.replace(buckets, moveEnds, time.Now())
	return moveStarts
}

// assessBuckets sets each bucket's redundancy. A round asks few of a group's holders, so the groups
// that are known to lack records need the summaries of all.
func assessBuckets(ctx context.Context, view peer.View, buckets []*bucket) {
	summariesByGroup, groupsByNode := map[uint32]map[int]wire.Summary{}, map[clustermap.NodeIndex][]uint32{}
	for _, found := range buckets {
		if found.missingCount > 0 && summariesByGroup[found.group] == nil {
			summariesByGroup[found.group] = map[int]wire.Summary{}
			for slot := range view.GetResponsiveSlots(found.group, view.GetAllSlots(found.group)).All() {
				node := view.GetNode(found.group, slot)
				groupsByNode[node] = append(groupsByNode[node], found.group)
			}
		}
	}
	for node, summaries := range peer.FetchSummaries(ctx, view, groupsByNode, time.Now(), peer.Options{Timeout: callTimeout}) {
		for index, group := range groupsByNode[node] {
			slot, _ := view.FindSlot(group, node)
			summariesByGroup[group][slot] = summaries[index]
		}
	}
	for index, found := range buckets {
		if index > 0 && found.group == buckets[index-1].group && found.kind == buckets[index-1].kind {
			found.redundancy = buckets[index-1].redundancy
			continue
		}
		ownSlot, _ := view.FindSlot(found.group, view.Self)
		found.redundancy = assessRedundancy(view.Map, found.group, found.kind, ownSlot, summariesByGroup[found.group])
	}
}

// groupScan finds the buckets of one group in which the holder of slot may lack records.
type groupScan struct {
	repairer *Repairer
	round    *summaryRound
	group    uint32
	slot     int

	buckets []*bucket
	err     error // Unless it is nil, buckets may be incomplete.
}

// run first pulls the commit markers, which decide whether a video needs replicas or fragments. A
// failed comparison does not stop the others.
func (scan *groupScan) run(ctx context.Context) (err error) {
	view, local := scan.round.view, scan.repairer.Local
	if view.GetCandidateSlots(scan.group).Has(scan.slot) {
		err = scan.pullCommitMarkers(ctx)
	}
	if view.GetPrimarySlots(scan.group).Has(scan.slot) {
		hot := local.SummarizeGroup(scan.group, scan.round.takenAt).Hot
		err = errors.Join(err, scan.findBuckets(ctx, blobstore.KindReplica, hot, local.DigestBuckets(scan.group, wire.InventoryHot)))
	}
	switch answers := scan.round.answers[scan.group]; {
	case len(answers) == 0:
		return wire.ErrFailed
	case isHandoffExpected(view, view.Groups[scan.group].Slots[scan.slot].Previous, answers):
		return wire.ErrNotReady
	}
	fragments, digestErr := local.DigestSlotFragments(scan.group, scan.slot)
	if digestErr != nil {
		clear(fragments) // Every bucket is then compared by its records.
	}
	return errors.Join(err, scan.findBuckets(ctx, blobstore.KindFragment, wire.SumDigests(fragments), fragments))
}

// mayLackRecentUpload reports whether an upload that was acknowledged before the move may be missing here. The
// comparison leaves out the uploads of the last localstore.InFlightWindow, so it does not end such a move.
func (scan *groupScan) mayLackRecentUpload(moveStartedAt time.Time) bool {
	round := scan.round
	isNewMove := round.takenAt.Sub(moveStartedAt) < localstore.InFlightWindow
	ownCount := scan.repairer.Local.SummarizeGroup(scan.group, round.takenAt).HotCount
	return round.view.GetPrimarySlots(scan.group).Has(scan.slot) && slices.ContainsFunc(round.answers[scan.group], func(answer answer) bool {
		return answer.summary.HotCount > answer.summary.Hot.Count && (isNewMove || ownCount < answer.summary.HotCount)
	})
}

// mayPreviousHolderHaveLastReplica reports whether a video may exist only on the slot's previous holder, which is silent or lacks
// a volume if this node may end the move. After that end, no listing, status or removal would take that node into account.
func (scan *groupScan) mayPreviousHolderHaveLastReplica() bool {
	view, summaries := scan.round.view, scan.repairer.indexSummaries(scan.round.answers[scan.group])
	previous := view.Groups[scan.group].Slots[scan.slot].Previous
	return view.GetCandidateSlots(scan.group).Has(scan.slot) && view.Nodes[previous].State != clustermap.StateRemoved &&
		!HasVideoQuorum(view.Map, scan.group, summaries)
}

// listAbandonedMoves returns the moves of candidate slots that end without a repair, so that placement can choose another receiver:
// the previous holder is lost, and the new one is down too, or is draining. A previous holder that is down
// stays listed until the other nodes form a video quorum.
func (scan *groupScan) listAbandonedMoves() (ends []placement.MoveEnd) {
	view := scan.round.view
	if !view.GetCandidateSlots(scan.group).Has(scan.slot) {
		return nil
	}
	group := view.Groups[scan.group]
	for slot := range view.GetCandidateSlots(scan.group).All() {
		holders := group.Slots[slot]
		receiverState := view.Nodes[holders.Node].State
		isAbandoned := receiverState == clustermap.StateDown || receiverState == clustermap.StateDraining
		if !isAbandoned || holders.Previous == clustermap.NoNode || view.Nodes[holders.Previous].State.IsServing() {
			continue
		}
		summaries := scan.repairer.indexSummaries(scan.round.answers[scan.group])
		delete(summaries, holders.Previous)
		if view.Nodes[holders.Previous].State == clustermap.StateRemoved || HasVideoQuorum(view.Map, scan.group, summaries) {
			ends = append(ends, placement.MoveEnd{Group: scan.group, Slot: slot, Version: group.Version})
		}
	}
	return ends
}

func (scan *groupScan) pullCommitMarkers(ctx context.Context) (err error) {
	repairer := scan.repairer
	markers := comparison{
		group: scan.group, inventory: wire.InventoryCommitMarkers, own: wire.InventoryCommitMarkers,
		isMissing: func(entry blobstore.Entry) bool { return !entry.IsCommitted },
	}
	for _, nodes := range groupByDigest(scan.round.answers[scan.group], wire.InventoryCommitMarkers, repairer.Local.GetDigest(scan.group, blobstore.KindCommitMarker)) {
		err = errors.Join(err, callAny(scan.round.view, nodes, func(node clustermap.NodeIndex) error {
			markers.node = node
			_, err := repairer.compareInventories(ctx, scan.round.view, markers, func(ids []videoid.ID) error { return errors.Join(repairer.Local.PutCommitMarkers(ids)...) })
			return err
		}))
	}
	return err
}

// findBuckets compares bucket digests with each version of the peers' inventory, and lists no IDs.
func (scan *groupScan) findBuckets(ctx context.Context, kind blobstore.Kind, ownDigest wire.Digest, ownDigests []wire.Digest) (err error) {
	repairer, order := scan.repairer, rand.Uint64()
	records := newRecordComparison(scan.group, kind, scan.slot)
	nodeLists := groupByDigest(scan.round.answers[scan.group], records.inventory, ownDigest)
	if len(nodeLists) == 0 {
		return nil
	}
	storedDigests := repairer.Local.DigestBuckets(scan.group, records.own) // Unlike ownDigests, with other slots' fragments.
	var buckets [videoid.BucketCount]*bucket
	for _, nodes := range nodeLists {
		var digests []wire.Digest
		err = errors.Join(err, callAny(scan.round.view, nodes, func(node clustermap.NodeIndex) (err error) {
			records.node = node
			digests, err = fetchBucketDigests(ctx, scan.round.view, records)
			return err
		}))
		version := &source{group: scan.group, kind: kind, nodes: nodes, digests: digests}
		for index, digest := range digests {
			if !needsComparison(ownDigests[index], digest) {
				continue
			}
			if buckets[index] == nil {
				key := bucketKey{group: scan.group, kind: kind, index: index}
				buckets[index] = &bucket{bucketKey: key, order: order, ownCount: int(storedDigests[index].Count)}
				scan.buckets = append(scan.buckets, buckets[index])
			}
			found := buckets[index]
			found.sources, found.listedCount = append(found.sources, version), found.listedCount+int(digest.Count)
			found.missingCount = max(found.missingCount, int(digest.Count)-int(ownDigests[index].Count))
		}
	}
	return err
}

// groupByDigest returns the nodes of each distinct digest of an inventory, of commit markers or of hot
// replicas, that is neither empty nor equal to ownDigest. It keeps the order of answers.
func groupByDigest(answers []answer, inventory wire.Inventory, ownDigest wire.Digest) (nodeLists [][]clustermap.NodeIndex) {
	var digests []wire.Digest
	for _, answer := range answers {
		digest := answer.summary.CommitMarkers
		if inventory == wire.InventoryHot {
			digest = answer.summary.Hot
		}
		if index := slices.Index(digests, digest); index >= 0 {
			nodeLists[index] = append(nodeLists[index], answer.node)
		} else if needsComparison(ownDigest, digest) {
			digests, nodeLists = append(digests, digest), append(nodeLists, []clustermap.NodeIndex{answer.node})
		}
	}
	return nodeLists
}

// isHandoffExpected reports whether a live previous holder of the slot has fragments to hand over,
// which is far cheaper than rebuilding them. Waiting for the end of the move instead could deadlock:
// that holder keeps its replicas, and so the move open, until the stripe is durable.
func isHandoffExpected(view peer.View, previous clustermap.NodeIndex, answers []answer) bool {
	if previous == clustermap.NoNode || !view.IsResponsive(previous) || view.Nodes[previous].State == clustermap.StateDown {
		return false
	}
	return !slices.ContainsFunc(answers, func(answer answer) bool { return answer.node == previous && answer.summary.Fragments.Count == 0 })
}
