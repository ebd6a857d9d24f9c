// Package promotion gives a cold video replicas again, in the regions that watch it.
package promotion

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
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
	Pins       *pinstore.Store
	Replicator *replicate.Replicator
	Failures   *failurelog.Log
	// WaitForRepairBudget paces the replicas that a move or a loss makes necessary.
	WaitForRepairBudget func(ctx context.Context, writtenBytes int64)
}

// Promoter promotes the videos that the policy or an operator selects.
type Promoter struct {
	Options
	ctx             context.Context
	promotions      *promotionQueue
	handoffFailures handoffFailures
}

// NewPromoter returns a Promoter that works until ctx ends, and registers its handlers.
func NewPromoter(ctx context.Context, options Options) *Promoter {
	promoter := &Promoter{
		Options: options, ctx: ctx, promotions: newPromotionQueue(),
		handoffFailures: handoffFailures{failedAt: map[videoid.ID]time.Time{}},
	}
	peer.Handle(options.Network, wire.ShareDemand, promoter.handleShareDemand)
	peer.Handle(options.Network, wire.Pin, promoter.handlePin)
	return promoter
}

// Run restores the pinned replicas. It returns once the promoter's context and the promotions in progress have ended.
func (promoter *Promoter) Run() {
	wait.RunOnTicks(promoter.ctx, restoreInterval, promoter.restorePinnedReplicas)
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
			demotionVersions := promoter.Pins.GetDemotionVersions(id) // A demotion may overtake the queue.
			promoter.promotions.add(promoter.ctx, id, func() { promoter.promoteVideo(id, demotionVersions) })
		}
	}
}

// promoteVideo gives both acting primaries of this region a replica. A failure is retried when the next
// report arrives.
func (promoter *Promoter) promoteVideo(id videoid.ID, demotionVersions []int64) {
	view := promoter.Network.GetView()
	if !view.IsActingPrimary(id.GetGroup()) {
		return
	}
	request := wire.RestoreRequest{IDs: []videoid.ID{id}, Source: clustermap.NoNode, IsPromotion: true, DemotionVersions: demotionVersions}
	var failures peer.Failures
	for target, status := range peer.RestoreReplicas(promoter.ctx, view, view.GetActingPrimaries(id.GetGroup(), view.Region), request, replicate.GetBulkOptions()) {
		if status != wire.StatusDeleted && status != wire.StatusSuperseded {
			failures.SetStatus(view.GetNode(id.GetGroup(), target.Slot), status)
		}
	}
	if len(failures) > 0 {
		promoter.Failures.RecordFailure(failurelog.Promotion, failures.WrapError(view.Map, fmt.Errorf("promote video=%s", id.GetLabel())))
	}
}

// selectHolders returns the first count of candidates that are responsive, which for all of a region's candidates are its
// acting primaries. If there are too few, it adds those that are unresponsive and not down, because they are usually only busy.
func selectHolders(view peer.View, group uint32, candidates clustermap.SlotSet, count int) clustermap.SlotSet {
	slots := view.SelectSlots(group, candidates, health.Suspect, count)
	return slots | view.SelectSlots(group, candidates&^slots, health.Unresponsive, count-slots.Count())
}
