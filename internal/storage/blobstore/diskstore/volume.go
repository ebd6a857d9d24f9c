package diskstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskhandle"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// volume is one directory. Once failed it stays failed; a rebuild replaces it with a new value.
type volume struct {
	volumeSpec
	blockCache    *pebble.Cache
	buffers       *buffer.Pool
	workers       *workers.Pool
	metrics       *metrics
	isStoreClosed *atomic.Bool
	onFailure     func(*volume, error) // called once, possibly under locks

	failure     atomic.Pointer[error]
	failed      chan struct{} // closed by markFailed
	handlerOnce sync.Once     // starts DiskStore.handleFailure
	// callGate is shared by the calls of callInterruptibly, so that close can wait for those that were abandoned.
	callGate sync.RWMutex

	storedState           *stateDocument // as open found it; nil if it was missing or unreadable
	replayedTombstones    []videoid.ID   // constant after open
	knownFiles            *knownFileSet  // nil unless a restore may still be adding files
	hasLogGap             bool           // the replay skipped invalid bytes; constant after open
	handle                *diskhandle.Handle
	lock                  io.Closer
	shouldRewriteSegments bool // those that are copy-on-write
	// erasureTakesSpace means that the file system is copy-on-write, and that the volume cannot disable that.
	erasureTakesSpace bool
	// storedFormatVersion is the clustermap.FormatVersion in the identity file.
	storedFormatVersion atomic.Uint32
	codec               *logformat.Codec
	index               *index
	files               fileCache
	badSectors          *badsector.Tracker
	log                 segmentLog
	space               spaceBudget

	// erasureDueSince is when the volume failed or got garbage, unless a round of erasure has succeeded since.
	erasureDueSince atomic.Pointer[time.Time]
	erasureDelay    time.Duration

	// Owned by reclaimSpace.
	unauditedSegments []uint32
	ordering          logOrdering
	burstStartedAt    time.Time
	pacingDeadline    time.Time // zero in an unpaced round

	marks           erasureMarks
	stamp           stampCounter
	stateWriter     workers.Latest
	identityWriter  workers.Latest
	valueCopies     map[string]*valueCopy // by the name of the value
	checkpointMutex sync.Mutex
	maintenance     maintenanceTimer
}

func (volume *volume) isHealthy() bool { return volume.failure.Load() == nil }

func (volume *volume) hasRecords() bool {
	return volume.index.getUsage().RecordCounts != [blobstore.KindCount]int64{}
}

// hasOnlyReplicas is normally true of a fast volume.
func (volume *volume) hasOnlyReplicas() bool {
	counts := volume.index.getUsage().RecordCounts
	return counts == [blobstore.KindCount]int64{blobstore.KindReplica: counts[blobstore.KindReplica]}
}

