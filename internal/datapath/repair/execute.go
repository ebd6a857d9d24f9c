package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxBatchTaskCount keeps each burst of rebuilds short beside client reads.
	maxBatchTaskCount    = 64
	maxConcurrentBatches = 3
)

// writeResult is the outcome of writing the records of one task.
type writeResult struct {
	stored clustermap.SlotSet
	// isRejected is set if the bytes were at hand, and this node did not store its record.
	isRejected bool
}

// executeTasks runs the sorted tasks of a page, and sets their states. Those that have to yield to
// more urgent buckets stay pending.
func (repairer *Repairer) executeTasks(ctx context.Context, view peer.View, current page, tasks []task) {
	var pending []*task
	for index := range tasks {
		if tasks[index].state == taskPending {
			pending = append(pending, &tasks[index])
		}
	}
	var batches errgroup.Group
	batches.SetLimit(maxConcurrentBatches)
	for rank, margin := 0, 0; len(pending) > 0 && ctx.Err() == nil; {
		var batch []*task
		batch, pending = cutTaskBatch(pending, repairer.Local.Codec, int64(repairer.limiter.Burst()))
		// The running batches finish before the rank or the margin changes. Meanwhile the neighbors write this node's
		// fragments of the next rank, and no video overtakes one with a lower margin.
		if batch[0].rank != rank || batch[0].margin != margin {
			_, rank, margin = batches.Wait(), batch[0].rank, batch[0].margin
		}
		batches.Go(func() error { repairer.executeBatch(ctx, view, current, batch); return nil })
	}
	_ = batches.Wait() // Each outcome is in tasks.
}

// cutTaskBatch returns a prefix of tasks with one kind and rank, and the rest. Unless it is a single
// task, the prefix writes at most maxWrittenBytes.
func cutTaskBatch(tasks []*task, codec *erasure.Codec, maxWrittenBytes int64) (batch, rest []*task) {
	batch, _ = replicate.CutBatch(tasks[:min(len(tasks), maxBatchTaskCount)], func(item *task) videoid.ID { return item.id })
	var writtenBytes int64
	for index, item := range batch {
		writtenBytes += int64(item.slots.Count()) * getRecordBytes(codec, item)
		if index > 0 && (writtenBytes > maxWrittenBytes || item.kind != batch[0].kind || item.rank != batch[0].rank) {
			return tasks[:index], tasks[index:]
		}
	}
	return batch, tasks[len(batch):]
}

func getRecordBytes(codec *erasure.Codec, item *task) int64 {
	if item.kind == blobstore.KindReplica {
		return item.id.GetSizeBytes()
	}
	return codec.GetFragmentBytes(item.id)
}

// executeBatch charges the rate limit afterwards, so that only written bytes count.
func (repairer *Repairer) executeBatch(ctx context.Context, view peer.View, current page, batch []*task) {
	kind := batch[0].kind
	marginLimit := repairer.backlog.getMarginLimit(current, kind, time.Now())
	batch = slices.DeleteFunc(batch, func(item *task) bool {
		return repairer.backlog.getCurrentMargin(item) > marginLimit || repairer.completeIfObsolete(view, item)
	})
	if len(batch) == 0 {
		return
	}
	var batchBytes int64
	for _, item := range batch {
		batchBytes += getRecordBytes(repairer.Local.Codec, item)
	}
	repairer.Pacer.Wait(ctx, len(batch), batchBytes)
	write := repairer.rebuildFragments
	if kind == blobstore.KindReplica {
		write = repairer.restoreReplicas
	}
	var writtenBytes int64
	var completedCount, rejectedCount int
	for index, result := range write(ctx, view, batch) {
		item := batch[index]
		repairer.repairedCount.Add(float64(result.stored.Count()))
		writtenBytes += int64(result.stored.Count()) * getRecordBytes(repairer.Local.Codec, item)
		if repairer.completeIfObsolete(view, item) {
			completedCount++
		} else if item.state = taskFailed; result.isRejected {
			rejectedCount++
		}
	}
	if rejectedCount > 0 && completedCount == 0 && ctx.Err() == nil {
		repairer.Logger.Warn("repair waits for the next round, because this node cannot store", "kind", kind, "rejectedCount", rejectedCount)
		repairer.backlog.suspend(kind)
	}
	repairer.repairedBytes.Add(float64(writtenBytes))
	repairer.waitForRateLimit(ctx, writtenBytes)
}

