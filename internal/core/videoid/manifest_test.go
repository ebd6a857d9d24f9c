package videoid_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// The expected digests come from a second implementation, github.com/zeebo/blake3 v0.2.4.
func TestGoldenDigests(t *testing.T) {
	for sizeBytes, expected := range map[int]string{
		1025:   "d00278ae47eb27b34faecf67b4fe263f82d5412916c1ffd97c8cb7fb814b8444",
		65536:  "68d647e619a930e7b1082f74f334b0c65a315725569bdc123f0ee11881717bfe",
		65537:  "7c99f9840a73dfcb6e5bfe4ff6d1558acab7e015640790c26411818bdbe17eca",
		102400: "bc3e3d41a1146b069abffad3c0d44860cf664390afce4d9661f7902e7943e085",
		262144: "d57dc906e20d3fd326ffaa85535500486f46a0979f5a323f028dcabfd381fd4a",
	} {
		data := make([]byte, sizeBytes)
		for index := range data {
			data[index] = byte(index % 251)
		}
		if actual := videoid.ComputeDigest(data); hex.EncodeToString(actual[:]) != expected {
			t.Errorf("sizeBytes=%d: actualDigest=%x expectedDigest=%s", sizeBytes, actual, expected)
		}
	}
}

func flipLastBit(data []byte) []byte {
	flipped := bytes.Clone(data)
	flipped[len(flipped)-1] ^= 1
	return flipped
}

func expectMismatch(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, videoid.ErrDigestMismatch) {
		t.Errorf("%s: err=%v, expected ErrDigestMismatch", description, err)
	}
}

func TestManifestAcceptsOnlyTheUploadedChunks(t *testing.T) {
	const chunkBytes = videoid.ChunkBytes
	for sizeBytes, expectedManifestBytes := range map[int]int{1: 0, chunkBytes: 0, chunkBytes + 1: 64, 3 * chunkBytes: 96} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			id, content := videotest.GenerateVideo(1, 0, sizeBytes)
			manifest, _ := videoid.ComputeManifest(content)
			chunks := slices.Collect(slices.Chunk(content, chunkBytes))
			if err := id.VerifyManifest(manifest); err != nil || len(manifest) != expectedManifestBytes || id.GetChunkCount() != len(chunks) {
				t.Fatalf("err=%v manifestBytes=%d chunkCount=%d", err, len(manifest), id.GetChunkCount())
			}
			for index, chunk := range chunks {
				if err := id.VerifyChunk(manifest, index, chunk); err != nil || id.GetChunkBytes(index) != len(chunk) {
					t.Errorf("index=%d: err=%v chunkBytes=%d", index, err, id.GetChunkBytes(index))
				}
				expectMismatch(t, "flipped chunk", id.VerifyChunk(manifest, index, flipLastBit(chunk)))
				expectMismatch(t, "truncated chunk", id.VerifyChunk(manifest, index, chunk[:len(chunk)-1]))
				expectMismatch(t, "previous index", id.VerifyChunk(manifest, index-1, chunk))
				expectMismatch(t, "next index", id.VerifyChunk(manifest, index+1, chunk))
			}
			expectMismatch(t, "longer manifest", id.VerifyManifest(append(bytes.Clone(manifest), 0)))
			if len(manifest) > 0 {
				expectMismatch(t, "flipped manifest", id.VerifyManifest(flipLastBit(manifest)))
				expectMismatch(t, "empty manifest", id.VerifyManifest(nil))
				expectMismatch(t, "manifest as a chunk", id.VerifyChunk(manifest, 0, manifest))
			}
		})
	}
}

func BenchmarkComputeDigest(b *testing.B) {
	for _, sizeBytes := range []int{2000, 8000, 60_000, videoid.ChunkBytes} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			_, content := videotest.GenerateVideo(1, 0, sizeBytes)
			b.SetBytes(int64(sizeBytes))
			for b.Loop() {
				videoid.ComputeDigest(content)
			}
		})
	}
}
