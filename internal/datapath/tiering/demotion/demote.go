package demotion

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The reasons for which a demotion keeps the replicas.
var (
	ErrHoldersUnreachable = errors.New("too few fragment holders are reachable for a durable stripe")
	ErrStripeNotDurable   = errors.New("too few fragments are stored and verified for a durable stripe")
	ErrEncodingsDiffer    = errors.New("the regions' encodings differ")
	ErrMarkNotDurable     = errors.New("too few replica candidates stored the committed mark")
	ErrReplicasRemain     = errors.New("some replicas could not be released")
)

// demotion is one video's progress through a batch. All slot sets refer to the batch's view.
type demotion struct {
	id          videoid.ID
	isCommitted bool
	err         error

	marks    clustermap.SlotSet // Candidates that acknowledged the committed mark.
	replicas clustermap.SlotSet // Candidates that had a replica then.
	kept     clustermap.SlotSet // All slots of the regions whose policy still needs their replicas.
}

// coordinator runs one batch under one view.
type coordinator struct {
	*Demoter
	view     peer.View
	isForced bool // Release whatever the heat, and reset it.
	leases   map[clustermap.NodeIndex]uint64
}

// demoteBatch encodes, commits and releases. It leaves the reason in each video that it gives up on.
func (demoter *Demoter) demoteBatch(ctx context.Context, videos []*demotion, isForced bool) {
	view := demoter.Network.GetView()
	coordinator := &coordinator{Demoter: demoter, view: view, isForced: isForced, leases: map[clustermap.NodeIndex]uint64{}}
	for _, video := range videos {
		if !canHoldStripe(view, video.id.GetGroup()) {
			video.err = ErrHoldersUnreachable
		}
	}
	coordinator.encodeStripes(ctx, filterVideos(videos, func(video *demotion) bool { return !video.isCommitted }))
	ownLease := demoter.Local.IssueLease()
	coordinator.commitStripes(ctx, filterVideos(videos, func(*demotion) bool { return true }))
	coordinator.releaseReplicas(ctx, ownLease, filterVideos(videos, func(video *demotion) bool {
		return isForced || video.replicas&^video.kept != 0 || !view.IsActingPrimary(video.id.GetGroup())
	}))
}

func canHoldStripe(view peer.View, group uint32) bool {
	return view.HasGroup(group) && view.IsStripeDurable(group, view.GetResponsiveSlots(group, view.GetAllSlots()))
}

// filterVideos returns the selected videos that have not failed.
func filterVideos(videos []*demotion, isSelected func(*demotion) bool) []*demotion {
	return slices.DeleteFunc(slices.Clone(videos), func(video *demotion) bool { return video.err != nil || !isSelected(video) })
}

func listIDs(videos []*demotion) []videoid.ID {
	ids := make([]videoid.ID, len(videos))
	for index, video := range videos {
		ids[index] = video.id
	}
	return ids
}

// encodeStripes has each region's owner write its region's fragments.
func (coordinator *coordinator) encodeStripes(ctx context.Context, videos []*demotion) {
	view := coordinator.view
	batch := peer.Batch[wire.IDList, wire.EncodeResponse, wire.Encoding]{
		Method: wire.Encode, IDs: listIDs(videos), BuildRequest: peer.BuildIDList,
		GetSlots: func(index int) (owners clustermap.SlotSet) {
			for region := range clustermap.RegionCount {
				owners |= view.GetOwnerSlot(videos[index].id.GetGroup(), region)
			}
			return owners
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.EncodeResponse) []wire.Encoding { return response.Encodings },
	}
	merged := make([]wire.Encoding, len(videos))
	for target, encoding := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		video, total := videos[target.Index], &merged[target.Index]
		switch {
		case encoding.Status == wire.StatusCommitted:
			video.isCommitted = true
		case encoding.Status != wire.StatusOK:
		case total.Status == wire.StatusOK && total.Fingerprint != encoding.Fingerprint:
			video.err = ErrEncodingsDiffer
			coordinator.Logger.Error("the regions' encodings differ", "video", video.id.GetLabel())
		default:
			*total = wire.Encoding{Status: wire.StatusOK, Fingerprint: encoding.Fingerprint, Stored: total.Stored | encoding.Stored}
		}
	}
	for index, video := range videos {
		if video.err == nil && !video.isCommitted && !view.IsStripeDurable(video.id.GetGroup(), merged[index].Stored) {
			video.err = ErrStripeNotDurable
		}
	}
}

