package promotion

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	pinSyncInterval = 5 * time.Second
	shareTimeout    = 10 * time.Second
)

// RequestSync starts the next comparison of pins at once.
func (promoter *Promoter) RequestSync() { promoter.syncTrigger.Fire() }

// syncPins gives this region's candidates the pin records that they lack, and restores this node's pinned replicas. A node
// without records sends nothing. The next round repeats whatever fails.
func (promoter *Promoter) syncPins() {
	view, recordsByGroup := promoter.Network.GetView(), promoter.Heat.ListPins()
	confirmationCounts, isUnversioned := promoter.pushPins(view, recordsByGroup)
	replicaGroups := promoter.Local.ListReplicaGroups()
	for group, records := range recordsByGroup {
		if view.HoldsSlotIn(group, view.GetPrimarySlots()) {
			promoter.restorePinnedReplicas(group, records)
		}
		promoter.removeObsoleteRecords(view, group, records, isUnversioned)
		// Only a node that is no candidate gets this many. While it has replicas, HandOffReplicas needs its pins.
		if _, hasReplicas := slices.BinarySearch(replicaGroups, group); confirmationCounts[group] == clustermap.CandidateCount && !hasReplicas {
			promoter.Heat.RemovePins(records)
		}
	}
	if err := promoter.Heat.SavePins(promoter.ctx); promoter.ctx.Err() == nil {
		promoter.Failures.RecordFailure(failurelog.Promotion, err)
	}
}

// pushPins returns, for each group, the number of other candidates that have its records. isUnversioned has
// the candidates that run a release up to 0.3.0.
func (promoter *Promoter) pushPins(
	view peer.View, recordsByGroup map[uint32][]policy.PinRecord,
) (confirmationCounts map[uint32]int, isUnversioned map[clustermap.NodeIndex]bool) {
	comparisons := map[clustermap.NodeIndex]*wire.DemandRequest{}
	for group, records := range recordsByGroup {
		if !view.HasGroup(group) {
			continue
		}
		digest := computePinDigest(group, records)
		for slot := range view.GetResponsiveSlots(group, view.GetRegionCandidates(view.Region)).All() {
			if node := view.GetNode(group, slot); node != view.Self {
				if comparisons[node] == nil {
					comparisons[node] = &wire.DemandRequest{}
				}
				comparisons[node].Digests = append(comparisons[node].Digests, digest)
			}
		}
	}
	confirmationCounts, pushes := map[uint32]int{}, map[clustermap.NodeIndex]*wire.DemandRequest{}
	confirmNode := func(node clustermap.NodeIndex) {
		for _, digest := range comparisons[node].Digests {
			confirmationCounts[digest.Group]++
		}
	}
	responses, isUnversioned := promoter.shareDemand(view, comparisons)
	for node, response := range responses {
		var records []policy.PinRecord
		for _, group := range response.DifferingGroups {
			records = append(records, recordsByGroup[group]...)
		}
		if len(records) == 0 {
			confirmNode(node)
		} else {
			pushes[node] = &wire.DemandRequest{Pins: policy.EncodePinRecords(records)}
		}
	}
	responses, _ = promoter.shareDemand(view, pushes)
	for node := range responses {
		confirmNode(node)
	}
	return confirmationCounts, isUnversioned
}

// shareDemand returns the responses of the calls that succeeded, and the nodes that lack the method.
func (promoter *Promoter) shareDemand(
	view peer.View, requests map[clustermap.NodeIndex]*wire.DemandRequest,
) (responses map[clustermap.NodeIndex]*wire.DemandResponse, isUnversioned map[clustermap.NodeIndex]bool) {
	responses, isUnversioned = map[clustermap.NodeIndex]*wire.DemandResponse{}, map[clustermap.NodeIndex]bool{}
	for reply := range peer.Broadcast(promoter.ctx, view, wire.ShareDemand, requests, peer.Options{Class: rpc.ClassBulk, Timeout: shareTimeout}) {
		if reply.Err == nil {
			responses[reply.Node] = reply.Response
		} else if peer.IsUnknownMethod(reply.Err) {
			isUnversioned[reply.Node] = true
		}
	}
	return responses, isUnversioned
}

func computePinDigest(group uint32, records []policy.PinRecord) wire.PinDigest {
	digest := videoid.ComputeDigest(policy.EncodePinRecords(records))
	return wire.PinDigest{Group: group, Sum: binary.BigEndian.Uint64(digest[:])}
}

func (promoter *Promoter) handleShareDemand(ctx context.Context, _ peer.Origin, request *wire.DemandRequest) (*wire.DemandResponse, error) {
	err := promoter.Heat.MergeDemand(request)
	if err == nil && len(request.Pins) > 0 {
		err = promoter.Heat.SavePins(ctx)
	}
	if err != nil {
		return nil, err
	}
	response, recordsByGroup := &wire.DemandResponse{}, promoter.Heat.ListPins()
	for _, digest := range request.Digests {
		if digest != computePinDigest(digest.Group, recordsByGroup[digest.Group]) {
			response.DifferingGroups = append(response.DifferingGroups, digest.Group)
		}
	}
	return response, nil
}

// restorePinnedReplicas queues the promotion of each pinned, committed video of which this node has no replica. Repair
// restores the replicas of the other videos, and the commit markers.
func (promoter *Promoter) restorePinnedReplicas(group uint32, records []policy.PinRecord) {
	hasReplica, missingBuckets := map[uint64]bool{}, map[int]struct{}{}
	promoter.Local.VisitReplicas(group, func(replica localstore.Replica) { hasReplica[replica.ID.GetHash()] = true })
	for _, record := range records {
		if record.IsActive(time.Now()) && !hasReplica[record.Key] {
			missingBuckets[int(record.Bucket)%videoid.BucketCount] = struct{}{}
		}
	}
	for bucket := range missingBuckets {
		entries, err := promoter.Local.Blobs.ListBucket(group, bucket)
		if err != nil {
			promoter.Failures.RecordFailure(failurelog.Promotion, fmt.Errorf("find pinned videos: group=%d bucket=%d: %w", group, bucket, err))
			return
		}
		for _, entry := range entries {
			switch {
			case entry.HasReplica || !promoter.Heat.IsPinned(entry.ID):
			case entry.IsDeleted:
				promoter.Heat.ResetHeat(entry.ID, 0)
			case entry.IsCommitted:
				promoter.promotions.add(promoter.ctx, entry.ID, func() { promoter.restorePinnedReplica(entry.ID) })
			}
		}
	}
}

func (promoter *Promoter) restorePinnedReplica(id videoid.ID) {
	if promoter.Heat.IsPinned(id) { // A demotion may have overtaken the queue.
		promoter.restoreReplicas(promoter.ctx, []videoid.ID{id})
	}
}
