package demotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The reasons for which a demotion keeps the replicas.
var (
	ErrHoldersUnreachable = errors.New("too few fragment holders are reachable for a durable stripe")
	ErrEncodingsDiffer    = errors.New("the regions' encodings differ")
	ErrMarkerNotDurable   = errors.New("too few replica candidates stored the commit marker")
	ErrPinned             = errors.New("the video is pinned")
	ErrPaused             = errors.New("demotion is paused until `coralreel cluster resume-demotion`")
	ErrReplicasRemain     = errors.New("some replicas could not be released")
)

// ErrReleaseIncomplete marks a forced demotion that failed after it had asked a holder to drop its replica.
var ErrReleaseIncomplete = errors.New("the stripe is durable and some replicas may have been released, but the demotion is incomplete, so repeat it")

// demotion is one video's progress through a batch. All slot sets refer to the batch's view.
type demotion struct {
	id videoid.ID
	// awaitRecord returns the outcome of the write that ends the pins. It is nil if the demotion leaves them in force.
	awaitRecord func() pinstore.Outcome
	isCommitted bool
	isHandedOff bool // This node's replica is misplaced, and the acting primaries have taken it over.
	hasReleased bool // A holder may have dropped its replica, in any attempt.
	err         error
	failures    peer.Failures // The holders that failed a step.

	encoding         wire.Encoding      // The regions' encodings, merged.
	excludedEncoders clustermap.SlotSet // Encoders that failed, and the regions whose encoder skipped no holder.
	emptyEncoder     clustermap.SlotSet // An encoder that has no replica, if there is one.

	stalled     clustermap.SlotSet // Candidates without which a step went on.
	unwritable  clustermap.SlotSet // Candidates that refused a step, because their disk is stalled or full.
	markers     clustermap.SlotSet // Candidates that acknowledged the commit marker.
	replicas    clustermap.SlotSet // Candidates that had a replica then.
	neededSlots clustermap.SlotSet // All slots of the regions whose policy still needs their replicas.
	votes       []slotVote         // Those of markers.

	previousReplicas clustermap.SlotSet // Moving slots whose previous holder had a replica. Only a forced demotion finds them.
	absentPrevious   clustermap.SlotSet // Those of previousReplicas whose holder timed out in a step, or has a stalled or full disk.
	released         clustermap.SlotSet // Candidates that acknowledged the release.
}

// coordinator runs one batch under one view.
type coordinator struct {
	*Demoter
	view     peer.View
	isForced bool // Release whatever the heat.
	leases   map[clustermap.NodeIndex]uint64
}

// recordFailure counts and logs the reason for which a video kept its replicas, if there is one.
func (demoter *Demoter) recordFailure(video *demotion) {
	if video.err != nil && !errors.Is(video.err, videoid.ErrDeleted) && !errors.Is(video.err, ErrPinned) {
		demoter.Failures.RecordFailure(failurelog.Demotion, fmt.Errorf("demote video=%s: %w", video.id.GetLabel(), video.err))
	}
}

// demoteBatch encodes, commits and releases. It leaves the reason in each video that it gives up on.
func (demoter *Demoter) demoteBatch(ctx context.Context, videos []*demotion, isForced bool) {
	view := demoter.Network.GetView()
	coordinator := &coordinator{Demoter: demoter, view: view, isForced: isForced, leases: map[clustermap.NodeIndex]uint64{}}
	for _, video := range videos {
		if group := video.id.GetGroup(); !canHoldStripe(view, group) {
			video.err = describeUnreachableHolders(view, group)
		}
	}
	coordinator.encodeStripes(ctx, filterVideos(videos, func(video *demotion) bool { return !video.isCommitted }))
	coordinator.commitStripes(ctx, filterVideos(videos, func(*demotion) bool { return true }))
	for _, video := range videos {
		video.err = cmp.Or(video.err, video.awaitRecordError())
	}
	coordinator.releaseReplicas(ctx, filterVideos(videos, func(video *demotion) bool {
		return isForced || video.replicas&^video.neededSlots != 0 || !view.IsActingPrimary(video.id.GetGroup())
	}))
}

// getReachableSlots includes the holders that are only unresponsive. A demotion that needs them waits for them, because a
// starved node is unresponsive several times a minute.
func getReachableSlots(view peer.View, group uint32) clustermap.SlotSet {
	return view.SelectSlots(group, view.GetAllSlots(group), health.Unresponsive, view.GetAllSlots(group).Count())
}

func canHoldStripe(view peer.View, group uint32) bool {
	return view.HasGroup(group) && view.IsStripeDurable(group, getReachableSlots(view, group))
}

func describeUnreachableHolders(view peer.View, group uint32) error {
	var failures peer.Failures
	if view.HasGroup(group) {
		failures.AddUnresponsive(view, group, view.GetAllSlots(group))
	}
	return failures.WrapError(view.Map, ErrHoldersUnreachable)
}

