// Package badsector tells an unreadable range of a working disk, which costs only its records, from a dead disk.
package badsector

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxBadSectorCount is the number of unreadable positions above which a disk counts as dead.
const maxBadSectorCount = 1024

// ErrBadSector reports a range that a working disk cannot read. It is an ErrFileDamaged, so the record
// counts as corrupt, and compaction of its segment finds the other records in that sector.
var ErrBadSector = fmt.Errorf("bad sector: %w", volumedir.ErrFileDamaged)

// IsRangeError reports whether the cause of err can be confined to the range that was read. A buffered read returns
// EIO for every error of the device, but a direct one returns the errno of blk_errors in Linux's block/blk-core.c.
// The errnos of that table that are absent here describe the request, the transport or the whole device.
func IsRangeError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{
		syscall.EIO,
		syscall.ENODATA,   // BLK_STS_MEDIUM
		syscall.EILSEQ,    // BLK_STS_PROTECTION: a mismatch in T10 protection information or in dm-integrity
		syscall.EREMOTEIO, // BLK_STS_TARGET
		syscall.ETIMEDOUT, // BLK_STS_TIMEOUT: a drive may retry a sector for longer than the kernel waits
		syscall.ETIME,     // BLK_STS_DURATION_LIMIT: the drive has ended those retries itself
		syscall.EBADMSG,   // EFSBADCRC of ext4, XFS and F2FS, as in a block of the file's extent tree
		syscall.EUCLEAN,   // their EFSCORRUPTED
		syscall.EBADE,     // ECKSUM of ZFS. As BLK_STS_RESV_CONFLICT it also fails ProbeDisk.
	}, errno)
}

// isDiskError reports whether a system call has failed for another reason than a shortage.
func isDiskError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !volumedir.IsShortage(err)
}

// CheckedFile is a segment, a blob or a table of the index. It returns ErrBadSector in place of an error
// whose cause is a range that a working disk cannot read.
type CheckedFile struct {
	vfs.File
	Path    string
	Tracker *Tracker
}

// ReadAt implements vfs.File.
func (file *CheckedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if file.Tracker.monitor.ReadFromPageCache(file.File, buffer, offset) {
		return len(buffer), nil
	}
	return file.ReadFromDisk(buffer, offset)
}

// ReadFromDisk is ReadAt without the attempt to read from the page cache first.
func (file *CheckedFile) ReadFromDisk(buffer []byte, offset int64) (int, error) {
	byteCount, err := file.File.ReadAt(buffer, offset)
	if isDiskError(err) {
		return file.retryRead(buffer, offset, err)
	}
	return byteCount, err
}

// WriteAt implements vfs.File. The kernel reads a page before it overwrites a part of it.
func (file *CheckedFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := file.File.WriteAt(data, offset)
	if IsRangeError(err) {
		pageOffset := offset % volumedir.PageBytes // After a failed append, only these bytes of the page are within the file.
		if _, readErr := file.ReadAt(make([]byte, int(pageOffset)+len(data)), offset-pageOffset); errors.Is(readErr, ErrBadSector) {
			return byteCount, readErr
		}
	}
	return byteCount, err
}

// Tracker tells a bad sector, which costs its records, from a dead disk, which fails the volume.
type Tracker struct {
	directory volumedir.Directory
	monitor   *diskmonitor.Monitor

	mutex   sync.Mutex
	sectors map[filePage]struct{} // the first page of each failed read; at most maxBadSectorCount
	// tailPages has the first page of the log's tail in each of its segments. That part counts as one sector, because
	// ext4 may return EIO for all bytes of a failed write until a remount.
	tailPages map[string]int64
}

// NewTracker returns the tracker of the volume in directory.
func NewTracker(directory volumedir.Directory, monitor *diskmonitor.Monitor) *Tracker {
	return &Tracker{directory: directory, monitor: monitor, sectors: map[filePage]struct{}{}, tailPages: map[string]int64{}}
}

type filePage struct {
	path      string
	pageIndex int64
}

// retryRead follows a ReadAt that returned firstErr. It returns ErrBadSector only if
// the disk reads another file and then fails the same read again, so a transient error costs nothing.
func (file *CheckedFile) retryRead(buffer []byte, offset int64, firstErr error) (int, error) {
	tracker, path := file.Tracker, file.Path
	if err := tracker.ProbeDisk(); err != nil {
		return 0, fmt.Errorf("read path=%q offset=%d: %w; probe the disk: %w", path, offset, firstErr, err)
	}
	byteCount, err := file.File.ReadAt(buffer, offset)
	if !IsRangeError(err) {
		return byteCount, err
	}
	if probeErr := tracker.ProbeDisk(); probeErr != nil {
		return 0, fmt.Errorf("read path=%q offset=%d: %w; probe the disk: %w", path, offset, err, probeErr)
	}
	if !tracker.addSector(filePage{path, offset / volumedir.PageBytes}) {
		return 0, fmt.Errorf("badSectorCount exceeds %d: %w", maxBadSectorCount, err)
	}
	return 0, fmt.Errorf("read path=%q offset=%d length=%d: %w", path, offset, len(buffer), ErrBadSector)
}

// ProbeDisk reads the identity file from the disk, not from the page cache. It needs no free space.
func (tracker *Tracker) ProbeDisk() error {
	file, err := tracker.directory.FileSystem.Open(tracker.directory.GetPath(volumedir.IdentityFileName))
	if err != nil {
		return err
	}
	defer volumedir.CloseQuietly(file)
	if err := volumedir.EvictPages(file); err != nil {
		return err
	}
	_, err = file.ReadAt(make([]byte, 1), 0)
	return err
}

func (tracker *Tracker) addSector(page filePage) (isWithinLimit bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tailPage, hasTail := tracker.tailPages[page.path]; hasTail {
		page.pageIndex = min(page.pageIndex, tailPage)
	}
	if _, isKnown := tracker.sectors[page]; !isKnown && len(tracker.sectors) == maxBadSectorCount {
		return false
	}
	tracker.sectors[page] = struct{}{}
	return true
}

// AddTail records that the log's tail starts at offset in the segment at path.
func (tracker *Tracker) AddTail(path string, offset int64) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.tailPages[path] = offset / volumedir.PageBytes
}
