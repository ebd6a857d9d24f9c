// Package chunkfetch has what both sides of a read use to get chunks: the table that coalesces
// concurrent fetches (flight.go), and the hedged call to other nodes (call.go).
package chunkfetch

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// FetchFunc returns the verified chunks of a range. ctx ends once nobody waits for them.
type FetchFunc func(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error)

// Flight is one fetch of a chunk range, shared by every request for a chunk in it. Each of those holds a
// reference, which it gives up with Leave.
type Flight struct {
	Range wire.ChunkRange

	table  *Table
	cancel context.CancelFunc
	done   chan struct{}
	span   localstore.Span // Valid, as is err, once done is closed.
	err    error

	// Guarded by the table's mutex.
	referenceCount int
	onLastLeave    func()
	isFinished     bool
	retention      *list.Element
	usedAt         time.Time
}

// GetDone returns a channel that is closed once the fetch has ended.
func (flight *Flight) GetDone() <-chan struct{} { return flight.done }

// Wait returns the chunks of Range.
func (flight *Flight) Wait(ctx context.Context) (localstore.Span, error) {
	select {
	case <-flight.done:
		return flight.span, flight.err
	case <-ctx.Done():
		return localstore.Span{}, ctx.Err()
	}
}

// Leave gives up a reference. The last one cancels a fetch that is still running.
func (flight *Flight) Leave() {
	table := flight.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if flight.referenceCount--; flight.referenceCount > 0 {
		return
	}
	if !flight.isFinished {
		flight.cancel()
		table.removeLocked(flight)
	}
	if flight.onLastLeave != nil {
		flight.onLastLeave()
		flight.onLastLeave = nil
	}
}

// Table coalesces fetches chunk by chunk. The ranges of one video's flights never overlap. It is safe
// for concurrent use.
type Table struct {
	workers              *workers.Pool
	retentionBudgetBytes int64

	mutex         sync.Mutex
	flights       map[videoid.ID][]*Flight
	retained      list.List // Finished flights, least recently used first.
	retainedBytes int64
}

// NewTable returns a Table in which up to retentionBudgetBytes of finished flights can still be joined.
func NewTable(pool *workers.Pool, retentionBudgetBytes int64) *Table {
	return &Table{workers: pool, retentionBudgetBytes: retentionBudgetBytes, flights: map[videoid.ID][]*Flight{}}
}

// Find returns the flight that covers a chunk, with a reference, or nil.
func (table *Table) Find(id videoid.ID, index int) *Flight {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.joinLocked(id, index)
}

// Start returns the flight that covers the first chunk of chunkRange, with a reference. If there is none,
// it runs fetch for as much of the range as no other flight covers. release, unless it is nil, runs once
// this call no longer keeps any chunk in memory.
func (table *Table) Start(chunkRange wire.ChunkRange, fetch FetchFunc, release func()) *Flight {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if joined := table.joinLocked(chunkRange.ID, chunkRange.First); joined != nil {
		if release != nil {
			release()
		}
		return joined
	}
	for _, other := range table.flights[chunkRange.ID] {
		if other.Range.First > chunkRange.First {
			chunkRange.Count = min(chunkRange.Count, other.Range.First-chunkRange.First)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &Flight{Range: chunkRange, table: table, cancel: cancel, done: make(chan struct{}), referenceCount: 1, onLastLeave: release}
	table.flights[chunkRange.ID] = append(table.flights[chunkRange.ID], started)
	table.workers.Go(func() {
		started.span, started.err = fetch(ctx, chunkRange)
		table.finishFlight(started)
	})
	return started
}

// Collect returns a non-empty chunkRange from the flights that cover it, and starts those that are missing.
func (table *Table) Collect(ctx context.Context, chunkRange wire.ChunkRange, fetch FetchFunc) (collected localstore.Span, err error) {
	var flights []*Flight
	for next := chunkRange.First; next < chunkRange.GetEnd(); {
		joined := table.Start(wire.ChunkRange{ID: chunkRange.ID, First: next, Count: chunkRange.GetEnd() - next}, fetch, nil)
		defer joined.Leave()
		flights, next = append(flights, joined), joined.Range.GetEnd()
	}
	for _, joined := range flights {
		span, err := joined.Wait(ctx)
		if err != nil {
			return localstore.Span{}, err
		}
		first, end := max(chunkRange.First, joined.Range.First), min(chunkRange.GetEnd(), joined.Range.GetEnd())
		collected.Manifest = span.Manifest
		collected.Chunks = append(collected.Chunks, span.Chunks[first-joined.Range.First:end-joined.Range.First]...)
	}
	return collected, nil
}

// Expire drops the retained flights that were last used at or before usedAt.
func (table *Table) Expire(usedAt time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for table.retained.Len() > 0 && !table.getOldestLocked().usedAt.After(usedAt) {
		table.removeLocked(table.getOldestLocked())
	}
}

// Clear removes every flight. A running one still answers the holders of its references, but is not retained.
func (table *Table) Clear() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for table.retained.Len() > 0 {
		table.removeLocked(table.getOldestLocked())
	}
	clear(table.flights)
}

// RemoveVideo drops the retained flights of a video.
func (table *Table) RemoveVideo(id videoid.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, candidate := range slices.Clone(table.flights[id]) {
		if candidate.retention != nil {
			table.removeLocked(candidate)
		}
	}
}

func (table *Table) joinLocked(id videoid.ID, index int) *Flight {
	for _, candidate := range table.flights[id] {
		if candidate.Range.First <= index && index < candidate.Range.GetEnd() {
			if candidate.retention != nil {
				candidate.usedAt = time.Now()
				table.retained.MoveToBack(candidate.retention)
			}
			candidate.referenceCount++
			return candidate
		}
	}
	return nil
}

func (table *Table) finishFlight(finished *Flight) {
	defer close(finished.done)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	finished.isFinished = true
	if finished.err != nil || !slices.Contains(table.flights[finished.Range.ID], finished) || table.retentionBudgetBytes == 0 {
		table.removeLocked(finished)
		return
	}
	finished.usedAt, finished.retention = time.Now(), table.retained.PushBack(finished)
	table.retainedBytes += finished.Range.GetSizeBytes()
	for table.retainedBytes > table.retentionBudgetBytes {
		table.removeLocked(table.getOldestLocked())
	}
}

func (table *Table) getOldestLocked() *Flight { return table.retained.Front().Value.(*Flight) }

func (table *Table) removeLocked(removed *Flight) {
	if removed.retention != nil {
		table.retained.Remove(removed.retention)
		table.retainedBytes -= removed.Range.GetSizeBytes()
		removed.retention = nil
	}
	id := removed.Range.ID
	if remaining := slices.DeleteFunc(table.flights[id], func(other *Flight) bool { return other == removed }); len(remaining) > 0 {
		table.flights[id] = remaining
	} else {
		delete(table.flights, id)
	}
}
