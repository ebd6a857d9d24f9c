package demotion

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// releaseReplicas verifies the stripes, and sends each video's verified fragment set to its replicas' holders,
// which check it themselves.
func (coordinator *coordinator) releaseReplicas(ctx context.Context, videos []*demotion) {
	ownLease := coordinator.Local.IssueLease()
	locationsByVideo := coordinator.verifyStripes(ctx, listIDs(videos))
	if !coordinator.Local.IsLeaseFresh(ownLease) {
		videos, locationsByVideo, ownLease = coordinator.renewEvidence(ctx, videos, locationsByVideo)
	}
	view, ids := coordinator.view, listIDs(videos)
	batch := peer.Batch[wire.ReleaseRequest, wire.StatusList, wire.Status]{
		Method: wire.Release, IDs: ids, GetResults: peer.GetStatuses,
		IsSufficient: func(index int, acknowledged, pending clustermap.SlotSet) bool {
			return hasOnePendingAtMost(index, acknowledged, pending) && !coordinator.needsPendingAnswer(videos[index], pending)
		},
		GetSlots: func(index int) clustermap.SlotSet {
			if coordinator.isForced {
				return videos[index].markers
			}
			return videos[index].replicas &^ videos[index].neededSlots
		},
		BuildRequest: func(node clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.ReleaseRequest {
			request := &wire.ReleaseRequest{Lease: coordinator.leases[node], Verified: make([]wire.VerifiedFragments, 0, len(targets))}
			for position, target := range targets {
				videos[target.Index].appendRelease(request, wire.VerifiedFragments{
					ID: ids[position], Slots: locationsByVideo[target.Index].Fragments, IsLastRelease: videos[target.Index].neededSlots == 0,
					CountsDemotion: selectCountingSlot(view, videos[target.Index]).Has(target.Slot),
				})
			}
			return request
		},
	}
	if coordinator.isForced { // A holder that reports its stalled disk needs no further attempt.
		batch.ExtraGracePeriod = diskmonitor.StallTimeout
	}
	for _, video := range videos {
		video.failures = nil
	}
	for target, status := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if status != wire.StatusOK && status != wire.StatusMissing {
			coordinator.recordStatus(videos[target.Index], target.Slot, status)
		} else {
			videos[target.Index].released = videos[target.Index].released.With(target.Slot)
		}
	}
	coordinator.releaseOnPreviousHolders(ctx, videos, locationsByVideo)
	var misplaced []wire.VerifiedFragments
	for index, video := range videos {
		if !view.IsStripeDurable(video.id.GetGroup(), locationsByVideo[index].Fragments) {
			video.failures = locationsByVideo[index].Failures
			for slot := range (locationsByVideo[index].Answered &^ locationsByVideo[index].Fragments).All() {
				coordinator.recordStatus(video, slot, wire.StatusMissing)
			}
			coordinator.failVideo(video, view.GetAllSlots(video.id.GetGroup()), wire.ErrStripeNotDurable)
		} else if len(video.failures) > 0 && video.err == nil {
			coordinator.failVideo(video, 0, ErrReplicasRemain)
		}
		// A holder whose answer is lost may have dropped its replica too.
		video.hasReleased = video.hasReleased || view.IsStripeDurable(video.id.GetGroup(), locationsByVideo[index].Fragments)
		if (video.isHandedOff || coordinator.isForced) && coordinator.Local.HasReplica(video.id) && !view.IsActingPrimary(video.id.GetGroup()) {
			misplaced = append(misplaced, wire.VerifiedFragments{ID: video.id, Slots: locationsByVideo[index].Fragments})
		}
	}
	// This node is not an acting primary of the misplaced videos, so it releases their replicas regardless of
	// heat.
	if len(misplaced) > 0 {
		coordinator.releaseOwnReplicas(ownLease, misplaced, view.Epoch)
	}
}

// appendRelease adds the video's verified fragments to request, with the version of the demotion that ends its pins.
func (video *demotion) appendRelease(request *wire.ReleaseRequest, verified wire.VerifiedFragments) {
	if video.awaitRecord != nil { // For all videos of a batch, or none.
		request.ResetsHeat = true
		verified.PinVersion = video.awaitRecord().Record.GetHighestVersion()
	}
	request.Verified = append(request.Verified, verified)
}

