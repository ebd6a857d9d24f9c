package read

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// budgetPartBytes is the size of each of the four parts of a memoryBudget.
const budgetPartBytes = 64 << 20

// memoryBudget bounds the ranges that all streams are fetching or sending. A stream waits only for the one
// chunk that it needs now, in the queue of its source, so a hot read never waits for a cold one.
type memoryBudget struct {
	replica, hotResolver, resolver, extra *semaphore.Weighted
}

func newMemoryBudget() memoryBudget {
	newPart := func() *semaphore.Weighted { return semaphore.NewWeighted(budgetPartBytes) }
	return memoryBudget{newPart(), newPart(), newPart(), newPart()}
}

// reservation is one stream's share of a memoryBudget.
type reservation struct {
	part                   *semaphore.Weighted // Has chunkBytes reserved, unless it is nil.
	chunkBytes, extraBytes int64
}

// tryExtraChunks reserves the chunks of a range beyond its first, if there is room for them.
func (reserved *reservation) tryExtraChunks(budget *memoryBudget, chunkCount int) bool {
	if chunkCount == 0 || !budget.extra.TryAcquire(int64(chunkCount)*videoid.ChunkBytes) {
		return false
	}
	reserved.extraBytes = int64(chunkCount) * videoid.ChunkBytes
	return true
}

// tryLeaveQueue moves the reservation of a fetched first chunk to the part that no stream waits for, if there is room.
func (reserved *reservation) tryLeaveQueue(budget *memoryBudget) bool {
	if reserved.part != nil && budget.extra.TryAcquire(reserved.chunkBytes) {
		reserved.extraBytes += reserved.chunkBytes
		reserved.releaseChunk()
	}
	return reserved.part == nil
}

func (reserved *reservation) releaseChunk() {
	if reserved.part != nil {
		reserved.part.Release(reserved.chunkBytes)
		reserved.part = nil
	}
}

func (reserved *reservation) release(budget *memoryBudget) {
	if reserved.releaseChunk(); reserved.extraBytes > 0 {
		budget.extra.Release(reserved.extraBytes)
		reserved.extraBytes = 0
	}
}

// reserveChunk moves the reservation of the stream's first chunk to part, once that has room.
func (stream *stream) reserveChunk(ctx context.Context, part *semaphore.Weighted) error {
	reserved, chunkBytes := &stream.reservation, int64(stream.id.GetChunkBytes(0))
	if reserved.part == part {
		return nil
	}
	if reserved.releaseChunk(); !part.TryAcquire(chunkBytes) {
		ctx, cancel := stream.applyDeadline(ctx, stream.priority == wire.PriorityNew)
		defer cancel()
		if part.Acquire(ctx, chunkBytes) != nil {
			return context.Cause(ctx)
		}
	}
	reserved.part, reserved.chunkBytes = part, chunkBytes
	return nil
}
