package erasure

import (
	"bytes"
	"slices"

	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A fragment record may end with a trailer, which is outside the fragment's checksum and the stripe's fingerprint:
//
//	fragment payload | TrailerVersion (1 byte) | content

// TrailerVersion identifies the content of a trailer.
type TrailerVersion byte

const (
	// TrailerStartShard is a copy of the first shard of a fragment in the next region. All but the last of a region's
	// holders have one, so a region has 2w-1 shards of chunk 0. It is written only until the format allows heads.
	TrailerStartShard TrailerVersion = 1
	// TrailerHead is the payload of a head (package head). Writing it needs clustermap.FormatVersion4.
	TrailerHead TrailerVersion = 2

	// TrailerVersionBytes is the length of a trailer without its content.
	TrailerVersionBytes = 1
)

// GetParts returns the parts of the trailer with content.
func (version TrailerVersion) GetParts(content []byte) [][]byte {
	return [][]byte{{byte(version)}, content}
}

// ParseContent returns the content of trailer, unless that has another version.
func (version TrailerVersion) ParseContent(trailer []byte) (content []byte, isValid bool) {
	return bytes.CutPrefix(trailer, []byte{byte(version)})
}

func (codec *Codec) getWidth() int { return codec.fragmentCount / 3 }

// GetStartShardBytes returns the length of a start shard.
func (codec *Codec) GetStartShardBytes() int64 { return int64(codec.getShardBytes(videoid.ChunkBytes)) }

// FindStartShard returns the index of the fragment whose first shard is the start shard of fragment, if that can have one.
func (codec *Codec) FindStartShard(id videoid.ID, fragment int) (source int, exists bool) {
	width := codec.getWidth()
	return (fragment + width) % codec.fragmentCount, head.HasHeads(id) && codec.dataCount > width && fragment%width != width-1
}

// FindStartShardHolder is the inverse of FindStartShard.
func (codec *Codec) FindStartShardHolder(id videoid.ID, source int) (fragment int, exists bool) {
	fragment = (source + codec.fragmentCount - codec.getWidth()) % codec.fragmentCount
	_, exists = codec.FindStartShard(id, fragment)
	return fragment, exists
}

// GetRecordBytes returns the length of a fragment's payload with its trailer, for a head of headChunkCount, which may be 0.
func (codec *Codec) GetRecordBytes(id videoid.ID, headChunkCount int) int64 {
	if headChunkCount == 0 {
		return codec.GetFragmentBytes(id)
	}
	return codec.GetFragmentBytes(id) + TrailerVersionBytes + head.GetPayloadBytes(id, headChunkCount)
}

// KeepHeads makes the stripe fill Heads for its selected fragments. It precedes the first AppendChunk.
func (stripe *Stripe) KeepHeads(layout head.Layout, manifest videoid.Manifest) {
	for fragment, payload := range stripe.Fragments {
		if chunkCount := layout.GetSlotChunkCount(stripe.id, stripe.codec.getWidth(), fragment); payload != nil && chunkCount > 0 {
			headBytes := head.GetPayloadBytes(stripe.id, chunkCount)
			stripe.Heads[fragment] = append(slices.Grow([]byte(nil), int(headBytes))[:0:headBytes], manifest...)
		}
	}
}

// KeepStartShards is KeepHeads for a cluster whose format allows only start shards, which then replace the heads.
func (stripe *Stripe) KeepStartShards() { stripe.needsStartShards = true }

// appendToHeads adds the next chunk to each head that has capacity for it. shards are those of chunk.
func (stripe *Stripe) appendToHeads(chunk []byte, shards [][]byte) {
	if stripe.needsStartShards {
		stripe.needsStartShards = false
		for fragment, payload := range stripe.Fragments {
			if source, exists := stripe.codec.FindStartShard(stripe.id, fragment); exists && payload != nil {
				stripe.Heads[fragment] = slices.Clip(bytes.Clone(shards[source][:stripe.codec.GetStartShardBytes()]))
			}
		}
	}
	for fragment, payload := range stripe.Heads {
		if len(payload) < cap(payload) {
			stripe.Heads[fragment] = append(payload, chunk...)
		}
	}
}
