package repair

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The uploads of a region's outage are durable in the other two regions, and most are due for demotion when it returns.
// That region needs only their fragments, so neither repair nor a handoff copies such a video there.

// demand sums what the candidates' tiering policies say of a video.
type demand struct {
	replicas, watchers clustermap.SlotSet
	isDue              bool
	viewsPerSecond     float64
}

// shouldAwaitDemotion reports whether a copy of the video would cross between regions only to be released.
func (demand demand) shouldAwaitDemotion(view peer.View, id videoid.ID) bool {
	group := id.GetGroup()
	if !demand.isDue || !view.AreReplicasDurable(group, view.GetResponsiveSlots(group, demand.replicas)) {
		return false
	}
	for region := range clustermap.RegionCount {
		if slots := view.GetRegionSlots(group, region); demand.replicas&slots == 0 {
			return demand.watchers&slots == 0
		}
	}
	return false
}

// canDemote reports whether enough holders of group respond for a stripe.
func canDemote(view peer.View, group uint32) bool {
	return view.IsStripeDurable(group, view.GetResponsiveSlots(group, view.GetAllSlots(group)))
}

// fetchDemands leaves out the videos of one chunk, whose copies cost no more than this call.
func fetchDemands(ctx context.Context, view peer.View, ids []videoid.ID) []demand {
	demands := make([]demand, len(ids))
	batch := peer.Batch[wire.IDList, wire.ReplicaDemands, wire.ReplicaDemand]{
		Method: wire.DescribeDemand, IDs: ids, BuildRequest: peer.BuildIDList,
		GetSlots: func(index int) clustermap.SlotSet {
			if group := ids[index].GetGroup(); ids[index].GetChunkCount() > 1 && view.AllowsFormat(clustermap.FormatVersion4) {
				return selectTimelySlots(view, group, view.GetCandidateSlots(group))
			}
			return 0
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.ReplicaDemands) []wire.ReplicaDemand {
			return response.Demands
		},
	}
	for target, answer := range batch.Scatter(ctx, view, peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout}) {
		sum := &demands[target.Index]
		sum.isDue, sum.viewsPerSecond = sum.isDue || answer.IsDue, sum.viewsPerSecond+answer.ViewsPerSecond
		if answer.HasReplica {
			sum.replicas = sum.replicas.With(target.Slot)
		}
		if answer.IsWatched {
			sum.watchers = sum.watchers.With(target.Slot)
		}
	}
	return demands
}

// assessReplicas sets the demand of the pending replicas of batch.
func assessReplicas(ctx context.Context, view peer.View, batch []task) {
	var replicas []*task
	var ids []videoid.ID
	for index := range batch {
		if item := &batch[index]; item.kind == blobstore.KindReplica && item.state == taskPending {
			replicas, ids = append(replicas, item), append(ids, item.id)
		}
	}
	for index, assessed := range fetchDemands(ctx, view, ids) {
		replicas[index].demand = assessed
	}
}

// excludeDemotingVideos returns those of ids that should not await their demotion. It does not ask canDemote, because
// this node notices a returning region's holders one at a time. If they stay too few, that region's repair copies the videos.
func excludeDemotingVideos(ctx context.Context, view peer.View, ids []videoid.ID) (remaining []videoid.ID) {
	for batch := range slices.Chunk(ids, replicate.MaxBatchCount) {
		for index, assessed := range fetchDemands(ctx, view, batch) {
			if !assessed.shouldAwaitDemotion(view, batch[index]) {
				remaining = append(remaining, batch[index])
			}
		}
	}
	return remaining
}