func (volume *volume) checkHealthy() error {
	if failure := volume.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (volume *volume) markFailed(cause error) error {
	failure := fmt.Errorf("volume failed: directory=%q: %w: %w", volume.Path, blobstore.ErrUnavailable, cause)
	if volume.failure.CompareAndSwap(nil, &failure) {
		close(volume.failed)
		volume.markErasureDue() // Later deletes cannot reach its bytes.
		volume.onFailure(volume, cause)
	}
	return volume.checkHealthy()
}

// handleError translates the error of a file operation to the errors of Store. Whatever is neither
// corruption of a record nor a shortage fails the volume.
func (volume *volume) handleError(err error) error {
	switch {
	case err == nil, errors.Is(err, blobstore.ErrUnavailable), errors.Is(err, blobstore.ErrFull), errors.Is(err, blobstore.ErrCorrupt):
		return err
	case volumedir.IsOutOfSpace(err):
		volume.releaseBallast()
		return fmt.Errorf("directory=%q: %w: %w", volume.Path, blobstore.ErrFull, err)
	case volumedir.IsOutOfResources(err):
		return fmt.Errorf("directory=%q: %w: %w: %w", volume.Path, blobstore.ErrUnavailable, blobstore.ErrOutOfResources, err)
	default:
		return volume.markFailed(err)
	}
}

// ignoreFailure returns nil for the error of a failed volume, which counts as empty.
func (volume *volume) ignoreFailure(err error) error {
	if err = volume.handleError(err); err != nil && volume.isHealthy() {
		return err
	}
	return nil
}

func (volume *volume) locatePayload(id *videoid.ID, record indexdb.Location) (volumedir.FileName, logformat.Extent) {
	if record.Blob != 0 {
		return volumedir.FileName{Number: record.Blob, IsBlob: true},
			logformat.Extent{PayloadBytes: int64(record.PayloadBytes), Seed: volume.codec.ComputeBlobSeed(record.Blob)}
	}
	key := record.GetKey(*id)
	return volumedir.FileName{Number: record.Segment}, logformat.Extent{
		FileOffset:   int64(record.Offset) + logformat.HeaderBytes,
		PayloadBytes: int64(record.PayloadBytes),
		Seed:         volume.codec.ComputeInlineSeed(record.Position, &key, record.Profile),
	}
}

// readRange is Store.ReadRange of record. request.Length is not negative, and the range is inside the payload.
func (volume *volume) readRange(request *blobstore.Range, record indexdb.Location) ([]byte, *buffer.Buffer, error) {
	if request.Length == 0 {
		return []byte{}, nil, nil
	}
	if err := volume.checkReadable(); err != nil {
		return nil, nil, err
	}
	name, payload := volume.locatePayload(&request.ID, record)
	file, err := volume.files.acquireFile(name)
	if err != nil {
		return nil, nil, volume.handleOpenError(err)
	}
	defer file.release()
	reader := queuedReader{file: file, class: request.Class}
	if record.Kind == blobstore.KindFragment && !request.SkipsReadAhead && request.Length < payload.PayloadBytes {
		reader.window = getReadAheadRange(payload, request.Offset, request.Length)
	}
	data, owner, err := payload.ReadRange(reader.ReadAt, volume.buffers, request.Offset, request.Length)
	return data, owner, volume.handleError(err)
}

// readInterruptibly is ReadRange for a caller that holds locks, and so must not block in opening the file either.
func (volume *volume) readInterruptibly(id videoid.ID, record indexdb.Location, offset, length int64) ([]byte, *buffer.Buffer, error) {
	var data []byte
	owner, err := callInterruptibly(volume, func() (owner *buffer.Buffer, err error) {
		request := blobstore.Range{Key: record.GetKey(id), Offset: offset, Length: length, Class: diskqueue.ClassBackground}
		data, owner, err = volume.readRange(&request, record)
		return owner, err
	})
	if err != nil {
		return nil, nil, err
	}
	return data, owner, nil
}

// createDataFile creates nothing in a wiped directory.
func (volume *volume) createDataFile(name volumedir.FileName) (vfs.File, error) {
	if err := volume.CheckExists(volumedir.IdentityFileName); err != nil {
		return nil, err
	}
	volume.knownFiles.addFile(name)
	return volume.CreateFile(name.String())
}

// handleOpenError distinguishes one missing file, which is corruption, from a wiped directory.
func (volume *volume) handleOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if err = volume.CheckExists(volumedir.IdentityFileName); err == nil {
			return volumedir.ErrFileDamaged
		}
	}
	return volume.handleError(err)
}

// writeCheckpoint persists the index.
func (volume *volume) writeCheckpoint() error { return volume.persistIndex(false) }

// persistIndex is writeCheckpoint. With defersMerges, Pebble starts no merge of tables before the next one.
func (volume *volume) persistIndex(defersMerges bool) error {
	if err := volume.checkWritable(); err != nil {
		return err
	}
	volume.checkpointMutex.Lock()
	defer volume.checkpointMutex.Unlock()
	if err := volume.checkHealthy(); err != nil || volume.index.getUsage().tailRecordCount == 0 {
		return err
	}
	canMerge, err := volume.updateCheckpointSpace()
	if err != nil {
		return volume.handleError(fmt.Errorf("write checkpoint: %w", err))
	}
	volume.index.database.DefersMerges = defersMerges || !canMerge
	return volume.handleError(volume.index.persistCheckpoint(volume.index.captureCheckpoint()))
}

// close releases whatever open has acquired, without a checkpoint. It may be called repeatedly.
func (volume *volume) close() error {
	closed := fmt.Errorf("volume is closed: directory=%q: %w", volume.Path, blobstore.ErrUnavailable)
	volume.failure.CompareAndSwap(nil, &closed)
	volume.waitForAbandonedCalls()
	volume.maintenance.stop()
	volume.checkpointMutex.Lock()
	defer volume.checkpointMutex.Unlock()
	if volume.handle == nil {
		return nil
	}
	if volume.lock == nil {
		return volume.handle.Close()
	}
	volume.log.runExclusively(volume.log.closeSegment)
	volume.files.close()
	err := errors.Join(volume.index.database.Close(), volume.handle.Close(), volume.lock.Close())
	volume.lock = nil
	return err
}
