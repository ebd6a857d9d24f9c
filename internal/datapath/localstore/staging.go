package localstore

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	// stagingIdleTimeout frees an upload whose gateway has crashed. It exceeds the gateway's own
	// timeout for a silent client.
	stagingIdleTimeout = 2 * time.Minute
	// maxStagedChunks is 1 GiB, the largest configurable upload.
	maxStagedChunks = 4096
	// maxStagedUploads bounds the files that unfinished uploads keep open.
	maxStagedUploads = 4096
)

// StagedReplica is a replica that arrives chunk by chunk, possibly before its ID is known.
type StagedReplica struct {
	local  *Store
	staged blobstore.Staged

	mutex        sync.Mutex
	chunkDigests []videoid.Digest
}

// StageReplica starts a replica. The caller ends it with Seal or Cancel.
func (local *Store) StageReplica() (*StagedReplica, error) {
	staged, err := local.Blobs.StageReplica()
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
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	manifest, rootDigest := videoid.BuildManifest(replica.chunkDigests)
	if len(replica.chunkDigests) != id.GetChunkCount() || rootDigest != id.GetRootDigest() {
		replica.Cancel()
		return fmt.Errorf("seal replica: video=%s stagedChunkCount=%d: %w", id.GetLabel(), len(replica.chunkDigests), videoid.ErrDigestMismatch)
	}
	defer replica.local.replicas.refreshVideo(id)
	return translateError(replica.staged.Commit(id, manifest))
}

// Cancel discards the staged chunks.
func (replica *StagedReplica) Cancel() { replica.staged.Abort() }

// UploadKey names an upload before it has an ID.
type UploadKey = [videoid.KeyBytes]byte

// stagingTable holds the uploads in progress.
type stagingTable struct {
	mutex   sync.Mutex
	uploads map[UploadKey]*stagedUpload
}

type stagedUpload struct {
	replica    *StagedReplica
	lastUsedAt time.Time
}

func newStagingTable() *stagingTable { return &stagingTable{uploads: map[UploadKey]*stagedUpload{}} }

// GetUpload returns the staged replica of an upload, starting it if need be.
func (local *Store) GetUpload(key UploadKey) (*StagedReplica, error) {
	table := local.uploads
	table.mutex.Lock()
	defer table.mutex.Unlock()
	upload := table.uploads[key]
	if upload == nil {
		if len(table.uploads) >= maxStagedUploads {
			return nil, errors.New("too many uploads are in progress")
		}
		replica, err := local.StageReplica()
		if err != nil {
			return nil, err
		}
		upload = &stagedUpload{replica: replica}
		table.uploads[key] = upload
	}
	upload.lastUsedAt = time.Now()
	return upload.replica, nil
}

// TakeUpload removes an upload from the table, and returns its staged replica or nil.
func (local *Store) TakeUpload(key UploadKey) *StagedReplica {
	table := local.uploads
	table.mutex.Lock()
	defer table.mutex.Unlock()
	upload := table.uploads[key]
	if upload == nil {
		return nil
	}
	delete(table.uploads, key)
	return upload.replica
}

// CountUploads returns the number of uploads that have staged chunks on this node.
func (local *Store) CountUploads() int {
	local.uploads.mutex.Lock()
	defer local.uploads.mutex.Unlock()
	return len(local.uploads.uploads)
}

// ExpireUploads cancels the uploads that have been idle for stagingIdleTimeout.
func (local *Store) ExpireUploads() {
	table := local.uploads
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for key, upload := range table.uploads {
		if time.Since(upload.lastUsedAt) > stagingIdleTimeout {
			upload.replica.Cancel()
			delete(table.uploads, key)
		}
	}
}
