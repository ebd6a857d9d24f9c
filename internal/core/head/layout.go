// Package head says which nodes keep a whole copy of a cold video's first chunks, and how long those copies are.
//
// One disk read serves a head, where a rebuild takes one per data fragment. A head is recomputable, so the layout
// affects cost only: nodes may disagree on it, and the durability rule never counts a head.
package head

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// MinVideoBytes is the size of the smallest video with heads.
const MinVideoBytes = 2_000_000

// Layout describes the heads of every video. In the zero value, each region has a head of one chunk.
type Layout struct {
	// SizeBytes is stripe.head_bytes. It is rounded up to whole chunks.
	SizeBytes int64
	// RegionCount is the number of regions whose head has SizeBytes, or 0 for all. The other heads have one chunk.
	RegionCount int
}

// HasHeads reports whether the video is large enough for heads.
func HasHeads(id videoid.ID) bool { return id.GetSizeBytes() >= MinVideoBytes }

// GetPosition returns the position, among the slots of each region, of the primary that has the video's head.
// It is the primary that routing.Router prefers.
func GetPosition(id videoid.ID) int {
	return id.GetBucket() * clustermap.PrimaryCount / videoid.BucketCount
}

// IsHeadSlot reports whether the holder of slot, in a group of width, keeps a head of the video.
func IsHeadSlot(id videoid.ID, width, slot int) bool {
	return HasHeads(id) && slot%width == GetPosition(id)
}

// GetPrefetchBytes returns the length of the prefetch that one disk read serves. It is at least one chunk, also for a
// video that is shorter.
func (layout Layout) GetPrefetchBytes(id videoid.ID) int64 {
	return max(min(int64(layout.GetMaxChunkCount(id))*videoid.ChunkBytes, id.GetSizeBytes()), videoid.ChunkBytes)
}

// GetMaxChunkCount returns the length of the video's longest head, or 0 if it has none.
func (layout Layout) GetMaxChunkCount(id videoid.ID) int {
	return layout.ListChunkCounts(id.GetSizeBytes())[0]
}

// ListChunkCounts returns the lengths of the heads of a video of videoBytes, the longest first. They are 0 if it has none.
func (layout Layout) ListChunkCounts(videoBytes int64) (chunkCounts [clustermap.RegionCount]int) {
	if videoBytes < MinVideoBytes {
		return chunkCounts
	}
	for rank := range chunkCounts {
		chunkCounts[rank] = 1
		if layout.RegionCount == 0 || rank < layout.RegionCount {
			chunkCounts[rank] = int((min(max(layout.SizeBytes, 1), videoBytes) + videoid.ChunkBytes - 1) / videoid.ChunkBytes)
		}
	}
	return chunkCounts
}

// GetChunkCount returns the length of the video's head in region, or 0 if it has none. The video's hash selects the
// regions with the longest heads, so all regions store equally much.
func (layout Layout) GetChunkCount(id videoid.ID, region int) int {
	return layout.ListChunkCounts(id.GetSizeBytes())[(int(id.GetHash()%clustermap.RegionCount)+region)%clustermap.RegionCount]
}

// GetSlotChunkCount returns the length of the head that the holder of slot keeps, in a group of width, or 0.
func (layout Layout) GetSlotChunkCount(id videoid.ID, width, slot int) int {
	if !IsHeadSlot(id, width, slot) {
		return 0
	}
	return layout.GetChunkCount(id, slot/width)
}
