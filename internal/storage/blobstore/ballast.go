package blobstore

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	ballastFileName  = "BALLAST"
	ballastProbeName = "ballast-probe" + temporarySuffix
	// allocatedBytesPerBallastByte makes the ballast cost at most 0.1% of the volume's records.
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

func (b *ballast) hasSize(sizeBytes int64) bool { return b.sizeBytes.Load() == sizeBytes }

// getBallastBytes returns a power of two, so that the file is seldom replaced.
func (v *volume) getBallastBytes(allocatedBytes int64) int64 {
	sizeBytes := max(pageBytes, min(allocatedBytes/allocatedBytesPerBallastByte, v.space.getSegmentBytes()))
	return 1 << (bits.Len64(uint64(sizeBytes)) - 1)
}

func (v *volume) releaseBallast() {
	b := &v.space.ballast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isReleased.Swap(true) {
		b.sizeBytes.Store(0)
		// Some file systems reuse freed blocks only after a journal commit. After an error the writes stay refused.
		_ = errors.Join(v.removeFile(ballastFileName), v.syncEntries())
		v.maintenance.requestRun(reclaimDelay)
	}
}

// restoreBallast creates or resizes the file, if that leaves space for a chunk. Otherwise it keeps the old one.
func (v *volume) restoreBallast() error {
	b, sizeBytes := &v.space.ballast, v.getBallastBytes(v.index.getUsage().allocatedBytes)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasSize(sizeBytes) {
		return nil
	}
	temporaryName := ballastFileName + temporarySuffix
	err := v.preallocateFile(temporaryName, sizeBytes)
	if err == nil {
		err = v.probeSpace(ballastProbeName, videoid.ChunkBytes)
	}
	if err == nil {
		err = v.fileSystem.Rename(v.getPath(temporaryName), v.getPath(ballastFileName))
	}
	if err != nil {
		return errors.Join(err, v.removeFile(temporaryName))
	}
	b.sizeBytes.Store(sizeBytes)
	b.isReleased.Store(false)
	return nil
}

// commitWithBallast commits operations. Those that lacked space have released the ballast, and get a
// second attempt unless they have a payload.
func (v *volume) commitWithBallast(operations []*operation) {
	v.log.commitOperations(operations)
	first := slices.IndexFunc(operations, func(op *operation) bool { return errors.Is(op.err, ErrFull) })
	if first < 0 || slices.ContainsFunc(operations[first:], func(op *operation) bool { return len(op.payload) > 0 }) {
		return
	}
	for _, op := range operations[first:] {
		op.err = nil
	}
	v.log.commitOperations(operations[first:])
}

// preallocateFile creates an empty file that occupies sizeBytes, if the file system has fallocate.
func (d directory) preallocateFile(name string, sizeBytes int64) error {
	file, err := d.createFile(name)
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if err := file.Preallocate(0, sizeBytes); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// probeSpace fails unless an inode and sizeBytes can be allocated, which also tests the quotas.
func (d directory) probeSpace(name string, sizeBytes int64) error {
	return errors.Join(d.preallocateFile(name, sizeBytes), d.removeFile(name))
}
