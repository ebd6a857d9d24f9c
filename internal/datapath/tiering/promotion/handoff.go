package promotion

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// minHandoffBatchBytes lets small replicas share their messages.
	minHandoffBatchBytes = 1 << 20
	shareTimeout         = 10 * time.Second
	// handoffTimeout is how long a primary that fails to store a replica, as with a full disk, can delay a slot's move.
	handoffTimeout = 30 * time.Second
	// maxHandoffFailureAge is the age at which a failure is forgotten, because its video has left this node in another way.
	maxHandoffFailureAge = time.Hour
)

// handoffFailures holds the time of each video's first failed handoff.
type handoffFailures struct {
	mutex    sync.Mutex
	failedAt map[videoid.ID]time.Time
}

// HandOffReplicas takes videos of which this node has a replica and is no acting primary. It gives this region's acting
// primaries the pin, the heat and a replica of each that is in demand, and returns the videos that this node may release.
func (promoter *Promoter) HandOffReplicas(ids []videoid.ID) []videoid.ID {
	view := promoter.Network.GetView()
	neededIDs := slices.DeleteFunc(slices.Clone(ids), func(id videoid.ID) bool {
		return !view.HasGroup(id.GetGroup()) || !promoter.Heat.IsInDemand(id)
	})
	primaries, idsByNode := make([]clustermap.SlotSet, len(neededIDs)), map[clustermap.NodeIndex][]videoid.ID{}
	for index, id := range neededIDs {
		primaries[index] = selectPrimaries(view, id.GetGroup(), view.Region)
		for slot := range primaries[index].All() {
			node := view.GetNode(id.GetGroup(), slot)
			idsByNode[node] = append(idsByNode[node], id)
		}
	}
	requests := map[clustermap.NodeIndex]*wire.DemandRequest{}
	for node, nodeIDs := range idsByNode {
		requests[node] = &wire.DemandRequest{Pins: promoter.Pins.EncodeRegionalEntries(nodeIDs), Heat: promoter.Heat.EncodeHeat(nodeIDs)}
	}
	// A primary that misses this keeps its new replica for two half-lives, in which it counts views itself and pulls the pins.
	for range peer.Broadcast(promoter.ctx, view, wire.ShareDemand, requests, peer.Options{Class: rpc.ClassBulk, Timeout: shareTimeout}) {
	}
	return promoter.handoffFailures.selectReleasable(ids, promoter.sendReplicas(view, neededIDs, primaries), time.Now())
}

// sendReplicas has the holders of primaries[i] copy ids[i] from this node, at the repair rate.
func (promoter *Promoter) sendReplicas(view peer.View, ids []videoid.ID, primaries []clustermap.SlotSet,
) (hasFailed map[videoid.ID]bool) {
	hasFailed = map[videoid.ID]bool{}
	for start, end := 0, 0; start < len(ids); start = end {
		var sizeBytes int64
		for ; end < len(ids) && sizeBytes < minHandoffBatchBytes; end++ {
			sizeBytes += ids[end].GetSizeBytes() // The other primary normally has its replica.
		}
		promoter.WaitForRepairBudget(promoter.ctx, sizeBytes)
		batch := peer.Batch[wire.RestoreRequest, wire.StatusList, wire.Status]{
			Method: wire.Restore, IDs: ids[start:end], GetResults: peer.GetStatuses,
			GetSlots: func(index int) clustermap.SlotSet { return primaries[start+index] },
			BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []peer.Target) *wire.RestoreRequest {
				return &wire.RestoreRequest{IDs: ids, Source: view.Self, IsPromotion: true}
			},
		}
		for target, status := range batch.Scatter(promoter.ctx, view, replicate.GetBulkOptions()) {
			if status != wire.StatusOK && status != wire.StatusDeleted {
				hasFailed[ids[start+target.Index]] = true
			}
		}
	}
	return hasFailed
}

func (promoter *Promoter) handleShareDemand(ctx context.Context, _ peer.Origin, request *wire.DemandRequest) (*wire.DemandResponse, error) {
	err := errors.Join(promoter.Pins.MergeEncodedList(request.Pins), promoter.Heat.MergeHeat(request.Heat))
	if err == nil && len(request.Pins) > 0 {
		err = promoter.Pins.SaveBeforeFinalization(ctx)
	}
	// Only release 0.4.0 sends digests. They cover records that this node does not keep, so it asks for every group.
	response := &wire.DemandResponse{}
	for _, digest := range request.Digests {
		response.DifferingGroups = append(response.DifferingGroups, digest.Group)
	}
	return response, err
}

// selectReleasable returns the videos whose handoff has succeeded, or has been failing for handoffTimeout.
func (failures *handoffFailures) selectReleasable(ids []videoid.ID, hasFailed map[videoid.ID]bool, now time.Time) (releasable []videoid.ID) {
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	maps.DeleteFunc(failures.failedAt, func(_ videoid.ID, failedAt time.Time) bool { return now.Sub(failedAt) > maxHandoffFailureAge })
	for _, id := range ids {
		switch failedAt, hasFailedBefore := failures.failedAt[id]; {
		case !hasFailed[id]:
			delete(failures.failedAt, id)
			releasable = append(releasable, id)
		case !hasFailedBefore:
			failures.failedAt[id] = now
		case now.Sub(failedAt) >= handoffTimeout:
			releasable = append(releasable, id)
		}
	}
	return releasable
}
