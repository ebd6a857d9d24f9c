package localstore

import (
	"fmt"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// maxStagedChunks is 1 GiB, the largest configurable upload.
const maxStagedChunks = 4096

// StagedReplica is a replica that arrives chunk by chunk, possibly before its ID is known.
type StagedReplica struct {
	local  *Store
	staged blobstore.Staged

	mutex        sync.Mutex
	chunkDigests []videoid.Digest
}

// StageReplica starts a replica. The caller ends it with Seal or Cancel.
func (local *Store) StageReplica(options blobstore.StageOptions) (*StagedReplica, error) {
	staged, err := local.Blobs.StageReplica(options)
	if err != nil {
		return nil, translateError(err)
	}
	return &StagedReplica{local: local, staged: staged}, nil
}

// WriteChunk stages one chunk. Chunks may arrive concurrently and in any order.
func (replica *StagedReplica) WriteChunk(index int, chunk []byte) error {
	if index < 0 || index >= maxStagedChunks || len(chunk) > videoid.ChunkBytes {
		return fmt.Errorf("stage chunk: chunkIndex=%d sizeBytes=%d is out of range", index, len(chunk))
	}
	digest := videoid.ComputeDigest(chunk)
	if err := replica.staged.WriteAt(chunk, int64(index)*videoid.ChunkBytes); err != nil {
		return translateError(err)
	}
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if absentCount := index + 1 - len(replica.chunkDigests); absentCount > 0 {
		replica.chunkDigests = append(replica.chunkDigests, make([]videoid.Digest, absentCount)...)
	}
	replica.chunkDigests[index] = digest
	return nil
}

// Seal stores the staged chunks as the replica of id, if they are exactly its bytes.
func (replica *StagedReplica) Seal(id videoid.ID) error {
	defer replica.Cancel()
	return replica.commitChunks(id)
}

// commitChunks is Seal, except that the caller must call Cancel. Until then the chunks outlast wire.ErrDiskFull.
func (replica *StagedReplica) commitChunks(id videoid.ID) error {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	manifest, rootDigest := videoid.BuildManifest(replica.chunkDigests)
	if len(replica.chunkDigests) != id.GetChunkCount() || rootDigest != id.GetRootDigest() {
		return fmt.Errorf("seal replica: video=%s stagedChunkCount=%d: %w", id.GetLabel(), len(replica.chunkDigests), videoid.ErrDigestMismatch)
	}
	if err := replica.local.checkDropFence(id.GetGroup()); err != nil {
		return err
	}
	defer replica.local.replicas.refreshVideo(id)
	return translateError(replica.staged.Commit(id, manifest))
}

// Cancel discards the staged chunks.
func (replica *StagedReplica) Cancel() { replica.staged.Abort() }
