package blobstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/workers"
)

// volume is one directory. Once failed it stays failed; a rebuild replaces it with a new value.
type volume struct {
	volumeSpec
	blockCache *pebble.Cache
	metrics    *metrics
	onFailure  func(*volume, error) // called once, possibly under locks

	failure    atomic.Pointer[error]
	lock       io.Closer
	codec      *codec
	index      *index
	files      fileCache
	badSectors *badSectorTracker
	log        segmentLog
	space      spaceBudget

	// erasureDueSince is when the volume failed or got garbage, unless a round of erasure has succeeded since.
	erasureDueSince atomic.Pointer[time.Time]

	stateWriter     workers.Latest
	checkpointMutex sync.Mutex
	maintenance     maintenanceTimer
}

func (v *volume) isHealthy() bool { return v.failure.Load() == nil }

func (v *volume) checkHealthy() error {
	if failure := v.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (v *volume) markFailed(cause error) error {
	failure := fmt.Errorf("volume failed: directory=%q: %w: %w", v.path, ErrUnavailable, cause)
	if v.failure.CompareAndSwap(nil, &failure) {
		v.markErasureDue() // Later deletes cannot reach its bytes.
		v.onFailure(v, cause)
	}
	return v.checkHealthy()
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isOutOfResources(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// handleError translates the error of a file operation to the errors of Store. Whatever is neither
// corruption of a record nor a shortage fails the volume.
func (v *volume) handleError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrUnavailable), errors.Is(err, ErrFull), errors.Is(err, ErrCorrupt):
		return err
	case isOutOfSpace(err):
		v.releaseBallast()
		return fmt.Errorf("directory=%q: %w: %w", v.path, ErrFull, err)
	case isOutOfResources(err):
		return fmt.Errorf("directory=%q: %w: %w", v.path, ErrUnavailable, err)
	default:
		return v.markFailed(err)
	}
}

// ignoreFailure returns nil for the error of a failed volume, which counts as empty.
func (v *volume) ignoreFailure(err error) error {
	if err = v.handleError(err); err != nil && v.isHealthy() {
		return err
	}
	return nil
}

func (v *volume) locatePayload(id *videoid.ID, record location) (fileName, extent) {
	if record.blob != 0 {
		return fileName{number: record.blob, isBlob: true},
			extent{payloadBytes: int64(record.payloadBytes), seed: v.codec.computeBlobSeed(record.blob)}
	}
	key := record.getKey(*id)
	return fileName{number: record.Segment}, extent{
		fileOffset:   int64(record.Offset) + headerBytes,
		payloadBytes: int64(record.payloadBytes),
		seed:         v.codec.computeInlineSeed(record.position, &key, record.profile),
	}
}

func (v *volume) readRange(id *videoid.ID, record location, offset, length int64) ([]byte, error) {
	if length == 0 {
		return []byte{}, nil
	}
	if err := v.checkReadable(); err != nil {
		return nil, err
	}
	name, payload := v.locatePayload(id, record)
	file, err := v.files.acquireFile(name)
	if err != nil {
		return nil, v.handleOpenError(err)
	}
	defer file.release()
	if record.kind == KindFragment {
		payload.readAhead(file.File, offset, length)
	}
	data, err := payload.readRange(file, offset, length)
	return data, v.handleError(err)
}

func (v *volume) readPayload(id *videoid.ID, record location) ([]byte, error) {
	return v.readRange(id, record, 0, int64(record.payloadBytes))
}

// handleOpenError distinguishes one missing file, which is corruption, from an unmounted or wiped directory.
func (v *volume) handleOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if err = v.checkExists(identityFileName); err == nil {
			return errFileDamaged
		}
	}
	return v.handleError(err)
}

// writeCheckpoint persists the index.
func (v *volume) writeCheckpoint() error {
	if err := v.checkWritable(); err != nil {
		return err
	}
	v.checkpointMutex.Lock()
	defer v.checkpointMutex.Unlock()
	if err := v.checkHealthy(); err != nil || v.index.getUsage().tailRecordCount == 0 {
		return err
	}
	return v.handleError(v.index.persistCheckpoint(v.index.captureCheckpoint()))
}

// close releases whatever open has acquired, without a checkpoint. It may be called repeatedly.
func (v *volume) close() error {
	closed := fmt.Errorf("volume is closed: directory=%q: %w", v.path, ErrUnavailable)
	v.failure.CompareAndSwap(nil, &closed)
	v.maintenance.stop()
	v.checkpointMutex.Lock()
	defer v.checkpointMutex.Unlock()
	if v.lock == nil {
		return nil
	}
	v.log.runExclusively(v.log.closeSegment)
	v.files.close()
	err := errors.Join(v.index.database.close(), v.lock.Close())
	v.lock = nil
	return err
}
