package diskstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	ballastFileName  = "BALLAST"
	ballastProbeName = "ballast-probe" + temporarySuffix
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
	sizeBytes := max(pageBytes, 2*headroomBytes, min(usage.allocatedBytes/allocatedBytesPerBallastByte, volume.space.getSegmentBytes()))
	if volume.erasureTakesSpace { // The rounded size still holds a compaction, which replaces erasure on a full disk.
		sizeBytes = max(sizeBytes, 2*(min(usage.allocatedBytes, volume.space.getSegmentBytes())+2*minCheckpointFreeBytes))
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
			_ = volume.removeFile(probeFileName)
		}
		// Some file systems reuse freed blocks only after a journal commit. After an error the writes stay refused.
		_ = errors.Join(volume.removeFile(ballastFileName), volume.syncEntries())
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
	if err := volume.checkAvailableBytes(sizeBytes + videoid.ChunkBytes); err != nil {
		return err
	}
	temporaryName := ballastFileName + temporarySuffix
	allocateFile := volume.preallocateFile
	if volume.erasureTakesSpace {
		allocateFile = volume.writeRandomFile
	}
	err := allocateFile(temporaryName, sizeBytes)
	if err == nil {
		err = volume.probeSpace(ballastProbeName, videoid.ChunkBytes)
	}
	if err == nil {
		err = volume.fileSystem.Rename(volume.getPath(temporaryName), volume.getPath(ballastFileName))
	}
	if err != nil {
		return errors.Join(err, volume.removeFile(temporaryName))
	}
	ballast.sizeBytes.Store(sizeBytes)
	ballast.isReleased.Store(false)
	return nil
}

// checkAvailableBytes ignores an error of the measurement, which the write that follows meets too.
func (directory directory) checkAvailableBytes(requiredBytes int64) error {
	if usage, err := directory.fileSystem.GetDiskUsage(directory.path); err == nil && usage.AvailBytes < uint64(requiredBytes) {
		return fmt.Errorf("availableBytes=%d requiredBytes=%d: %w", usage.AvailBytes, requiredBytes, syscall.ENOSPC)
	}
	return nil
}

// commitWithBallast commits operations. Those that lacked space have released the ballast, and get a
// second attempt unless they have a payload.
func (volume *volume) commitWithBallast(operations []*operation) {
	volume.log.commitOperations(operations)
	first := slices.IndexFunc(operations, func(op *operation) bool { return errors.Is(op.err, blobstore.ErrFull) })
	if first < 0 || slices.ContainsFunc(operations[first:], func(op *operation) bool { return op.getInlineBytes() > 0 }) {
		return
	}
	for _, op := range operations[first:] {
		op.err = nil
	}
	volume.log.commitOperations(operations[first:])
}

// preallocateFile creates an empty file that occupies sizeBytes, if the file system has fallocate.
func (directory directory) preallocateFile(name string, sizeBytes int64) error {
	file, err := directory.createFile(name)
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if err := file.Preallocate(0, sizeBytes); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// writeRandomFile occupies sizeBytes also on a file system that ignores fallocate and compresses zeros.
func (directory directory) writeRandomFile(name string, sizeBytes int64) error {
	file, err := directory.createFile(name)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, sizeBytes)
	return errors.Join(err, file.Sync(), file.Close())
}

// probeSpace fails unless an inode and sizeBytes can be allocated, which also tests the quotas.
func (directory directory) probeSpace(name string, sizeBytes int64) error {
	return errors.Join(directory.preallocateFile(name, sizeBytes), directory.removeFile(name))
}