// completeIfObsolete completes a task whose record this node has or no longer needs. After a change of
// the group's slots, the next scan finds the task again if it still applies.
func (repairer *Repairer) completeIfObsolete(view peer.View, item *task) (isObsolete bool) {
	ownSlot, _ := view.FindSlot(item.id.GetGroup(), view.Self)
	entry, err := repairer.Local.Blobs.GetEntry(item.id)
	isNeeded := err != nil || !entry.IsDeleted && isRecordMissing(entry, item.kind, ownSlot)
	if isNeeded && repairer.Local.CheckVersion(item.id, view.Epoch) == nil {
		return false
	}
	item.state = taskDone
	return true
}

func (repairer *Repairer) restoreReplicas(ctx context.Context, _ peer.View, batch []*task) []writeResult {
	results := make([]writeResult, len(batch))
	var restores sync.WaitGroup
	for index, item := range batch {
		restores.Go(func() {
			ids := []videoid.ID{item.id}
			switch err := repairer.Replicator.RestoreReplicas(ctx, &wire.RestoreRequest{IDs: ids, Source: item.source})[0]; {
			case err == nil:
				results[index].stored = item.slots
			case errors.Is(err, videoid.ErrDeleted):
				// A source answers ErrDeleted for a deletion that was announced to it, even if every tombstone has been lost
				// since. Storing the tombstone here ends the retries.
				repairer.Local.PutTombstones(ids)
			default:
				results[index].isRejected = errors.Is(err, blobstore.ErrFull) || errors.Is(err, blobstore.ErrUnavailable)
			}
		})
	}
	restores.Wait()
	return results
}

// rebuildFragments decodes each video, and writes this node's fragment. The fragments of its neighbors
// are a by-product: a neighbor that does not take one repairs itself.
func (repairer *Repairer) rebuildFragments(ctx context.Context, view peer.View, batch []*task) []writeResult {
	ids, stripes := make([]videoid.ID, len(batch)), make([]*erasure.Stripe, len(batch))
	ownSlots, neighborSlots := make([]clustermap.SlotSet, len(batch)), make([]clustermap.SlotSet, len(batch))
	var rebuilds sync.WaitGroup
	for index, item := range batch {
		ids[index] = item.id
		rebuilds.Go(func() {
			var err error
			if stripes[index], err = repairer.Replicator.EncodeVideo(ctx, replicate.EncodeTask{ID: item.id, Slots: item.slots}); err == nil {
				ownSlot, _ := view.FindSlot(item.id.GetGroup(), view.Self)
				ownSlots[index] = ownSlots[index].With(ownSlot)
				neighborSlots[index] = repairer.breakers.selectSlots(view, item.id.GetGroup(), item.slots.Without(ownSlot))
			}
		})
	}
	rebuilds.Wait()
	putFragments := func(ctx context.Context, slots []clustermap.SlotSet) []clustermap.SlotSet {
		return repairer.Replicator.PutFragments(ctx, view, ids, func(index int) clustermap.SlotSet { return slots[index] }, replicate.SelectFragments(ids, stripes))
	}
	var ownStored []clustermap.SlotSet
	rebuilds.Go(func() { ownStored = putFragments(ctx, ownSlots) })
	startedAt := time.Now()
	neighborCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	neighborStored := putFragments(neighborCtx, neighborSlots)
	duration := time.Since(startedAt)
	rebuilds.Wait()
	results := make([]writeResult, len(batch))
	for index, id := range ids {
		repairer.breakers.recordFailures(view, id.GetGroup(), neighborSlots[index]&^neighborStored[index], duration)
		results[index] = writeResult{stored: ownStored[index] | neighborStored[index], isRejected: ownStored[index] != ownSlots[index]}
	}
	return results
}
