package diskstore

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	ballastFileName  = "BALLAST"
	ballastProbeName = "ballast-probe" + volumedir.TemporarySuffix
	// allocatedBytesPerBallastByte makes the ballast cost at most 0.1% of the volume's records, unless those are small.
	allocatedBytesPerBallastByte = 1024
)

// ballast is a preallocated file. Other programs and quotas ignore the reserve, but cannot take this
// space. The first ENOSPC or EDQUOT unlinks the file, so that deletes, releases and compaction can
// write. Payloads are then refused until maintenance has restored it.
type ballast struct {
	mutex      sync.Mutex   // held during file operations
	sizeBytes  atomic.Int64 // 0 before the first restoreBallast, whose predecessor's file may exist
	isReleased atomic.Bool
}

func (ballast *ballast) hasSize(sizeBytes int64) bool { return ballast.sizeBytes.Load() == sizeBytes }

// getBallastBytes returns a power of two, so that the file is seldom replaced.
func (volume *volume) getBallastBytes(usage *volumeUsage) int64 {
	deletionBytes := volume.getDeletionBytes(usage)
	headroomBytes := deletionBytes + min(deletionBytes, maxRelocationHeadroomBytes) // The rounded size still holds both.
	sizeBytes := max(volumedir.PageBytes, 2*headroomBytes, min(usage.allocatedBytes/allocatedBytesPerBallastByte, volume.space.getSegmentBytes()))
	if volume.erasureTakesSpace { // The rounded size still holds a compaction, which replaces erasure on a full disk.
		sizeBytes = max(sizeBytes, 2*(min(usage.allocatedBytes, volume.space.getSegmentBytes())+2*indexdb.MinCheckpointFreeBytes))
	}
	return 1 << (bits.Len64(uint64(sizeBytes)) - 1)
}

func (volume *volume) releaseBallast() {
	ballast := &volume.space.ballast
	ballast.mutex.Lock()
	defer ballast.mutex.Unlock()
	if !ballast.isReleased.Swap(true) {
		ballast.sizeBytes.Store(0)
		// Relocation can start with the page of the write probe. Until the format version is raised, that page is kept for the raise.
		if volume.canOverwriteRecords() {
			_ = volume.RemoveFile(probeFileName)
		}
		// Some file systems reuse freed blocks only after a journal commit. After an error the writes stay refused.
		_ = errors.Join(volume.RemoveFile(ballastFileName), volume.SyncEntries())
		volume.maintenance.requestRun(reclaimDelay)
	}
}

// restoreBallast creates or resizes the file, if that leaves space for a chunk. Otherwise it keeps the old one.
func (volume *volume) restoreBallast() error {
	ballast, sizeBytes := &volume.space.ballast, volume.getBallastBytes(new(volume.index.getUsage()))
	ballast.mutex.Lock()
	defer ballast.mutex.Unlock()
	if ballast.hasSize(sizeBytes) {
		return nil
	}
	// An attempt that cannot succeed would hold the last free space, and fail concurrent deletes.
	if err := volume.CheckAvailableBytes(sizeBytes + videoid.ChunkBytes); err != nil {
		return err
	}
	temporaryName := ballastFileName + volumedir.TemporarySuffix
	allocateFile := volume.PreallocateFile
	if volume.erasureTakesSpace {
		allocateFile = volume.WriteRandomFile
	}
	err := allocateFile(temporaryName, sizeBytes)
	if err == nil {
		err = volume.ProbeSpace(ballastProbeName, videoid.ChunkBytes)
	}
	if err == nil {
		err = volume.FileSystem.Rename(volume.GetPath(temporaryName), volume.GetPath(ballastFileName))
	}
	if err != nil {
		return errors.Join(err, volume.RemoveFile(temporaryName))
	}
	ballast.sizeBytes.Store(sizeBytes)
	ballast.isReleased.Store(false)
	return nil
}

// commitWithBallast commits operations. Those that lacked space have released the ballast, and get a
// second attempt unless they have a payload.
func (volume *volume) commitWithBallast(operations []*operation) {
	volume.log.commitOperations(operations)
	first := slices.IndexFunc(operations, func(op *operation) bool { return errors.Is(op.err, blobstore.ErrFull) })
	if first < 0 || slices.ContainsFunc(operations[first:], func(op *operation) bool { return op.GetInlineBytes() > 0 }) {
		return
	}
	for _, op := range operations[first:] {
		op.err = nil
	}
	volume.log.commitOperations(operations[first:])
}
