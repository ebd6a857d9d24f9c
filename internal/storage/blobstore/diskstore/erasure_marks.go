package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A full disk can neither log a drop nor write a checkpoint until erasure has freed space. A restart in between loads an
// index that lists the erased records. So their segment is marked first, and the next start verifies its records.
// The mark is the file's sticky bit, which needs no space and has no other meaning. The identity file is marked too,
// so that a start of any other volume need not read the inode of every segment.

// Release 0.4.0 creates RollbackMarkerName beside the marks. It is hidden from Pebble, and removed with them.
const rollbackMarkerPath = indexdb.DirectoryName + "/" + indexdb.RollbackMarkerName

// erasureMarks tracks the marked files of a volume. Reclamation and the leader of the log set marks. Only reclamation clears
// them, while it excludes the leader.
type erasureMarks struct {
	mutex     sync.Mutex      // held during file operations
	isDurable map[string]bool // by the name of each file that may be marked
}

// recordMark needs the mutex, unless the volume is not serving yet.
func (marks *erasureMarks) recordMark(name string, isDurable bool) {
	if marks.isDurable == nil {
		marks.isDurable = map[string]bool{}
	}
	marks.isDurable[name] = isDurable
}

// loadErasureMark records name if its file is marked.
func (volume *volume) loadErasureMark(name string) (isMarked bool, err error) {
	info, err := volume.FileSystem.Stat(volume.GetPath(name))
	if isMarked = err == nil && info.Mode()&fs.ModeSticky != 0; isMarked {
		volume.marks.recordMark(name, false)
	}
	return isMarked, err
}

func (volume *volume) setErasureMark(name string, isMarked bool) error {
	file, err := volume.OpenForUpdate(name)
	if err != nil {
		return err
	}
	defer volumedir.CloseQuietly(file)
	info, err := file.Stat()
	if err != nil || file.Fd() == vfs.InvalidFd {
		return err
	}
	mode := uint32(info.Mode().Perm())
	if isMarked {
		mode |= syscall.S_ISVTX
	}
	if err := fsutil.RetryOnEINTR(func() error { return syscall.Fchmod(int(file.Fd()), mode) }); err != nil {
		return fmt.Errorf("%w: fchmod mode=%o: %w", blobstore.ErrFull, mode, err) // The volume stays healthy, and erases after its next checkpoint.
	}
	return file.Sync()
}

// hasUnloggedDrops reports drops that are in neither the log nor a checkpoint.
func (index *index) hasUnloggedDrops() bool {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.unloggedDropVersion > index.checkpointVersion
}

// requireErasureMarks treats the sources of the moves since the last checkpoint as unlogged drops. A replay finds no move
// whose copy was erased later, so it would keep the source.
func (index *index) requireErasureMarks() {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.unloggedDropVersion = index.version
	index.tailRecordCount++ // makes a checkpoint due
}

// markBeforeErasure must follow the selection of the dead ranges.
func (volume *volume) markBeforeErasure(number uint32) error {
	if !volume.index.hasUnloggedDrops() {
		return nil
	}
	return volume.markSegment(number)
}

// markSegment durably makes the next start verify a segment.
func (volume *volume) markSegment(number uint32) error {
	return volume.markFiles(volumedir.IdentityFileName, volumedir.FileName{Number: number}.String())
}

func (volume *volume) markFiles(names ...string) error {
	marks := &volume.marks
	marks.mutex.Lock()
	defer marks.mutex.Unlock()
	for _, name := range names {
		if marks.isDurable[name] {
			continue
		}
		err := volume.setErasureMark(name, true)
		if marks.recordMark(name, err == nil); err != nil {
			return err
		}
	}
	return nil
}

func (volume *volume) clearErasureMarks() {
	marks := &volume.marks
	marks.mutex.Lock()
	names := slices.Collect(maps.Keys(marks.isDurable))
	marks.mutex.Unlock()
	for _, name := range names {
		if volume.index.hasUnloggedDrops() || volume.isStoreClosed.Load() {
			return
		}
		// A tombstone in place counts as an unlogged drop only once its commit has ended.
		volume.log.runExclusively(func() {
			_ = volume.runInterruptibly(func() error { volume.clearErasureMark(name); return nil }) // A failed volume keeps its marks.
		})
	}
}

func (volume *volume) clearErasureMark(name string) {
	volume.marks.mutex.Lock()
	defer volume.marks.mutex.Unlock()
	if volume.index.hasUnloggedDrops() || name == volumedir.IdentityFileName && volume.RemoveFile(rollbackMarkerPath) != nil {
		return // A later round repeats it.
	}
	_ = volume.setErasureMark(name, false) // A mark that remains costs one verification.
	delete(volume.marks.isDurable, name)
}

// verifyMarkedSegments removes the erased records from the index, and adds the tombstones in place.
func (replayer *replayer) verifyMarkedSegments(segments []uint32) error {
	volume := replayer.volume
	if isMarked, err := volume.loadErasureMark(volumedir.IdentityFileName); !isMarked {
		return err
	}
	voidRanges := map[uint32][]byteRange{}
	for _, number := range segments {
		isMarked, err := volume.loadErasureMark(volumedir.FileName{Number: number}.String())
		if isMarked {
			err = replayer.dropErasedRecords(number, voidRanges)
		}
		if err != nil {
			return fmt.Errorf("verify segment=%d: %w", number, err)
		}
	}
	if len(voidRanges) > 0 { // The stored index may still refer to the sources of relocations.
		volume.index.requireErasureMarks()
	}
	return volume.dropCoalescedRecords(voidRanges)
}

// dropErasedRecords logs nothing, so the segment stays marked until the next checkpoint. It adds each coalesced run to voidRanges.
func (replayer *replayer) dropErasedRecords(number uint32, voidRanges map[uint32][]byteRange) error {
	volume := replayer.volume
	file, err := volume.files.openFile(volumedir.FileName{Number: number})
	if err != nil {
		return err
	}
	defer file.release()
	records := logformat.NewScanner(volume.codec, file, logformat.Position{Segment: number})
	defer replayer.checkMarkedSegment(records)
	return records.ScanRecords(func(record *logformat.Header, at logformat.Position) error {
		if volume.isStoreClosed.Load() {
			return errClosed
		}
		if record.Action == logformat.ActionVoid && record.Key == (blobstore.Key{}) {
			voidRanges[number] = append(voidRanges[number], byteRange{int64(at.Offset), int64(at.Offset) + record.GetRecordBytes()})
		}
		if record.IsInPlace {
			return replayer.recoverTombstoneInPlace(record, at)
		}
		if record.Action != logformat.ActionPut || record.GetInlineBytes() == 0 {
			return nil
		}
		_, payload := volume.locatePayload(&record.ID, indexdb.Locations{}.ApplyRecord(record, at)[0])
		if err := payload.VerifyBlocks(records, volume.buffers, volume.getMaxReadBytes()); !errors.Is(err, blobstore.ErrCorrupt) {
			return err
		}
		entry, err := volume.index.appendEntry(nil, &record.ID)
		if indexed, isFound := entry.FindRecord(record.Kind, record.Fragment); isFound && indexed.Position == at {
			volume.index.applyOperations([]*operation{{Header: logformat.NewDropHeader(record.Key, at), entry: &entry}})
		}
		return err
	})
}
