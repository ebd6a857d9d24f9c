package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/partialsum"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxBatchTaskCount keeps each burst of rebuilds short beside client reads.
const maxBatchTaskCount = 64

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
	var batches sync.WaitGroup
	defer batches.Wait()
	startedAt := time.Now()
	for rank, margin := 0, 0; len(pending) > 0; {
		var batch []*task
		batch, pending = cutTaskBatch(pending, view.GetCodec, int64(repairer.limiter.Load().Burst()))
		// The running batches finish before the rank or the margin changes. Meanwhile the neighbors write this node's
		// fragments of the next rank, and no video overtakes one with a lower margin.
		if batch[0].rank != rank || batch[0].margin != margin {
			batches.Wait()
			if rank == 0 && batch[0].rank > 0 && slices.ContainsFunc(batch, isLargeVideo) {
				repairer.waitForNeighbors(ctx, current, batch[0], time.Since(startedAt))
			}
			rank, margin = batch[0].rank, batch[0].margin
		}
		costBytes := repairer.window.reserveBytes(ctx, batch, countWrittenBytes(view.GetCodec, batch))
		if ctx.Err() != nil {
			return
		}
		batch = repairer.selectDueTasks(view, current, batch)
		writtenBytes := countWrittenBytes(view.GetCodec, batch)
		repairer.waitForRebuildBudget(ctx, len(batch), writtenBytes)
		batches.Go(func() {
			defer repairer.window.releaseBytes(costBytes)
			if startedAt := time.Now(); repairer.executeBatch(ctx, view, batch) {
				repairer.window.recordLatency(costBytes, writtenBytes, time.Since(startedAt), repairer.HasMemoryShortage())
			}
		})
	}
}

// isLargeVideo reports a video whose repair costs bytes rather than messages.
func isLargeVideo(item *task) bool { return item.id.GetChunkCount() > 1 }

// waitForNeighbors precedes the first task that a neighbor ranks lower, so that each video is rebuilt once. It returns
// when the neighbors have stopped writing this node's records of the page, when they have had as long as this node took
// for its own tasks, or when more urgent buckets wait.
func (repairer *Repairer) waitForNeighbors(ctx context.Context, current page, next *task, ownDuration time.Duration) {
	idleTimeout := max(peer.LagTimeout, 2*repairer.window.getLastLatency())
	deadline, progressAt, lastCount := time.Now().Add(idleTimeout+ownDuration), time.Now(), 0
	for time.Since(progressAt) < idleTimeout && time.Now().Before(deadline) &&
		repairer.backlog.getCurrentMargin(next) <= repairer.backlog.getMarginLimit(current, next.kind, time.Now()) {
		getOwnCount, ownCount := repairer.newOwnCounter(), 0
		for _, counted := range current.buckets {
			ownCount += getOwnCount(counted.bucketKey)
		}
		if ownCount > lastCount {
			progressAt, lastCount = time.Now(), ownCount
		}
		if repairer.backlog.countMissingRecords(getOwnCount) == 0 || !wait.Sleep(ctx, idleTimeout/8) {
			return
		}
	}
}

// cutTaskBatch returns a prefix of tasks with one kind, rank and run, and the rest. Unless it is a single
// task, the prefix writes at most maxWrittenBytes.
func cutTaskBatch(tasks []*task, getCodec func(group uint32) *erasure.Codec, maxWrittenBytes int64) (batch, rest []*task) {
	if batch = tasks[:min(len(tasks), maxBatchTaskCount)]; batch[0].slots.Count() == 1 && batch[0].sumSources != 0 {
		maxWrittenBytes = min(maxWrittenBytes, partialsum.MaxCallBytes) // Sums hold no whole video in memory.
	} else {
		batch, _ = replicate.CutBatch(batch, func(item *task) videoid.ID { return item.id })
	}
	var writtenBytes int64
	for index, item := range batch {
		writtenBytes += int64(item.slots.Count()) * getRecordBytes(getCodec, item)
		if index > 0 && (writtenBytes > maxWrittenBytes || item.kind != batch[0].kind || item.rank != batch[0].rank || item.run != batch[0].run) {
			return tasks[:index], tasks[index:]
		}
	}
	return batch, tasks[len(batch):]
}

func getRecordBytes(getCodec func(group uint32) *erasure.Codec, item *task) int64 {
	if item.kind == blobstore.KindReplica {
		return item.id.GetSizeBytes()
	}
	return getCodec(item.id.GetGroup()).GetFragmentBytes(item.id)
}

func countWrittenBytes(getCodec func(group uint32) *erasure.Codec, batch []*task) (writtenBytes int64) {
	for _, item := range batch {
		writtenBytes += int64(item.slots.Count()) * getRecordBytes(getCodec, item)
	}
	return writtenBytes
}

// selectDueTasks removes the tasks that are obsolete, or that yield to a more urgent bucket.
func (repairer *Repairer) selectDueTasks(view peer.View, current page, batch []*task) []*task {
	marginLimit := repairer.backlog.getMarginLimit(current, batch[0].kind, time.Now())
	return slices.DeleteFunc(batch, func(item *task) bool {
		if item.demand.shouldAwaitDemotion(view, item.id) && canDemote(view, item.id.GetGroup()) {
			item.state = taskSuperseded
			return true
		}
		return repairer.backlog.getCurrentMargin(item) > marginLimit || repairer.completeIfObsolete(view, item)
	})
}

// executeBatch reports whether it has written any record.
func (repairer *Repairer) executeBatch(ctx context.Context, view peer.View, batch []*task) (hasWritten bool) {
	if len(batch) == 0 {
		return false
	}
	kind := batch[0].kind
	write := repairer.rebuildFragments
	if kind == blobstore.KindReplica {
		write = repairer.restoreReplicas
	}
	var writtenBytes int64
	var completedCount, rejectedCount int
	for index, result := range write(ctx, view, batch) {
		item := batch[index]
		repairer.repairedCount.Add(float64(result.stored.Count()))
		writtenBytes += int64(result.stored.Count()) * getRecordBytes(view.GetCodec, item)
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
	return writtenBytes > 0
}

// completeIfObsolete completes a task whose record this node has or no longer needs. After a change of
// the group's slots, the next scan finds the task again if it still applies.
func (repairer *Repairer) completeIfObsolete(view peer.View, item *task) (isObsolete bool) {
	ownSlot, _ := view.FindSlot(item.id.GetGroup(), view.Self)
	entry, err := repairer.Local.Blobs.GetEntry(item.id)
	isNeeded := err != nil || !entry.IsDeleted && isRecordMissing(entry, item.kind, ownSlot)
	if isNeeded && repairer.Local.CheckSlotList(item.id, view.Epoch) == nil {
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
