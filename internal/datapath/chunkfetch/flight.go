package chunkfetch

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ErrAbandoned is the outcome of a flight whose leader was canceled or timed out. Its other requests must start another.
var ErrAbandoned = errors.New("the fetch was abandoned")

// Flight is one fetch of a chunk range, shared by every request for a chunk in it. The first of them, its
// leader, calls RunFetch. Each holds a reference, which keeps the chunks valid until Leave.
type Flight struct {
	Range  wire.ChunkRange
	Answer // Valid after Finish or Wait.

	table *Table
	// Guarded by the table's mutex.
	done           chan struct{} // Nil unless a request joined before Finish.
	referenceCount int
	readEnd        int // No chunk from this index on has been read.
	retention      *list.Element
	usedAt         time.Time
	isCold, isHot  bool
	onHot          func()
}

// Table coalesces fetches chunk by chunk. The ranges of one video's flights never overlap. The zero value
// retains nothing. It is safe for concurrent use.
type Table struct {
	// RetentionBudgetBytes bounds the finished flights that can still be joined.
	RetentionBudgetBytes int64
	// KeepUnread gets the chunks that nobody has read when their flight expires or is evicted.
	KeepUnread func(chunkRange wire.ChunkRange, span localstore.Span)

	mutex         sync.Mutex
	flights       map[videoid.ID][]*Flight
	retained      list.List // Finished flights, least recently used first. Each has a reference of the table's.
	retainedBytes int64
}

// Join returns the flight that covers the first chunk of chunkRange, with a reference. If there is none, the
// caller leads a new one, for as much of the range as no other flight covers.
func (table *Table) Join(chunkRange wire.ChunkRange) (flight *Flight, isLeader bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	others := table.flights[chunkRange.ID]
	if joined := table.joinLocked(others, chunkRange.First); joined != nil {
		return joined, false
	}
	for _, other := range others {
		if other.Range.First > chunkRange.First {
			chunkRange.Count = min(chunkRange.Count, other.Range.First-chunkRange.First)
		}
	}
	if table.flights == nil {
		table.flights = map[videoid.ID][]*Flight{}
	}
	flight = &Flight{Range: chunkRange, table: table, referenceCount: 1, readEnd: chunkRange.First}
	table.flights[chunkRange.ID] = append(others, flight)
	return flight, true
}

// Find returns the flight that covers a chunk, with a reference, or nil.
func (table *Table) Find(id videoid.ID, index int) *Flight {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.joinLocked(table.flights[id], index)
}

// Contains reports whether a flight covers a chunk, without counting as its use.
func (table *Table) Contains(id videoid.ID, index int) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.ContainsFunc(table.flights[id], func(flight *Flight) bool { return flight.HasChunk(index) })
}

func (table *Table) joinLocked(flights []*Flight, index int) *Flight {
	for _, flight := range flights {
		if !flight.HasChunk(index) {
			continue
		}
		if flight.retention != nil {
			flight.usedAt = time.Now()
			table.retained.MoveToBack(flight.retention)
		} else if flight.done == nil {
			flight.done = make(chan struct{})
		}
		flight.referenceCount++
		return flight
	}
	return nil
}

// HasChunk reports whether index is in the flight's range.
func (flight *Flight) HasChunk(index int) bool {
	return flight.Range.First <= index && index < flight.Range.GetEnd()
}

// RunFetch calls Finish with the results of fetch, and returns its error. If fetch panics, the flight is abandoned.
func (flight *Flight) RunFetch(fetch func() (answer Answer, hasLeaderExpired bool)) error {
	answer, hasLeaderExpired := Answer{Err: ErrAbandoned}, true
	defer func() { flight.Finish(answer, hasLeaderExpired) }()
	answer, hasLeaderExpired = fetch()
	return answer.Err
}

