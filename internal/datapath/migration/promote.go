package migration

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxConcurrentPromotions = 16
	// maxQueuedPromotions bounds the queue. A video that does not fit returns with its next report.
	maxQueuedPromotions = 1024
)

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
func (migrator *Migrator) RecordHeat(entries []wire.Heat) {
	for _, id := range migrator.heat.recordHeat(entries) {
		if !migrator.Holder.HasReplica(id) {
			migrator.promotions.add(migrator.ctx, id, func() { migrator.promoteVideo(id) })
		}
	}
}

// promoteVideo gives both acting primaries of this region a replica. A failure is retried when the next
// report arrives.
func (migrator *Migrator) promoteVideo(id videoid.ID) {
	view := migrator.Network.GetView()
	if !view.IsActingPrimary(id.GetGroup()) {
		return
	}
	request := wire.RestoreRequest{IDs: []videoid.ID{id}, Source: clustermap.NoNode, IsPromotion: true}
	peer.CollectAcknowledgements(peer.RestoreReplicas(migrator.ctx, view, view.GetActingPrimaries(id.GetGroup(), view.Region), request, GetBulkOptions()), 1)
}

// Pin promotes videos in the given regions ahead of demand, and keeps their replicas for duration.
// It returns nil for each video that has two replicas in every one of the regions.
func (migrator *Migrator) Pin(ctx context.Context, ids []videoid.ID, regions []int, duration time.Duration) []error {
	view := migrator.Network.GetView()
	batch := peer.Batch[wire.PinRequest, wire.StatusList, wire.Status]{
		Method: wire.Pin, IDs: ids, GetResults: peer.GetStatuses,
		GetSlots: func(index int) (slots clustermap.SlotSet) {
			for _, region := range regions {
				slots |= view.GetActingPrimaries(ids[index].GetGroup(), region)
			}
			return slots
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []peer.Target) *wire.PinRequest {
			return &wire.PinRequest{IDs: ids, DurationMillis: duration.Milliseconds()}
		},
	}
	errs, replicaCounts := make([]error, len(ids)), make([]int, len(ids))
	for target, status := range batch.Scatter(ctx, view, GetBulkOptions()) {
		if status == wire.StatusOK {
			replicaCounts[target.Index]++
		} else {
			errs[target.Index] = status.GetError()
		}
	}
	for index, replicaCount := range replicaCounts {
		if errs[index] == nil && replicaCount < clustermap.PrimaryCount*len(regions) {
			errs[index] = wire.ErrFailed
		}
	}
	return errs
}

func (migrator *Migrator) handlePin(ctx context.Context, origin peer.Origin, request *wire.PinRequest) (*wire.StatusList, error) {
	for _, id := range request.IDs {
		if !migrator.heat.pinVideo(id, time.Duration(request.DurationMillis)*time.Millisecond) {
			return nil, fmt.Errorf("pin video=%s: too many videos are pinned", id.GetLabel())
		}
	}
	return migrator.handleRestore(ctx, origin, &wire.RestoreRequest{IDs: request.IDs, Source: clustermap.NoNode, IsPromotion: true})
}
