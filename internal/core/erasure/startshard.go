package erasure

import (
	"bytes"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A start shard is a copy of one shard of chunk 0, which the holder of a fragment in another region
// keeps. All but the last of a region's holders have one, so a region has 2w-1 shards of that chunk, and
// decodes it without any one holder. It is stored as the trailer of its holder's fragment record:
//
//	fragment payload | trailerVersion (1 byte) | start shard
//
// The trailer is optional, and outside the fragment's checksum and the stripe's fingerprint.
const (
	trailerVersion = 1
	// minStartShardVideoBytes is the size of the smallest video with start shards. They take about 1.6 chunks.
	minStartShardVideoBytes = 2_000_000
)

func (codec *Codec) getWidth() int { return codec.fragmentCount / 3 }

// HasStartShards reports whether the video's stripe has start shards. At width 3 a region needs none.
func (codec *Codec) HasStartShards(id videoid.ID) bool {
	return codec.hasStartShardsAtSize(id.GetSizeBytes())
}

func (codec *Codec) hasStartShardsAtSize(videoBytes int64) bool {
	return videoBytes >= minStartShardVideoBytes && codec.dataCount > codec.getWidth()
}

func (codec *Codec) getStartShardBytes(id videoid.ID) int {
	if !codec.HasStartShards(id) {
		return 0
	}
	return codec.getShardBytes(videoid.ChunkBytes)
}

// FindStartShard returns the index of the fragment whose first shard is the start shard of fragment.
func (codec *Codec) FindStartShard(id videoid.ID, fragment int) (source int, exists bool) {
	width := codec.getWidth()
	return (fragment + width) % codec.fragmentCount, codec.HasStartShards(id) && fragment%width != width-1
}

// FindStartShardHolder is the inverse of FindStartShard.
func (codec *Codec) FindStartShardHolder(id videoid.ID, source int) (fragment int, exists bool) {
	fragment = (source + codec.fragmentCount - codec.getWidth()) % codec.fragmentCount
	_, exists = codec.FindStartShard(id, fragment)
	return fragment, exists
}

// GetTrailerRange returns the location of the trailer in a fragment record that has one.
func (codec *Codec) GetTrailerRange(id videoid.ID) (offset, length int64) {
	return codec.GetFragmentBytes(id), 1 + int64(codec.getShardBytes(videoid.ChunkBytes))
}

// GetTrailerParts returns the parts of the trailer for startShard, or nil unless the fragment has a start shard of that length.
func (codec *Codec) GetTrailerParts(id videoid.ID, fragment int, startShard []byte) [][]byte {
	if _, exists := codec.FindStartShard(id, fragment); !exists || len(startShard) != codec.getStartShardBytes(id) {
		return nil
	}
	return [][]byte{{trailerVersion}, startShard}
}

// ParseTrailer returns the start shard in trailer, unless its version is unknown.
func ParseTrailer(trailer []byte) (startShard []byte, isValid bool) {
	return bytes.CutPrefix(trailer, []byte{trailerVersion})
}

// keepStartShards copies the start shards of the selected fragments from the shards of chunk 0.
func (stripe *Stripe) keepStartShards(shards [][]byte) {
	for fragment, startShard := range stripe.StartShards {
		source, _ := stripe.codec.FindStartShard(stripe.id, fragment)
		copy(startShard, shards[source])
	}
}