// Finish publishes the outcome of the leader's fetch, and takes over the span's references. hasLeaderExpired
// turns a failure into ErrAbandoned.
func (flight *Flight) Finish(answer Answer, hasLeaderExpired bool) {
	table := flight.table
	if flight.Answer = answer; answer.Err != nil && hasLeaderExpired {
		flight.Err = ErrAbandoned
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if flight.done != nil {
		close(flight.done)
	}
	if answer.Err != nil || table.RetentionBudgetBytes == 0 || !slices.Contains(table.flights[flight.Range.ID], flight) {
		table.removeLocked(flight)
		return
	}
	flight.referenceCount++
	flight.usedAt, flight.retention = time.Now(), table.retained.PushBack(flight)
	for table.retainedBytes += flight.Range.GetSizeBytes(); table.retainedBytes > table.RetentionBudgetBytes; {
		table.evictOldestLocked()
	}
}

// Wait returns the error of the fetch, or of ctx.
func (flight *Flight) Wait(ctx context.Context) error {
	if flight.done != nil {
		select {
		case <-flight.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return flight.Err
}

// AppendChunks appends the chunks from first up to end to span, as far as the flight has them, with references of their own.
func (flight *Flight) AppendChunks(span *localstore.Span, first, end int) {
	end = min(end, flight.Range.GetEnd())
	span.Manifest = flight.Span.Manifest
	if len(span.Chunks) == 0 || flight.Span.Generation < span.Generation {
		span.Generation = flight.Span.Generation
	}
	span.Chunks, span.Owners = slices.Grow(span.Chunks, end-first), slices.Grow(span.Owners, end-first)
	for index := first; index < end; index++ {
		chunk, owner := flight.GetChunk(index)
		span.Chunks, span.Owners = append(span.Chunks, chunk), append(span.Owners, owner)
	}
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	flight.readEnd = max(flight.readEnd, end)
}

// GetChunk returns the chunk at index of the video, with a new reference to its buffer.
func (flight *Flight) GetChunk(index int) (chunk []byte, owner *buffer.Buffer) {
	if len(flight.Span.Owners) > 0 {
		owner = flight.Span.Owners[index-flight.Range.First].Retain()
	}
	return flight.Span.Chunks[index-flight.Range.First], owner
}

// Leave gives up a reference.
func (flight *Flight) Leave() {
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	flight.leaveLocked()
}

func (flight *Flight) leaveLocked() {
	if flight.referenceCount--; flight.referenceCount == 0 {
		flight.Span.Release()
	}
}

// Expire drops the retained flights that were last used at or before usedAt.
func (table *Table) Expire(usedAt time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for table.retained.Len() > 0 && !table.getOldestLocked().usedAt.After(usedAt) {
		table.evictOldestLocked()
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

// RemoveVideo is Clear for one video.
func (table *Table) RemoveVideo(id videoid.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for len(table.flights[id]) > 0 {
		table.removeLocked(table.flights[id][0])
	}
}

func (table *Table) getOldestLocked() *Flight { return table.retained.Front().Value.(*Flight) }

func (table *Table) evictOldestLocked() {
	oldest := table.getOldestLocked()
	if unreadCount := oldest.Range.GetEnd() - oldest.readEnd; unreadCount > 0 {
		table.KeepUnread(oldest.GetTail(oldest.readEnd))
	}
	table.removeLocked(oldest)
}

// GetTail returns the chunks from index on. They are valid for as long as the caller's reference to the flight.
func (flight *Flight) GetTail(index int) (wire.ChunkRange, localstore.Span) {
	return wire.ChunkRange{ID: flight.Range.ID, First: index, Count: flight.Range.GetEnd() - index},
		localstore.Span{Manifest: flight.Span.Manifest, Chunks: flight.Span.Chunks[index-flight.Range.First:], Generation: flight.Span.Generation}
}

func (table *Table) removeLocked(removed *Flight) {
	if removed.retention != nil {
		table.retained.Remove(removed.retention)
		table.retainedBytes -= removed.Range.GetSizeBytes()
		removed.retention = nil
		removed.leaveLocked()
	}
	id := removed.Range.ID
	if remaining := slices.DeleteFunc(table.flights[id], func(other *Flight) bool { return other == removed }); len(remaining) > 0 {
		table.flights[id] = remaining
	} else {
		delete(table.flights, id)
	}
}