// recordStatus notes how the holder of slot answered a step.
func (coordinator *coordinator) recordStatus(video *demotion, slot int, status wire.Status) {
	video.failures.SetStatus(coordinator.view.GetNode(video.id.GetGroup(), slot), status)
	if status == wire.StatusStalled {
		video.stalled = video.stalled.With(slot)
	}
	if isUnwritable(status) {
		video.unwritable = video.unwritable.With(slot)
	}
}

func isUnwritable(status wire.Status) bool {
	return status == wire.StatusDiskStalled || status == wire.StatusDiskFull
}

// failVideo ends a demotion whose step on slots has fallen short, and names the holders that caused it.
func (coordinator *coordinator) failVideo(video *demotion, slots clustermap.SlotSet, summary error) {
	video.failures.AddUnresponsive(coordinator.view, video.id.GetGroup(), slots)
	video.err = video.failures.WrapError(coordinator.view.Map, summary)
}

// hasOnePendingAtMost is the peer.Batch.IsSufficient of a step that can be repeated for one node later.
func hasOnePendingAtMost(_ int, _, pending clustermap.SlotSet) bool { return pending.Count() <= 1 }

// needsPendingAnswer reports whether a step must wait for pending. A node that coordinates the video to release its own
// replica needs its own answer, because the other coordinators skip a slow holder.
func (coordinator *coordinator) needsPendingAnswer(video *demotion, pending clustermap.SlotSet) bool {
	return !coordinator.isForced && video.isCommitted && coordinator.view.HoldsSlotIn(video.id.GetGroup(), pending)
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

// commitStripes persists the commit marker on the replica candidates, and collects their votes and leases.
func (coordinator *coordinator) commitStripes(ctx context.Context, videos []*demotion) {
	view := coordinator.view
	if coordinator.isForced {
		probeStalledCandidates(view, videos)
	}
	batch := peer.Batch[wire.IDList, wire.CommitResponse, wire.Vote]{
		Method: wire.Commit, IDs: listIDs(videos), BuildRequest: peer.BuildIDList,
		GetSlots: func(index int) clustermap.SlotSet {
			group := videos[index].id.GetGroup()
			return view.GetResponsiveSlots(group, view.GetCandidateSlots(group))
		},
		IsSufficient: func(index int, acknowledged, pending clustermap.SlotSet) bool {
			return view.AreReplicasDurable(videos[index].id.GetGroup(), acknowledged) && !coordinator.needsPendingAnswer(videos[index], pending)
		},
		GetResults: func(node clustermap.NodeIndex, response *wire.CommitResponse) []wire.Vote {
			coordinator.leases[node] = response.Lease
			return response.Votes
		},
	}
	for target, vote := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		video := videos[target.Index]
		if coordinator.recordStatus(video, target.Slot, vote.Status); vote.Status != wire.StatusOK {
			continue
		}
		video.markers, video.votes = video.markers.With(target.Slot), append(video.votes, slotVote{vote, target.Slot})
		if vote.HasReplica {
			video.replicas = video.replicas.With(target.Slot)
		}
		if vote.KeepsReplica && !coordinator.isForced {
			group := video.id.GetGroup()
			video.neededSlots |= view.GetRegionSlots(group, view.GetSlotRegion(group, target.Slot))
		}
	}
	for _, video := range videos {
		if !view.AreReplicasDurable(video.id.GetGroup(), video.markers) {
			coordinator.failVideo(video, view.GetCandidateSlots(video.id.GetGroup()), ErrMarkerNotDurable)
		}
	}
	coordinator.excludePinnedVideos(ctx, videos)
	if coordinator.isForced {
		coordinator.commitOnPreviousHolders(ctx, filterVideos(videos, func(*demotion) bool { return true }))
	}
}

func (demoter *Demoter) handleCommit(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.CommitResponse, error) {
	view, now := demoter.Network.GetView(), time.Now()
	statuses := demoter.Local.AcknowledgeWrites(request.IDs, demoter.Local.PutCommitMarkers(request.IDs), origin.Epoch).Statuses
	response := &wire.CommitResponse{Votes: make([]wire.Vote, len(request.IDs)), Lease: demoter.Local.IssueLease()}
	for index, id := range request.IDs {
		replica, hasReplica := demoter.Local.FindReplica(id)
		vote := wire.Vote{Status: statuses[index], HasReplica: hasReplica, IsPinned: demoter.Pins.IsPinnedInAnyRegion(id)}
		if hasReplica && view.IsActingPrimary(id.GetGroup()) {
			vote.KeepsReplica = !demoter.Heat.ShouldRelease(replica, now)
		} else if hasReplica {
			vote.KeepsReplica = demoter.Heat.IsInDemand(id) // This node releases it itself, after its handoff.
		}
		if hasReplica {
			vote.AgeMillis = time.Since(replica.StoredAt).Milliseconds()
		} else {
			demoter.releases.describeRelease(id, &vote, time.Now())
		}
		response.Votes[index] = vote
	}
	return response, nil
}
