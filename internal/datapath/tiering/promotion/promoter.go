// Package promotion gives a cold video replicas again, in the regions that watch it.
package promotion

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxConcurrentPromotions = 16
	// maxQueuedPromotions bounds the queue. A video that does not fit returns with its next report.
	maxQueuedPromotions = 1024
)

// Options are the dependencies of a Promoter.
type Options struct {
	Network    *peer.Network
	Local      *localstore.Store
	Heat       *heattracker.Tracker
	Replicator *replicate.Replicator
	Failures   *failurelog.Log
}

// Promoter promotes the videos that the policy or an operator selects.
type Promoter struct {
	Options
	ctx             context.Context
	promotions      *promotionQueue
	syncTrigger     wait.Trigger
	handoffFailures handoffFailures
}

// NewPromoter returns a Promoter that works until ctx ends, and registers its handlers.
func NewPromoter(ctx context.Context, options Options) *Promoter {
	promoter := &Promoter{
		Options: options, ctx: ctx, promotions: newPromotionQueue(), syncTrigger: wait.NewTrigger(),
		handoffFailures: handoffFailures{failedAt: map[videoid.ID]time.Time{}},
	}
	peer.Handle(options.Network, wire.ShareDemand, promoter.handleShareDemand)
	peer.Handle(options.Network, wire.Pin, promoter.handlePin)
	return promoter
}

// Run synchronizes the pins. It returns once the promoter's context and the promotions in progress have ended.
func (promoter *Promoter) Run() {
	for promoter.syncTrigger.Wait(promoter.ctx, time.Until(time.Now().Truncate(pinSyncInterval).Add(pinSyncInterval))) {
		promoter.syncPins()
	}
	promoter.promotions.wait()
}

// promotionQueue runs one promotion per video at a time.
type promotionQueue struct {
	running    *semaphore.Weighted
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	queued   map[videoid.ID]struct{}
	isClosed bool
}

func newPromotionQueue() *promotionQueue {
	return &promotionQueue{running: semaphore.NewWeighted(maxConcurrentPromotions), queued: map[videoid.ID]struct{}{}}
}

func (queue *promotionQueue) add(ctx context.Context, id videoid.ID, promote func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if _, isQueued := queue.queued[id]; isQueued || queue.isClosed || len(queue.queued) >= maxQueuedPromotions {
		return
	}
	queue.queued[id] = struct{}{}
	queue.goroutines.Go(func() {
		if queue.running.Acquire(ctx, 1) == nil {
			promote()
			queue.running.Release(1)
		}
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		delete(queue.queued, id)
	})
}

func (queue *promotionQueue) wait() {
	queue.mutex.Lock()
	queue.isClosed = true
	queue.mutex.Unlock()
	queue.goroutines.Wait()
}

// RecordHeat takes a report of reads in this region, and starts the promotions that it justifies.
func (promoter *Promoter) RecordHeat(entries []wire.Heat) {
	for _, id := range promoter.Heat.RecordHeat(entries) {
		if !promoter.Local.HasReplica(id) {
			promoter.promotions.add(promoter.ctx, id, func() { promoter.promoteVideo(id) })
		}
	}
}

// promoteVideo gives both acting primaries of this region a replica. A failure is retried when the next
// report arrives.
func (promoter *Promoter) promoteVideo(id videoid.ID) {
	view := promoter.Network.GetView()
	if !view.IsActingPrimary(id.GetGroup()) {
		return
	}
	request := wire.RestoreRequest{IDs: []videoid.ID{id}, Source: clustermap.NoNode, IsPromotion: true}
	var failures peer.Failures
	for target, status := range peer.RestoreReplicas(promoter.ctx, view, view.GetActingPrimaries(id.GetGroup(), view.Region), request, replicate.GetBulkOptions()) {
		if status != wire.StatusDeleted {
			failures.SetStatus(view.GetNode(id.GetGroup(), target.Slot), status)
		}
	}
	if len(failures) > 0 {
		promoter.Failures.RecordFailure(failurelog.Promotion, failures.WrapError(view.Map, fmt.Errorf("promote video=%s", id.GetLabel())))
	}
}

