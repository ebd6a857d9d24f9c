package head

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// The payload of a head has everything that verifies it against the ID, so one disk read serves any of its chunks:
//
//	manifest | chunk 0 | chunk 1 | ...
//
// Its length gives the number of chunks, so heads of every Layout have one format, and no reader needs the writer's.

// GetPayloadBytes returns the length of a head with chunkCount chunks, which is also the offset of the next chunk.
func GetPayloadBytes(id videoid.ID, chunkCount int) int64 {
	return int64(id.GetManifestBytes()) + min(int64(chunkCount)*videoid.ChunkBytes, id.GetSizeBytes())
}

// VerifyPayload fails unless payload is a head of the video, of any length.
func VerifyPayload(id videoid.ID, payload []byte) error {
	manifestBytes := id.GetManifestBytes()
	chunkCount := (len(payload) - manifestBytes + videoid.ChunkBytes - 1) / videoid.ChunkBytes
	if !HasHeads(id) || chunkCount < 1 || int64(len(payload)) != GetPayloadBytes(id, chunkCount) {
		return fmt.Errorf("verify head: video=%s payloadBytes=%d: %w", id.GetLabel(), len(payload), videoid.ErrDigestMismatch)
	}
	manifest := payload[:manifestBytes]
	err := id.VerifyManifest(manifest)
	for index := 0; index < chunkCount && err == nil; index++ {
		err = id.VerifyChunk(manifest, index, payload[GetPayloadBytes(id, index):GetPayloadBytes(id, index+1)])
	}
	return err
}
