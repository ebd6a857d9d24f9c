// Package erasure maps a video to the fragments of one Reed-Solomon stripe, and back.
//
// With width w, a stripe has 3w fragments, and any 2w-3 of them determine the video. Each chunk is
// coded alone: it is split into 2w-3 equal data shards, the last ones padded with zeros, and the
// code adds the parity shards. The payload of fragment i is
//
//	manifest | shard i of chunk 0 | shard i of chunk 1 | ...
//
// so a range of chunks is one contiguous range in every fragment. Fragments are a deterministic
// function of the video and the Profile.
package erasure

import "github.com/coralreel/coralreel/internal/core/videoid"

// Profile identifies an encoding, and is stored with each fragment. From the high byte to the low:
// layout, matrix type, data fragment count, fragment count.
type Profile uint32

const (
	layoutChunkStriped = 1
	matrixCauchy       = 1
)

// GetProfile returns the profile of the fragments that the codec reads and writes.
func (codec *Codec) GetProfile() Profile {
	return Profile(layoutChunkStriped<<24 | matrixCauchy<<16 | codec.dataCount<<8 | codec.fragmentCount)
}

// GetShardRange returns the location, in a fragment's payload, of the shards of chunkCount chunks.
func (codec *Codec) GetShardRange(id videoid.ID, firstChunk, chunkCount int) (offset, length int64) {
	fullShardBytes := int64(codec.getShardBytes(videoid.ChunkBytes))
	lastShardBytes := int64(codec.getShardBytes(id.GetChunkBytes(firstChunk + chunkCount - 1)))
	return int64(id.GetManifestBytes()) + int64(firstChunk)*fullShardBytes, int64(chunkCount-1)*fullShardBytes + lastShardBytes
}

// GetFragmentBytes returns the length of the payload of each of the video's fragments.
func (codec *Codec) GetFragmentBytes(id videoid.ID) int64 {
	offset, length := codec.GetShardRange(id, 0, id.GetChunkCount())
	return offset + length
}

func (codec *Codec) getShardBytes(chunkBytes int) int {
	return (chunkBytes + codec.dataCount - 1) / codec.dataCount
}