// Pin promotes videos in the given regions ahead of demand, and keeps their replicas for duration.
// It returns nil for each video that has two replicas in every one of the regions, and otherwise a *PinError.
func (promoter *Promoter) Pin(ctx context.Context, ids []videoid.ID, regions []int, duration time.Duration) (errs []error) {
	version := promoter.Heat.ReserveVersion(ctx, ids)
	for len(ids) > 0 {
		var batch []videoid.ID
		batch, ids = replicate.CutBatch(ids, func(id videoid.ID) videoid.ID { return id })
		if err := ctx.Err(); err != nil {
			return append(errs, slices.Repeat([]error{&PinError{Causes: []error{err}}}, len(batch)+len(ids))...)
		}
		errs = append(errs, promoter.pinBatch(ctx, batch, regions, duration, version)...)
	}
	return errs
}

// selectPrimaries returns the acting primaries of a region. If there are too few, it adds candidates that are unresponsive and
// not down, because those are usually only busy.
func selectPrimaries(view peer.View, group uint32, region int) clustermap.SlotSet {
	slots := view.GetActingPrimaries(group, region)
	return slots | view.SelectSlots(group, view.GetRegionCandidates(region)&^slots, health.Unresponsive, clustermap.PrimaryCount-slots.Count())
}

func (promoter *Promoter) pinBatch(ctx context.Context, ids []videoid.ID, regions []int, duration time.Duration, version int64) []error {
	view := promoter.Network.GetView()
	batch := peer.Batch[wire.PinRequest, wire.StatusList, wire.Status]{
		Method: wire.Pin, IDs: ids, GetResults: peer.GetStatuses,
		GetSlots: func(index int) (slots clustermap.SlotSet) {
			for _, region := range regions {
				slots |= selectPrimaries(view, ids[index].GetGroup(), region)
			}
			return slots
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []peer.Target) *wire.PinRequest {
			return &wire.PinRequest{IDs: ids, DurationMillis: duration.Milliseconds(), Version: version}
		},
	}
	outcomes := make([][clustermap.RegionCount]regionOutcome, len(ids))
	options := replicate.GetBulkOptions()
	options.WaitsUntilDown = true // Every answer is needed, and the promotion itself can make a node unresponsive.
	for target, status := range batch.Scatter(ctx, view, options) {
		if outcome := &outcomes[target.Index][target.Slot/view.Width]; status == wire.StatusOK {
			outcome.replicaCount++
		} else {
			outcome.err = status.GetError()
		}
	}
	errs := make([]error, len(ids))
	for index := range ids {
		errs[index] = combineOutcomes(view.Map, regions, outcomes[index])
	}
	return errs
}

func (promoter *Promoter) handlePin(ctx context.Context, origin peer.Origin, request *wire.PinRequest) (*wire.StatusList, error) {
	err := promoter.Heat.PinVideos(ctx, request.IDs, time.Duration(request.DurationMillis)*time.Millisecond, request.Version)
	if err != nil {
		promoter.Failures.RecordFailure(failurelog.Promotion, err)
		return &wire.StatusList{Statuses: slices.Repeat([]wire.Status{wire.GetStatus(err)}, len(request.IDs))}, nil
	}
	return promoter.Local.AcknowledgeWrites(request.IDs, promoter.restoreReplicas(ctx, request.IDs), origin.Epoch), nil
}

// restoreReplicas gives this node a replica of each video whose pin no demotion has superseded, and records the failures.
func (promoter *Promoter) restoreReplicas(ctx context.Context, ids []videoid.ID) []error {
	errs := slices.Repeat([]error{wire.ErrSuperseded}, len(ids))
	request, indexes := &wire.RestoreRequest{Source: clustermap.NoNode, IsPromotion: true}, make([]int, 0, len(ids))
	for index, id := range ids {
		if !promoter.Heat.IsDemoted(id) {
			request.IDs, indexes = append(request.IDs, id), append(indexes, index)
		}
	}
	for position, err := range promoter.Replicator.RestoreReplicas(ctx, request) {
		promoter.Failures.RecordFailure(failurelog.Promotion, err)
		promoter.Heat.RecordDemotion(request.IDs[position]) // One may have overtaken the copy.
		errs[indexes[position]] = err
	}
	return errs
}