// commitStripes persists the mark on the replica candidates, and collects their votes and leases.
func (coordinator *coordinator) commitStripes(ctx context.Context, videos []*demotion) {
	view := coordinator.view
	batch := peer.Batch[wire.IDList, wire.CommitResponse, wire.Vote]{
		Method: wire.Commit, IDs: listIDs(videos), BuildRequest: peer.BuildIDList,
		GetSlots: func(index int) clustermap.SlotSet {
			return view.GetResponsiveSlots(videos[index].id.GetGroup(), view.GetCandidateSlots())
		},
		GetResults: func(node clustermap.NodeIndex, response *wire.CommitResponse) []wire.Vote {
			coordinator.leases[node] = response.Lease
			return response.Votes
		},
	}
	for target, vote := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if vote.Status != wire.StatusOK {
			continue
		}
		video := videos[target.Index]
		video.marks = video.marks.With(target.Slot)
		if vote.HasReplica {
			video.replicas = video.replicas.With(target.Slot)
		}
		if vote.KeepsReplica && !coordinator.isForced {
			video.kept |= view.GetRegionSlots(target.Slot / view.Width)
		}
	}
	for _, video := range videos {
		if !view.AreReplicasDurable(video.id.GetGroup(), video.marks) {
			video.err = ErrMarkNotDurable
		}
	}
}

// releaseReplicas verifies the stripes, and hands that evidence to the holders, which decide for themselves.
func (coordinator *coordinator) releaseReplicas(ctx context.Context, ownLease uint64, videos []*demotion) {
	view, ids := coordinator.view, listIDs(videos)
	censuses := peer.Survey(ctx, view, ids, func(index int) clustermap.SlotSet {
		return view.GetResponsiveSlots(ids[index].GetGroup(), view.GetAllSlots())
	}, true, replicate.GetBulkOptions())
	batch := peer.Batch[wire.ReleaseRequest, wire.StatusList, wire.Status]{
		Method: wire.Release, IDs: ids, GetResults: peer.GetStatuses,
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
		remaining[index] = video.replicas
	}
	for target, status := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if status == wire.StatusOK {
			dropped[target.Index] = dropped[target.Index].With(target.Slot)
		}
		if status == wire.StatusOK || status == wire.StatusMissing {
			remaining[target.Index] = remaining[target.Index].Without(target.Slot)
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
			video.err = ErrStripeNotDurable
		}
		if coordinator.Local.HasReplica(video.id) && !view.IsActingPrimary(video.id.GetGroup()) {
			surplus = append(surplus, wire.Evidence{ID: video.id, Slots: censuses[index].Fragments})
		}
	}
	// A replica that does not belong on this node goes whatever its region's demand.
	if len(surplus) > 0 {
		coordinator.Local.Release(ownLease, surplus, view.Epoch)
	}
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

func (demoter *Demoter) handleCommit(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.CommitResponse, error) {
	view, now := demoter.Network.GetView(), time.Now()
	statuses := demoter.Local.Acknowledge(request.IDs, demoter.Local.PutMarks(request.IDs), origin.Epoch).Statuses
	response := &wire.CommitResponse{Votes: make([]wire.Vote, len(request.IDs)), Lease: demoter.Local.IssueLease()}
	for index, id := range request.IDs {
		replica, hasReplica := demoter.Local.FindReplica(id)
		response.Votes[index] = wire.Vote{
			Status: statuses[index], HasReplica: hasReplica,
			KeepsReplica: hasReplica && view.IsActingPrimary(id.GetGroup()) && !demoter.Heat.ShouldRelease(replica, now),
		}
	}
	return response, nil
}

func (demoter *Demoter) handleRelease(_ context.Context, origin peer.Origin, request *wire.ReleaseRequest) (*wire.StatusList, error) {
	if request.ResetsHeat {
		for _, evidence := range request.Evidence {
			demoter.Heat.ResetHeat(evidence.ID)
			demoter.DropRebuilt(evidence.ID)
		}
	}
	errs := demoter.Local.Release(request.Lease, request.Evidence, origin.Epoch)
	response := &wire.StatusList{Statuses: make([]wire.Status, len(errs))}
	for index, err := range errs {
		response.Statuses[index] = wire.GetStatus(err)
	}
	return response, nil
}
