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
	// minHandoffBatchBytes lets small replicas share their messages, and their wait for the repair rate.
	minHandoffBatchBytes = 1 << 20
	shareTimeout         = 10 * time.Second
	// handoffTimeout is how long a primary that fails to store a replica, as with a full disk, can delay a slot's move
	// for a video that is not pinned.
	handoffTimeout = 30 * time.Second
	// maxHandoffFailureAge is the age at which a failure is forgotten, because its video has left this node in another way.
	maxHandoffFailureAge = time.Hour
)

// handoffFailures holds the time of each video's first failed handoff.
type handoffFailures struct {
	mutex    sync.Mutex
	failedAt map[videoid.ID]time.Time
}

// replicaHandoff is the progress of one video that is in demand.
type replicaHandoff struct {
	id videoid.ID
	// demotionVersion lets a receiver detect a demotion that this node has missed, as a slot's previous holder does.
	demotionVersion int64
	// targets holds the slots to call, and satisfied those that have stored a replica or know that none is needed.
	targets, satisfied clustermap.SlotSet
}

// HandOffReplicas takes videos of which this node has a replica and is no acting primary. It gives this region's acting
// primaries the pin, the heat and a replica of each that is in demand, and returns the videos that this node may release.
func (promoter *Promoter) HandOffReplicas(ids []videoid.ID) []videoid.ID {
	view := promoter.Network.GetView()
	var handoffs []*replicaHandoff
	for index, demotionVersion := range promoter.Pins.GetDemotionVersions(ids...) {
		if id, group := ids[index], ids[index].GetGroup(); view.HasGroup(group) && promoter.Heat.IsInDemand(id) {
			primaries := selectHolders(view, group, view.GetRegionCandidates(group, view.Region), clustermap.PrimaryCount)
			handoffs = append(handoffs, &replicaHandoff{id: id, demotionVersion: demotionVersion, targets: primaries})
		}
	}
	promoter.sendReplicas(view, handoffs)
	hasFailed := map[videoid.ID]bool{}
	for _, handoff := range handoffs {
		hasFailed[handoff.id] = handoff.satisfied != handoff.targets
	}
	releasable := promoter.handoffFailures.selectReleasable(ids, hasFailed, time.Now())
	return promoter.excludeUnreplacedPins(view, releasable, handoffs)
}

// excludeUnreplacedPins removes each pinned video whose region would lose a replica from releasable. It first offers
// the replica to the other candidates that would keep it.
func (promoter *Promoter) excludeUnreplacedPins(view peer.View, releasable []videoid.ID, handoffs []*replicaHandoff) []videoid.ID {
	isReleasable := map[videoid.ID]bool{}
	for _, id := range releasable {
		isReleasable[id] = true
	}
	unreplaced := slices.DeleteFunc(handoffs, func(handoff *replicaHandoff) bool {
		return !isReleasable[handoff.id] || !promoter.Pins.IsPinned(handoff.id) || handoff.isReplaced(view)
	})
	for _, handoff := range unreplaced {
		group := handoff.id.GetGroup()
		handoff.targets = view.GetResponsiveSlots(group, view.GetRegionCandidates(group, view.Region)&^handoff.targets)
		if slot, isHolder := view.FindSlot(group, view.Self); isHolder {
			handoff.targets = handoff.targets.Without(slot)
		}
	}
	promoter.sendReplicas(view, unreplaced)
	for _, handoff := range unreplaced {
		isReleasable[handoff.id] = handoff.isReplaced(view)
	}
	return slices.DeleteFunc(releasable, func(id videoid.ID) bool { return !isReleasable[id] })
}

// isReplaced reports whether the region has two other replicas, or one on the new holder of the slot that this node leaves.
func (handoff *replicaHandoff) isReplaced(view peer.View) bool {
	for slot := range handoff.satisfied.All() {
		if view.Groups[handoff.id.GetGroup()].Slots[slot].Previous == view.Self {
			return true
		}
	}
	return handoff.satisfied.Count() >= clustermap.PrimaryCount
}

// shareDemand gives the targets of handoffs the pins and the heat. A target that misses this keeps its new replica for
// two half-lives, in which it counts views itself and pulls the pins.
func (promoter *Promoter) shareDemand(view peer.View, handoffs []*replicaHandoff) {
	requests := map[clustermap.NodeIndex]*wire.DemandRequest{}
	for _, handoff := range handoffs {
		for slot := range handoff.targets.All() {
			node := view.GetNode(handoff.id.GetGroup(), slot)
			if requests[node] == nil {
				requests[node] = &wire.DemandRequest{}
			}
			request := requests[node]
			request.IDs = append(request.IDs, handoff.id)
			request.DemotionVersions = append(request.DemotionVersions, handoff.demotionVersion)
		}
	}
	for _, request := range requests {
		request.Pins = promoter.Pins.EncodeRegionalEntries(request.IDs)
		request.Heat = promoter.Heat.EncodeHeat(request.IDs)
	}
	for range peer.Broadcast(promoter.ctx, view, wire.ShareDemand, requests, peer.Options{Class: rpc.ClassBulk, Timeout: shareTimeout}) {
	}
}

// sendReplicas shares the demand with the targets of handoffs, and has them copy the videos from this node at the repair rate.
func (promoter *Promoter) sendReplicas(view peer.View, handoffs []*replicaHandoff) {
	handoffs = slices.DeleteFunc(slices.Clone(handoffs), func(handoff *replicaHandoff) bool { return handoff.targets == 0 })
	promoter.shareDemand(view, handoffs)
	remainingIDs := make([]videoid.ID, len(handoffs))
	for index, handoff := range handoffs {
		remainingIDs[index] = handoff.id
	}
	for len(handoffs) > 0 {
		count, sizeBytes := measureChargedBatch(remainingIDs) // The other primary normally has its replica.
		ids := remainingIDs[:count]
		promoter.WaitForRepairBudget(promoter.ctx, sizeBytes)
		batch := peer.Batch[wire.RestoreRequest, wire.StatusList, wire.Status]{
			Method: wire.Restore, IDs: ids, GetResults: peer.GetStatuses,
			GetSlots: func(index int) clustermap.SlotSet { return handoffs[index].targets },
			BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.RestoreRequest {
				request := &wire.RestoreRequest{IDs: ids, Source: view.Self, IsPromotion: true}
				for _, target := range targets {
					request.DemotionVersions = append(request.DemotionVersions, handoffs[target.Index].demotionVersion)
				}
				return request
			},
		}
		for target, status := range batch.Scatter(promoter.ctx, view, replicate.GetBulkOptions()) {
			if handoff := handoffs[target.Index]; status == wire.StatusOK || status == wire.StatusDeleted || status == wire.StatusSuperseded {
				handoff.satisfied = handoff.satisfied.With(target.Slot)
			}
		}
		handoffs, remainingIDs = handoffs[count:], remainingIDs[count:]
	}
}

func (promoter *Promoter) handleShareDemand(_ context.Context, _ peer.Origin, request *wire.DemandRequest) (*wire.DemandResponse, error) {
	return &wire.DemandResponse{}, errors.Join(promoter.Pins.MergeEncodedList(request.Pins), promoter.Heat.MergeHeat(request))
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
