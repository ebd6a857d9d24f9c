package upload

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	maxInFlightChunks = 32 << 20 / videoid.ChunkBytes
	// maxRetainedChunks leaves 64 MiB for the chunks that only a late target still lacks.
	maxRetainedChunks = 3 * maxInFlightChunks
	// maxReplayChunks holds four videos of the mean size. Slow clients can occupy all of it.
	maxReplayChunks  = 32 << 20 / videoid.ChunkBytes
	maxDetachedBytes = 64 << 20
)

// chunkBudget bounds the chunks that a gateway's uploads hold together. A video of less than a chunk counts as
// one, for its fsyncs. An upload asks for one chunk at a time, and the semaphores are FIFO, so waiting uploads
// advance round-robin.
type chunkBudget struct {
	inFlight *semaphore.Weighted // Held until the chunk has a quorum.
	retained *semaphore.Weighted // Held until every target has the chunk or is dropped.
	replay   *semaphore.Weighted // Held while a chunkSource can return the chunk again, or a successor has read it ahead. No upload waits for it.
	// detached counts the bytes that outlive their transfer: an acknowledged video on its way to the remaining targets, and
	// the chunks that a suspended transfer keeps for its successor. No upload waits for it.
	detached *semaphore.Weighted
}

func newChunkBudget() chunkBudget {
	return chunkBudget{
		inFlight: semaphore.NewWeighted(maxInFlightChunks),
		retained: semaphore.NewWeighted(maxRetainedChunks),
		replay:   semaphore.NewWeighted(maxReplayChunks),
		detached: semaphore.NewWeighted(maxDetachedBytes),
	}
}

// acquireChunk takes one unit of inFlight and one of retained.
func (budget chunkBudget) acquireChunk(ctx context.Context) error {
	if err := budget.retained.Acquire(ctx, 1); err != nil {
		return err
	}
	err := budget.inFlight.Acquire(ctx, 1)
	if err != nil {
		budget.retained.Release(1)
	}
	return err
}
