package head

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func FuzzVerifyPayloadAcceptsOnlyWholeCorrectChunks(f *testing.F) {
	id, video := videotest.GenerateVideo(1, 0, MinVideoBytes)
	manifest, _ := videoid.ComputeManifest(video)
	longest := slices.Concat(manifest, video, make([]byte, videoid.ChunkBytes))
	for chunkCount := range id.GetChunkCount() + 1 {
		payloadBytes := uint32(GetPayloadBytes(id, chunkCount))
		f.Add(payloadBytes, uint32(0), byte(0))
		f.Add(payloadBytes+1, uint32(0), byte(0))
		f.Add(payloadBytes, uint32(0), byte(1))
		f.Add(payloadBytes, payloadBytes-1, byte(1))
	}
	f.Add(uint32(0), uint32(0), byte(0))
	f.Fuzz(func(t *testing.T, length, offset uint32, difference byte) {
		payload := bytes.Clone(longest[:int(length)%len(longest)])
		if len(payload) > 0 {
			payload[int(offset)%len(payload)] ^= difference
		}
		videoBytes := len(payload) - len(manifest)
		isWhole := videoBytes == len(video) || videoBytes > 0 && videoBytes < len(video) && videoBytes%videoid.ChunkBytes == 0
		if err := VerifyPayload(id, payload); (err == nil) != (isWhole && difference == 0) {
			t.Errorf("payloadBytes=%d difference=%d err=%v", len(payload), difference, err)
		}
	})
}