// verifyStripes has the fragment holders read their fragments back. The first pass counts answers, so it may skip a
// slow holder for one that lacks its fragment. The second waits for the skipped holders of such a stripe, and for the
// unresponsive ones, which the first did not ask.
func (coordinator *coordinator) verifyStripes(ctx context.Context, ids []videoid.ID) []peer.RecordLocations {
	view, verified := coordinator.view, make([]clustermap.SlotSet, len(ids))
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return view.IsStripeDurable(ids[index].GetGroup(), verified[index]|acknowledged)
	}
	asked := make([]clustermap.SlotSet, len(ids))
	getHolders := func(index int) clustermap.SlotSet {
		group := ids[index].GetGroup()
		asked[index] = view.GetResponsiveSlots(group, view.GetAllSlots(group))
		return asked[index]
	}
	locationsByVideo := peer.InspectRecordsUntilSufficient(ctx, view, ids, getHolders, isSufficient, true, replicate.GetBulkOptions())
	skipped := make([]clustermap.SlotSet, len(ids))
	for index, locations := range locationsByVideo {
		if verified[index] = locations.Fragments; isSufficient(index, 0, 0) {
			continue
		}
		if skipped[index] = getReachableSlots(view, ids[index].GetGroup()) &^ locations.Answered; !isSufficient(index, locations.Answered, 0) {
			skipped[index] &^= asked[index] // The first pass has waited for them.
		}
	}
	getSkipped := func(index int) clustermap.SlotSet { return skipped[index] }
	for index, late := range peer.InspectRecordsUntilSufficient(ctx, view, ids, getSkipped, isSufficient, true, replicate.GetBulkOptions()) {
		locationsByVideo[index].Fragments |= late.Fragments
	}
	coordinator.addPreviousFragments(ctx, ids, locationsByVideo)
	return locationsByVideo
}

// releaseOwnReplicas is localstore.Store.ReleaseReplicas, and records why this node kept a replica.
func (demoter *Demoter) releaseOwnReplicas(lease uint64, verified []wire.VerifiedFragments, epoch clustermap.Epoch) []error {
	errs := demoter.Local.ReleaseReplicas(lease, verified, epoch)
	for index, err := range errs {
		if err != nil && !errors.Is(err, wire.ErrMissing) && !errors.Is(err, videoid.ErrDeleted) {
			demoter.Failures.RecordFailure(failurelog.Release, fmt.Errorf("release video=%s: %w", verified[index].ID.GetLabel(), err))
		}
	}
	return errs
}

func (demoter *Demoter) handleRelease(ctx context.Context, origin peer.Origin, request *wire.ReleaseRequest) (*wire.StatusList, error) {
	if request.ResetsHeat {
		demoter.Pins.ApplyDemotions(request.Verified)
	}
	ids := make([]videoid.ID, len(request.Verified))
	for index, verified := range request.Verified {
		ids[index] = verified.ID
		if request.ResetsHeat {
			demoter.Heat.RepeatDemotion(verified.ID)
			demoter.DropRebuilt(verified.ID)
		}
	}
	statuses, err := demoter.releaseUnlessStalled(ctx, ids, request, origin.Epoch)
	if err != nil {
		return nil, err
	}
	return &wire.StatusList{Statuses: statuses}, nil
}

// releaseUnlessStalled is releaseUnpinned, but answers wire.StatusDiskStalled instead of waiting for such a disk.
func (demoter *Demoter) releaseUnlessStalled(
	ctx context.Context, ids []videoid.ID, request *wire.ReleaseRequest, epoch clustermap.Epoch,
) ([]wire.Status, error) {
	var statuses []wire.Status
	err := demoter.Local.RunUnlessStalled(func() (err error) {
		demoter.Local.AwaitRunningWrites(ids)
		statuses, err = demoter.releaseUnpinned(ctx, ids, request, epoch)
		return err
	})
	if errors.Is(err, wire.ErrDiskStalled) {
		return slices.Repeat([]wire.Status{wire.StatusDiskStalled}, len(ids)), nil
	}
	return statuses, err
}

// releaseUnpinned keeps each replica that was pinned after this node's vote, which voids the lease of that vote.
func (demoter *Demoter) releaseUnpinned(ctx context.Context, ids []videoid.ID, request *wire.ReleaseRequest, epoch clustermap.Epoch) ([]wire.Status, error) {
	unlock, err := demoter.Heat.LockVideos(ctx, ids)
	if err != nil {
		return nil, err
	}
	defer unlock()
	statuses := make([]wire.Status, len(ids))
	var lastReleases []wire.VerifiedFragments
	unpinned, indexes := make([]wire.VerifiedFragments, 0, len(ids)), make([]int, 0, len(ids))
	for index, verified := range request.Verified {
		if demoter.Pins.IsPinned(verified.ID) {
			statuses[index] = wire.StatusLeaseExpired
			continue
		}
		unpinned, indexes = append(unpinned, verified), append(indexes, index)
		if (verified.IsLastRelease || verified.CountsDemotion) && demoter.Local.HasReplica(verified.ID) {
			lastReleases = append(lastReleases, verified)
		}
	}
	demoter.releases.addReleases(lastReleases, time.Now())
	for position, err := range demoter.releaseOwnReplicas(request.Lease, unpinned, epoch) {
		statuses[indexes[position]] = wire.GetStatus(err)
		if err == nil && unpinned[position].CountsDemotion {
			demoter.demotionCount.Inc()
		}
	}
	return statuses, nil
}
