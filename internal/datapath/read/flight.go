package read

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// retentionPeriod keeps rebuilt chunks after their last use for longer than heat reports and a
	// promotion take, so that a viral video is rebuilt once.
	retentionPeriod = 4 * time.Second
	// retentionBudgetBytes bounds the retained chunks. It holds the largest usual video.
	retentionBudgetBytes = 96 << 20
)

// flight is one fetch of a chunk range, shared by every request for a chunk in it.
type flight struct {
	chunkRange wire.ChunkRange
	done       chan struct{}
	span       localstore.Span // Valid, as is err, once done is closed.
	err        error
	// reservation is used only by the streams of a gateway.
	reservation reservation

	retention *list.Element // Guarded by the table's mutex, as is usedAt.
	usedAt    time.Time
}

func (flight *flight) wait(ctx context.Context) error {
	select {
	case <-flight.done:
		return flight.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// flightTable coalesces fetches chunk by chunk. The ranges of one video's flights never overlap.
type flightTable struct {
	mutex         sync.Mutex
	flights       map[videoid.ID][]*flight
	retained      list.List // Finished flights, least recently used first.
	retainedBytes int64
}

func newFlightTable() *flightTable { return &flightTable{flights: map[videoid.ID][]*flight{}} }

// joinFlight returns the flight that covers the first chunk of chunkRange. If there is none, it creates
// one for as much of the range as no other covers, and the caller must finish it.
func (table *flightTable) joinFlight(chunkRange wire.ChunkRange) (joined *flight, isNew bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if joined = table.findLocked(chunkRange.ID, chunkRange.First); joined != nil {
		return joined, false
	}
	for _, other := range table.flights[chunkRange.ID] {
		if other.chunkRange.First > chunkRange.First {
			chunkRange.Count = min(chunkRange.Count, other.chunkRange.First-chunkRange.First)
		}
	}
	joined = &flight{chunkRange: chunkRange, done: make(chan struct{})}
	table.flights[chunkRange.ID] = append(table.flights[chunkRange.ID], joined)
	return joined, true
}

// findFlight returns the flight that covers a chunk, or nil.
func (table *flightTable) findFlight(id videoid.ID, index int) *flight {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.findLocked(id, index)
}

func (table *flightTable) findLocked(id videoid.ID, index int) *flight {
	for _, candidate := range table.flights[id] {
		if candidate.chunkRange.First <= index && index < candidate.chunkRange.GetEnd() {
			if candidate.retention != nil {
				candidate.usedAt = time.Now()
				table.retained.MoveToBack(candidate.retention)
			}
			return candidate
		}
	}
	return nil
}

// finishFlight publishes a flight's outcome. A retained flight goes on answering joinFlight.
func (table *flightTable) finishFlight(finished *flight, span localstore.Span, err error, isRetained bool) {
	finished.span, finished.err = span, err
	table.mutex.Lock()
	if isRetained && err == nil {
		finished.usedAt, finished.retention = time.Now(), table.retained.PushBack(finished)
		table.retainedBytes += finished.chunkRange.GetSizeBytes()
		for table.retainedBytes > retentionBudgetBytes {
			table.removeLocked(table.retained.Front().Value.(*flight))
		}
	} else {
		table.removeLocked(finished)
	}
	table.mutex.Unlock()
	close(finished.done)
}

func (table *flightTable) removeLocked(removed *flight) {
	if removed.retention != nil {
		table.retained.Remove(removed.retention)
		table.retainedBytes -= removed.chunkRange.GetSizeBytes()
		removed.retention = nil
	}
	id := removed.chunkRange.ID
	if remaining := slices.DeleteFunc(table.flights[id], func(other *flight) bool { return other == removed }); len(remaining) > 0 {
		table.flights[id] = remaining
	} else {
		delete(table.flights, id)
	}
}

func (table *flightTable) expire(now time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for table.retained.Len() > 0 {
		oldest := table.retained.Front().Value.(*flight)
		if now.Sub(oldest.usedAt) < retentionPeriod {
			return
		}
		table.removeLocked(oldest)
	}
}

func (table *flightTable) removeVideo(id videoid.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, candidate := range slices.Clone(table.flights[id]) {
		if candidate.retention != nil {
			table.removeLocked(candidate)
		}
	}
}

// collectRange returns a non-empty chunkRange from the flights that cover it. It calls run, which must
// finish the flight, for each one that it has to create.
func (table *flightTable) collectRange(ctx context.Context, chunkRange wire.ChunkRange, run func(*flight)) (localstore.Span, error) {
	var flights []*flight
	for next := chunkRange.First; next < chunkRange.GetEnd(); {
		joined, isNew := table.joinFlight(wire.ChunkRange{ID: chunkRange.ID, First: next, Count: chunkRange.GetEnd() - next})
		flights, next = append(flights, joined), joined.chunkRange.GetEnd()
		if isNew && next < chunkRange.GetEnd() {
			go run(joined)
		} else if isNew {
			run(joined)
		}
	}
	var span localstore.Span
	for _, joined := range flights {
		if err := joined.wait(ctx); err != nil {
			return localstore.Span{}, err
		}
		first, end := max(chunkRange.First, joined.chunkRange.First), min(chunkRange.GetEnd(), joined.chunkRange.GetEnd())
		span.Manifest = joined.span.Manifest
		span.Chunks = append(span.Chunks, joined.span.Chunks[first-joined.chunkRange.First:end-joined.chunkRange.First]...)
	}
	return span, nil
}
