package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A full disk can neither log a drop nor write a checkpoint until erasure has freed space. A restart in between loads an
// index that lists the erased records. So their segment is marked first, and the next start verifies its records.
// The mark is the file's sticky bit, which needs no space and has no other meaning.

func hasErasureMark(info vfs.FileInfo) bool { return info.Mode()&fs.ModeSticky != 0 }

func setErasureMark(file vfs.File, isMarked bool) error {
	info, err := file.Stat()
	if err != nil || file.Fd() == vfs.InvalidFd {
		return err
	}
	mode := uint32(info.Mode().Perm())
	if isMarked {
		mode |= syscall.S_ISVTX
	}
	if err := syscall.Fchmod(int(file.Fd()), mode); err != nil { // The volume stays healthy, and erases after its next checkpoint.
		return fmt.Errorf("%w: fchmod mode=%o: %w", ErrFull, mode, err)
	}
	return file.Sync()
}

// hasUnloggedDrops reports drops that are in neither the log nor a checkpoint.
func (index *index) hasUnloggedDrops() bool {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.unloggedDropVersion > index.checkpointVersion
}

// markBeforeErasure must follow the selection of the dead ranges.
func (volume *volume) markBeforeErasure(number uint32, file vfs.File) error {
	if !volume.index.hasUnloggedDrops() {
		return nil
	}
	volume.markedSegments[number] = struct{}{}
	return setErasureMark(file, true)
}

func (volume *volume) clearErasureMarks() {
	for number := range volume.markedSegments {
		if volume.index.hasUnloggedDrops() || volume.isStoreClosed.Load() {
			return
		}
		// A mark that remains costs one verification.
		_ = volume.updateSegmentFile(number, func(file vfs.File) error { return setErasureMark(file, false) })
		delete(volume.markedSegments, number)
	}
}

// verifyMarkedSegment removes the erased records of a segment from the index.
func (store *DiskStore) verifyMarkedSegment(volume *volume, number uint32) error {
	var keys []Key
	if err := volume.withReopenedFile(fileName{number: number}, func(file *sharedFile) error {
		return newScanner(volume.codec, file, position{Segment: number}).scanRecords(func(record *header, _ position) error {
			if record.action == actionPut && record.getInlineBytes() > 0 {
				keys = append(keys, record.Key)
			}
			return nil
		})
	}); err != nil {
		return err
	}
	for _, err := range store.VerifyAll(keys) {
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDeleted) {
			return fmt.Errorf("verify segment=%d: %w: %w", number, ErrUnavailable, err)
		}
	}
	volume.markedSegments[number] = struct{}{}
	return nil
}
