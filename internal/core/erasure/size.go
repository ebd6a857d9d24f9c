package erasure

import (
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// ComputeStripeBytes returns the space that the stripe of a video takes, with its manifests, its padding and the heads
// of layout. getRecordBytes returns the space that the record of one fragment takes.
func (codec *Codec) ComputeStripeBytes(videoBytes int64, layout head.Layout, getRecordBytes func(payloadBytes int64) int64) int64 {
	fullShardBytes := int64(codec.getShardBytes(videoid.ChunkBytes))
	partialShardBytes := int64(codec.getShardBytes(int(videoBytes % videoid.ChunkBytes)))
	var manifestBytes int64
	if videoBytes > videoid.ChunkBytes {
		manifestBytes = (videoBytes + videoid.ChunkBytes - 1) / videoid.ChunkBytes * videoid.DigestBytes
	}
	payloadBytes := manifestBytes + videoBytes/videoid.ChunkBytes*fullShardBytes + partialShardBytes
	stripeBytes := int64(codec.fragmentCount) * getRecordBytes(payloadBytes)
	for _, chunkCount := range layout.ListChunkCounts(videoBytes) {
		if chunkCount > 0 {
			trailerBytes := TrailerVersionBytes + manifestBytes + min(int64(chunkCount)*videoid.ChunkBytes, videoBytes)
			stripeBytes += getRecordBytes(payloadBytes+trailerBytes) - getRecordBytes(payloadBytes)
		}
	}
	return stripeBytes
}

// ComputePayloadBytes is ComputeStripeBytes for a stripe of width with the default heads, without the overhead of its records.
func ComputePayloadBytes(width int, videoBytes int64) int64 {
	return newLayout(width).ComputeStripeBytes(videoBytes, head.Layout{}, func(payloadBytes int64) int64 { return payloadBytes })
}
