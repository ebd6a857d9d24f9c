package demotion

import (
	"context"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// releaseReplicas verifies the stripes, and hands that evidence to the holders, which decide for themselves.
func (coordinator *coordinator) releaseReplicas(ctx context.Context, ownLease uint64, videos []*demotion) {
	view, ids := coordinator.view, listIDs(videos)
	censuses := coordinator.verifyStripes(ctx, ids)
	batch := peer.Batch[wire.ReleaseRequest, wire.StatusList, wire.Status]{
		Method: wire.Release, IDs: ids, GetResults: peer.GetStatuses,
		IsSufficient: hasOnePendingAtMost,
		GetSlots: func(index int) clustermap.SlotSet {
			if coordinator.isForced {
				return videos[index].marks
			}
			return videos[index].replicas &^ videos[index].kept
		},
		BuildRequest: func(node clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.ReleaseRequest {
			request := &wire.ReleaseRequest{Lease: coordinator.leases[node], ResetsHeat: coordinator.isForced, Evidence: make([]wire.Evidence, len(targets))}
			for position, target := range targets {
				request.Evidence[position] = wire.Evidence{ID: ids[position], Slots: censuses[target.Index].Fragments}
			}
			return request
		},
	}
	remaining, dropped := make([]clustermap.SlotSet, len(videos)), make([]clustermap.SlotSet, len(videos))
	for index, video := range videos {
		remaining[index], video.failures = video.replicas, nil
	}
	for target, status := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if status == wire.StatusOK {
			dropped[target.Index] = dropped[target.Index].With(target.Slot)
		}
		if status == wire.StatusOK || status == wire.StatusMissing {
			remaining[target.Index] = remaining[target.Index].Without(target.Slot)
		} else {
			coordinator.recordStatus(videos[target.Index], target.Slot, status)
		}
	}
	var surplus []wire.Evidence
	for index, video := range videos {
		// Of racing coordinators, the one that dropped the replica in the lowest slot counts the demotion.
		released := video.replicas &^ remaining[index]
		if lowestReplica := released & -released; dropped[index]&lowestReplica != 0 &&
			hasRegionalPair(view, video.replicas, video.marks) && !hasRegionalPair(view, remaining[index], video.marks) {
			coordinator.demotionCount.Inc()
		}
		if !view.IsStripeDurable(video.id.GetGroup(), censuses[index].Fragments) {
			video.failures = censuses[index].Failures
			for slot := range (censuses[index].Answered &^ censuses[index].Fragments).All() {
				coordinator.recordStatus(video, slot, wire.StatusMissing)
			}
			coordinator.failVideo(video, view.GetAllSlots(), wire.ErrStripeNotDurable)
		} else if len(video.failures) > 0 {
			coordinator.failVideo(video, 0, ErrReplicasRemain)
		}
		if coordinator.Local.HasReplica(video.id) && !view.IsActingPrimary(video.id.GetGroup()) {
			surplus = append(surplus, wire.Evidence{ID: video.id, Slots: censuses[index].Fragments})
		}
	}
	// A replica that does not belong on this node goes whatever its region's demand.
	if len(surplus) > 0 {
		coordinator.releaseOwnReplicas(ownLease, surplus, view.Epoch)
	}
}

// verifyStripes has the fragment holders read their fragments back.
func (coordinator *coordinator) verifyStripes(ctx context.Context, ids []videoid.ID) []peer.Census {
	view := coordinator.view
	getSlots := func(index int) clustermap.SlotSet {
		return view.GetResponsiveSlots(ids[index].GetGroup(), view.GetAllSlots())
	}
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return view.IsStripeDurable(ids[index].GetGroup(), acknowledged)
	}
	return peer.SurveyUntilSufficient(ctx, view, ids, getSlots, isSufficient, true, replicate.GetBulkOptions())
}

// releaseOwnReplicas is localstore.Store.Release, and records why this node kept a replica.
func (demoter *Demoter) releaseOwnReplicas(lease uint64, evidence []wire.Evidence, epoch clustermap.Epoch) []error {
	errs := demoter.Local.Release(lease, evidence, epoch)
	for index, err := range errs {
		if err != nil && !errors.Is(err, wire.ErrMissing) && !errors.Is(err, videoid.ErrDeleted) {
			demoter.Failures.RecordFailure(failurelog.Release, fmt.Errorf("release video=%s: %w", evidence[index].ID.GetLabel(), err))
		}
	}
	return errs
}

// hasRegionalPair reports whether a region has two replicas, or one and a candidate that did not answer.
// Any other replica is left over from a demotion that its holder missed, and that was counted then.
func hasRegionalPair(view peer.View, replicas, answered clustermap.SlotSet) bool {
	for region := range clustermap.RegionCount {
		candidates := view.GetRegionCandidates(region)
		if regional := replicas & candidates; regional != 0 && (regional|candidates&^answered).Count() >= clustermap.PrimaryCount {
			return true
		}
	}
	return false
}

func (demoter *Demoter) handleRelease(_ context.Context, origin peer.Origin, request *wire.ReleaseRequest) (*wire.StatusList, error) {
	if request.ResetsHeat {
		for _, evidence := range request.Evidence {
			demoter.Heat.ResetHeat(evidence.ID)
			demoter.DropRebuilt(evidence.ID)
		}
	}
	errs := demoter.releaseOwnReplicas(request.Lease, request.Evidence, origin.Epoch)
	response := &wire.StatusList{Statuses: make([]wire.Status, len(errs))}
	for index, err := range errs {
		response.Statuses[index] = wire.GetStatus(err)
	}
	return response, nil
}
