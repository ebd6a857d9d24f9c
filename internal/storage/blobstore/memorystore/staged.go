package memorystore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

var errStagingEnded = fmt.Errorf("%w: the staged replica is already committed or aborted", blobstore.ErrInvalid)

type stagedReplica struct {
	store *Store

	mutex  sync.Mutex
	pieces map[int64][]byte // by offset; nil after Commit or Abort
}

// StageReplica implements blobstore.Store.
func (store *Store) StageReplica(blobstore.StageOptions) (blobstore.Staged, error) {
	if err := store.checkRunning(); err != nil {
		return nil, err
	}
	if err := store.CheckWritable(); err != nil {
		return nil, err
	}
	return &stagedReplica{store: store, pieces: map[int64][]byte{}}, nil
}

// WriteAt implements blobstore.Staged.
func (staged *stagedReplica) WriteAt(data []byte, offset int64) error {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	switch maxBytes := staged.store.maxStagedBytes.Load(); {
	case staged.pieces == nil:
		return errStagingEnded
	case offset < 0 || offset%videoid.ChunkBytes != 0 || offset > blobstore.MaxPayloadBytes-int64(len(data)):
		return fmt.Errorf("write staged replica: %w: offset=%d length=%d", blobstore.ErrInvalid, offset, len(data))
	case maxBytes > 0 && offset+int64(len(data)) > maxBytes:
		return blobstore.ErrFull
	case staged.store.isStagingStalled.Load():
		return blobstore.ErrStalled
	case len(data) > 0:
		staged.pieces[offset] = slices.Clone(data)
	}
	return staged.store.checkRunning()
}

// ReadChunk implements blobstore.Staged.
func (staged *stagedReplica) ReadChunk(offset int64) ([]byte, error) {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	if len(staged.pieces[offset]) < videoid.ChunkBytes {
		return nil, fmt.Errorf("read staged replica: offset=%d: %w", offset, blobstore.ErrNotFound)
	}
	return slices.Clone(staged.pieces[offset][:videoid.ChunkBytes]), staged.store.checkRunning()
}

// LimitStagedBytes makes each write beyond maxBytes of a staged replica fail with blobstore.ErrFull. 0 removes the limit.
func (store *Store) LimitStagedBytes(maxBytes int64) { store.maxStagedBytes.Store(maxBytes) }

// SetStagingStalled makes every write of a staged replica fail with blobstore.ErrStalled while isStalled is true.
func (store *Store) SetStagingStalled(isStalled bool) { store.isStagingStalled.Store(isStalled) }

// Commit implements blobstore.Staged.
func (staged *stagedReplica) Commit(id videoid.ID, trailer []byte) error {
	pieces := staged.takePieces()
	if pieces == nil {
		return errStagingEnded
	}
	pieceBytes := map[int64]int64{}
	for offset, data := range pieces {
		pieceBytes[offset] = int64(len(data))
	}
	if err := blobstore.CheckStagedPieces(pieceBytes, id, len(trailer)); err != nil {
		return err
	}
	payload := make([]byte, id.GetSizeBytes())
	for offset, data := range pieces {
		copy(payload[offset:], data)
	}
	err := staged.store.Put([]blobstore.Record{{Key: blobstore.Key{ID: id}, Payload: append(payload, trailer...)}})[0]
	if errors.Is(err, blobstore.ErrFull) {
		staged.mutex.Lock()
		defer staged.mutex.Unlock()
		staged.pieces = pieces
	}
	return err
}

// Abort implements blobstore.Staged.
func (staged *stagedReplica) Abort() { staged.takePieces() }

func (staged *stagedReplica) takePieces() map[int64][]byte {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	pieces := staged.pieces
	staged.pieces = nil
	return pieces
}
