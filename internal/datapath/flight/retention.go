package flight

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ExpireFlights ends the retention of the flights that were last used at or before usedAt.
func (table *Table) ExpireFlights(usedAt time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for table.retained.Len() > 0 && !table.getOldestLocked().usedAt.After(usedAt) {
		table.evictOldestLocked()
	}
}

func (table *Table) retainFlightLocked(finished *flight) {
	finished.usedAt = time.Now()
	finished.retention = table.retained.PushBack(finished)
	table.retainedBytes += finished.getRange().GetSizeBytes()
	for table.retainedBytes > table.options.RetentionBudgetBytes {
		table.evictOldestLocked()
	}
}

func (table *Table) renewRetentionLocked(used *flight) {
	if used.retention != nil {
		used.usedAt = time.Now()
		table.retained.MoveToBack(used.retention)
	}
}

// endRetentionLocked passes the references of the flight's answer to the caller.
func (table *Table) endRetentionLocked(ended *flight) {
	table.retained.Remove(ended.retention)
	table.retainedBytes -= ended.getRange().GetSizeBytes()
	ended.retention = nil
}

func (table *Table) getOldestLocked() *flight { return table.retained.Front().Value.(*flight) }

func (table *Table) evictOldestLocked() {
	oldest := table.getOldestLocked()
	table.endRetentionLocked(oldest)
	chunkRange := oldest.getRange()
	if oldest.readEnd == chunkRange.GetEnd() || oldest.answer.Class == workclass.Batch {
		table.removeFlightLocked(oldest)
		oldest.answer.Release()
		return
	}
	unread := wire.ChunkRange{ID: chunkRange.ID, First: oldest.readEnd, Count: chunkRange.GetEnd() - oldest.readEnd}
	job := &evictionJob{flight: oldest, unread: unread}
	oldest.loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { loop.RunSized(job, int(unread.GetSizeBytes()), workclass.Started) }))
}

// evictionJob moves the unread chunks of a flight to the cache, because a slow or paused client may still come for
// them. The flight can be joined until they are there.
type evictionJob struct {
	flight *flight
	unread wire.ChunkRange
}

// RunOffLoop implements eventloop.Job.
func (job *evictionJob) RunOffLoop() {
	evicted := job.flight
	table := evicted.table
	span := evicted.answer.Span
	span.Chunks = span.Chunks[job.unread.First-evicted.getRange().First:]
	evicted.addToCache(job.unread, span)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeFlightLocked(evicted)
}

// RunOnLoop implements eventloop.Job.
func (job *evictionJob) RunOnLoop(*eventloop.Loop) { job.flight.answer.Release() }
