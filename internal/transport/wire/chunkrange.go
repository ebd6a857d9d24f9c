package wire

import (
	"fmt"
	"iter"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// MaxRangeChunks bounds a ChunkRange, and with it the memory of one fetch: 4 MiB.
const MaxRangeChunks = 16

// Validate checks that the range lies inside the video and respects MaxRangeChunks.
func (chunkRange ChunkRange) Validate() error {
	chunkCount := chunkRange.ID.GetChunkCount()
	if chunkRange.First < 0 || chunkRange.Count < 0 || chunkRange.Count > MaxRangeChunks || chunkRange.First > chunkCount-chunkRange.Count {
		return fmt.Errorf("invalid chunk range: first=%d count=%d chunkCount=%d", chunkRange.First, chunkRange.Count, chunkCount)
	}
	return nil
}

// GetEnd returns the index that follows the last chunk.
func (chunkRange ChunkRange) GetEnd() int { return chunkRange.First + chunkRange.Count }

// GetSizeBytes returns the number of video bytes in the range.
func (chunkRange ChunkRange) GetSizeBytes() int64 {
	return min(int64(chunkRange.Count)*videoid.ChunkBytes, chunkRange.ID.GetSizeBytes()-int64(chunkRange.First)*videoid.ChunkBytes)
}

// SplitVideo yields the largest valid ranges that cover a video, in order.
func SplitVideo(id videoid.ID) iter.Seq[ChunkRange] {
	return func(yield func(ChunkRange) bool) {
		for first := 0; first < id.GetChunkCount(); first += MaxRangeChunks {
			if !yield(ChunkRange{ID: id, First: first, Count: min(MaxRangeChunks, id.GetChunkCount()-first)}) {
				return
			}
		}
	}
}

// Validate checks the range, the mode and the priority.
func (request *ReadChunksRequest) Validate() error {
	if request.Mode > ReadModeParent || request.Priority >= PriorityCount {
		return fmt.Errorf("invalid read request: mode=%d priority=%d", request.Mode, request.Priority)
	}
	return request.Range.Validate()
}
