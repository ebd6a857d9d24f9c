package erasure

import "github.com/coralreel/coralreel/internal/core/videoid"

// ComputeStripeBytes returns the space that the stripe of a video takes, with its manifests, padding and start shards.
// getRecordBytes returns the space that the record of one fragment takes.
func (codec *Codec) ComputeStripeBytes(videoBytes int64, getRecordBytes func(payloadBytes int64) int64) int64 {
	fullShardBytes := int64(codec.getShardBytes(videoid.ChunkBytes))
	partialShardBytes := int64(codec.getShardBytes(int(videoBytes % videoid.ChunkBytes)))
	payloadBytes := videoBytes/videoid.ChunkBytes*fullShardBytes + partialShardBytes
	if videoBytes > videoid.ChunkBytes {
		payloadBytes += (videoBytes + videoid.ChunkBytes - 1) / videoid.ChunkBytes * videoid.DigestBytes
	}
	trailerCount := 0
	if codec.hasStartShardsAtSize(videoBytes) {
		trailerCount = 3 * (codec.getWidth() - 1)
	}
	return int64(codec.fragmentCount-trailerCount)*getRecordBytes(payloadBytes) +
		int64(trailerCount)*getRecordBytes(payloadBytes+1+fullShardBytes)
}

// ComputePayloadBytes is ComputeStripeBytes for a stripe of width, without the overhead of its records.
func ComputePayloadBytes(width int, videoBytes int64) int64 {
	return newLayout(width).ComputeStripeBytes(videoBytes, func(payloadBytes int64) int64 { return payloadBytes })
}
