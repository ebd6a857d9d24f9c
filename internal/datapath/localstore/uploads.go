package localstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// UploadLeaseDuration is how long staged chunks outlive the last append or renewal of their gateway.
	UploadLeaseDuration = 10 * time.Second
	// endedUploadRetention is how long an ended upload refuses late appends. A still later append
	// stages its chunk for one lease.
	endedUploadRetention = time.Minute
	// maxStagedUploads bounds the files that unfinished uploads keep open.
	maxStagedUploads = 4096
)

var errUploadEnded = fmt.Errorf("the upload has ended on this node: %w", wire.ErrLeaseExpired)

// UploadKey names an upload before it has an ID.
type UploadKey = [videoid.KeyBytes]byte

// uploadTable holds the uploads in progress. No I/O runs under its mutex, so a stalled disk blocks
// neither the renewals nor the metrics.
type uploadTable struct {
	mutex   sync.Mutex
	active  map[UploadKey]*stagedUpload
	endedAt map[UploadKey]time.Time
}

type stagedUpload struct {
	// getReplica creates the staged replica on its first call.
	getReplica    func() (*StagedReplica, error)
	expiresAt     time.Time
	hasFirstChunk atomic.Bool
}

func newUploadTable() *uploadTable {
	return &uploadTable{active: map[UploadKey]*stagedUpload{}, endedAt: map[UploadKey]time.Time{}}
}

// openUpload returns the upload, starts it if it is new, and sets the end of its lease.
func (table *uploadTable) openUpload(
	key UploadKey, expiresAt time.Time, stageReplica func() (*StagedReplica, error),
) (*stagedUpload, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if _, hasEnded := table.endedAt[key]; hasEnded {
		return nil, errUploadEnded
	}
	if table.active[key] == nil {
		if len(table.active) >= maxStagedUploads {
			return nil, fmt.Errorf("stage an upload: maxStagedUploads=%d: %w", maxStagedUploads, wire.ErrOverloaded)
		}
		table.active[key] = &stagedUpload{getReplica: sync.OnceValues(stageReplica)}
	}
	table.active[key].expiresAt = expiresAt
	return table.active[key], nil
}

func (table *uploadTable) renewUpload(key UploadKey, expiresAt time.Time) (hasFirstChunk bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	upload := table.active[key]
	if upload != nil {
		upload.expiresAt = expiresAt
	}
	return upload != nil && upload.hasFirstChunk.Load()
}

// endUpload returns the upload, or nil if it is not active. Either way later appends are refused.
func (table *uploadTable) endUpload(key UploadKey, now time.Time) *stagedUpload {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	upload := table.active[key]
	delete(table.active, key)
	table.endedAt[key] = now
	return upload
}

// retainUpload keeps the chunks of an ended upload until expiresAt.
func (table *uploadTable) retainUpload(key UploadKey, upload *stagedUpload, expiresAt time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.active[key], upload.expiresAt = upload, expiresAt
}

// expireUploads ends and returns the uploads whose lease is over, and forgets those that ended long ago.
func (table *uploadTable) expireUploads(now time.Time) (expired []*stagedUpload) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for key, endedAt := range table.endedAt {
		if now.Sub(endedAt) > endedUploadRetention {
			delete(table.endedAt, key)
		}
	}
	for key, upload := range table.active {
		if now.After(upload.expiresAt) {
			delete(table.active, key)
			table.endedAt[key], expired = now, append(expired, upload)
		}
	}
	return expired
}

func (upload *stagedUpload) discardChunks() {
	if replica, err := upload.getReplica(); err == nil {
		replica.Cancel()
	}
}

// AppendUpload stages one chunk of an upload.
func (local *Store) AppendUpload(key UploadKey, chunkIndex int, chunk []byte, isS3Journal bool) error {
	stageReplica := func() (*StagedReplica, error) {
		return local.StageReplica(blobstore.StageOptions{IsS3Journal: isS3Journal})
	}
	upload, err := local.uploads.openUpload(key, time.Now().Add(UploadLeaseDuration), stageReplica)
	if err != nil {
		return err
	}
	replica, err := upload.getReplica()
	if err != nil {
		return err
	}
	if chunkIndex == 0 {
		upload.hasFirstChunk.Store(true)
	}
	return replica.WriteChunk(chunkIndex, chunk)
}

// ReadStagedChunk returns a copy of a staged chunk of videoid.ChunkBytes.
func (local *Store) ReadStagedChunk(key UploadKey, chunkIndex int) ([]byte, error) {
	local.uploads.mutex.Lock()
	upload := local.uploads.active[key]
	local.uploads.mutex.Unlock()
	if upload == nil {
		return nil, errUploadEnded
	}
	replica, err := upload.getReplica()
	if err != nil {
		return nil, err
	}
	return replica.staged.ReadChunk(int64(chunkIndex) * videoid.ChunkBytes)
}

// RenewUpload keeps the chunks of an upload for another UploadLeaseDuration. An upload that began before a restart
// of this node lacks its first chunk.
func (local *Store) RenewUpload(key UploadKey) (hasFirstChunk bool) {
	return local.uploads.renewUpload(key, time.Now().Add(UploadLeaseDuration))
}

// SealUpload ends an upload, and stores its chunks as the replica of id. On a full disk they stay readable under their lease.
func (local *Store) SealUpload(key UploadKey, id videoid.ID) error {
	upload := local.uploads.endUpload(key, time.Now())
	if upload == nil {
		return errUploadEnded
	}
	replica, err := upload.getReplica()
	if err != nil {
		return err
	}
	if err = replica.commitChunks(id); errors.Is(err, wire.ErrDiskFull) {
		local.uploads.retainUpload(key, upload, time.Now().Add(UploadLeaseDuration))
	} else {
		replica.Cancel()
	}
	return err
}

// CancelUpload ends an upload, and frees its chunks.
func (local *Store) CancelUpload(key UploadKey) {
	if upload := local.uploads.endUpload(key, time.Now()); upload != nil {
		upload.discardChunks()
	}
}

// ExpireUploads frees the chunks of the uploads whose lease is over.
func (local *Store) ExpireUploads() {
	for _, upload := range local.uploads.expireUploads(time.Now()) {
		upload.discardChunks()
	}
}

// CountUploads returns the number of uploads that have staged chunks on this node.
func (local *Store) CountUploads() int {
	local.uploads.mutex.Lock()
	defer local.uploads.mutex.Unlock()
	return len(local.uploads.active)
}

// CheckWritable returns wire.ErrDiskStalled or wire.ErrDiskFailed if no volume can store a replica or a tombstone.
func (local *Store) CheckWritable() error { return translateError(local.Blobs.CheckWritable()) }
