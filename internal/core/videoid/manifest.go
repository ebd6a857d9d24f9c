package videoid

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

const (
	// ChunkBytes is the unit of verification, caching and erasure coding. The last chunk may be shorter.
	ChunkBytes = 256 << 10
	// SmallBytes is the one definition of "small": up to this size a read costs its system calls and
	// messages, and above it, its bytes.
	SmallBytes = ChunkBytes / 4
	// DigestBytes is the length of a Digest.
	DigestBytes = 32

	// serialHashBytes is a write that the library hashes without starting goroutines, which would
	// cost more CPU than they save in time: see journal/digest.md.
	serialHashBytes = 32 << 10
)

// ErrDigestMismatch reports bytes that do not belong to an ID.
var ErrDigestMismatch = errors.New("digest mismatch")

// Digest is a BLAKE3-256 digest.
type Digest [DigestBytes]byte

// Manifest is the concatenation of a video's chunk digests, and the root digest is its digest.
// A one-chunk video has an empty manifest, and its root digest is the digest of that chunk.
// The size in the ID tells the two cases apart.
type Manifest []byte

// hashers recycles the 18 KB of a hasher, which would be 7% of the bytes that it hashes.
var hashers = sync.Pool{New: func() any { return blake3.New(DigestBytes, nil) }}

// ComputeDigest returns the digest of a chunk or of a manifest.
func ComputeDigest(data []byte) Digest {
	if len(data) <= 2*serialHashBytes {
		return blake3.Sum256(data)
	}
	hasher := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(hasher)
	hasher.Reset()
	for part := range slices.Chunk(data, serialHashBytes) {
		_, _ = hasher.Write(part) // A hash.Hash never fails.
	}
	return Digest(hasher.Sum(nil))
}

// BuildManifest returns the manifest and the root digest for the digests of all chunks.
func BuildManifest(chunkDigests []Digest) (Manifest, Digest) {
	if len(chunkDigests) == 1 {
		return nil, chunkDigests[0]
	}
	manifest := make(Manifest, 0, len(chunkDigests)*DigestBytes)
	for _, digest := range chunkDigests {
		manifest = append(manifest, digest[:]...)
	}
	return manifest, ComputeDigest(manifest)
}

// ComputeManifest returns the manifest and the root digest of a whole, non-empty video.
func ComputeManifest(video []byte) (Manifest, Digest) {
	var chunkDigests []Digest
	for offset := 0; offset < len(video); offset += ChunkBytes {
		chunkDigests = append(chunkDigests, ComputeDigest(video[offset:min(offset+ChunkBytes, len(video))]))
	}
	return BuildManifest(chunkDigests)
}

// GetChunkCount returns the number of chunks in the video.
func (id ID) GetChunkCount() int { return int((id.GetSizeBytes() + ChunkBytes - 1) / ChunkBytes) }

// GetChunkBytes returns the length of the chunk at index.
func (id ID) GetChunkBytes(index int) int {
	return int(min(ChunkBytes, id.GetSizeBytes()-int64(index)*ChunkBytes))
}

// GetManifestBytes returns the length of the video's manifest.
func (id ID) GetManifestBytes() int {
	if chunkCount := id.GetChunkCount(); chunkCount > 1 {
		return chunkCount * DigestBytes
	}
	return 0
}

// VerifyManifest checks manifest against the ID.
func (id ID) VerifyManifest(manifest Manifest) error {
	if len(manifest) != id.GetManifestBytes() {
		return fmt.Errorf("verify manifest: video=%s actualBytes=%d expectedBytes=%d: %w",
			id.GetLabel(), len(manifest), id.GetManifestBytes(), ErrDigestMismatch)
	}
	if len(manifest) > 0 && ComputeDigest(manifest) != id.GetRootDigest() {
		return fmt.Errorf("verify manifest: video=%s: %w", id.GetLabel(), ErrDigestMismatch)
	}
	return nil
}

// VerifyChunk checks the chunk at index against a manifest that has passed VerifyManifest.
func (id ID) VerifyChunk(manifest Manifest, index int, chunk []byte) error {
	if index < 0 || index >= id.GetChunkCount() {
		return fmt.Errorf("verify chunk: video=%s chunkIndex=%d chunkCount=%d: %w",
			id.GetLabel(), index, id.GetChunkCount(), ErrDigestMismatch)
	}
	expectedDigest := id.GetRootDigest()
	if id.GetChunkCount() > 1 {
		expectedDigest = Digest(manifest[index*DigestBytes:])
	}
	if actualDigest := ComputeDigest(chunk); actualDigest != expectedDigest {
		return fmt.Errorf("verify chunk: video=%s chunkIndex=%d expectedDigest=%x actualDigest=%x: %w",
			id.GetLabel(), index, string(expectedDigest[:8]), string(actualDigest[:8]), ErrDigestMismatch)
	}
	return nil
}
