package blobstore

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// maxBadSectorCount is the number of unreadable positions above which a disk counts as dead.
const maxBadSectorCount = 1024

// errBadSector reports a range that a working disk cannot read. It is an errFileDamaged, so the record
// counts as corrupt, and compaction of its segment finds the other records in that sector.
var errBadSector = fmt.Errorf("bad sector: %w", errFileDamaged)

// checkedFile is a segment, a blob or a table of the index. It returns errBadSector in place of an EIO
// whose cause is a range that a working disk cannot read.
type checkedFile struct {
	vfs.File
	path       string
	badSectors *badSectorTracker
}

// ReadAt implements vfs.File.
func (file *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if file.badSectors.monitor.ReadFromPageCache(file.File, buffer, offset) {
		return len(buffer), nil
	}
	return file.readFromDisk(buffer, offset)
}

func (file *checkedFile) readFromDisk(buffer []byte, offset int64) (int, error) {
	byteCount, err := file.File.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		return file.badSectors.retryRead(file.File, file.path, buffer, offset)
	}
	return byteCount, err
}

// WriteAt implements vfs.File. The kernel reads a page before it overwrites a part of it.
func (file *checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := file.File.WriteAt(data, offset)
	if errors.Is(err, syscall.EIO) {
		pageOffset := offset % pageBytes // After a failed append, only these bytes of the page are within the file.
		if _, readErr := file.ReadAt(make([]byte, int(pageOffset)+len(data)), offset-pageOffset); errors.Is(readErr, errBadSector) {
			return byteCount, readErr
		}
	}
	return byteCount, err
}

func (volume *volume) wrapFile(file vfs.File, name fileName) *checkedFile {
	return &checkedFile{file, volume.getPath(name.String()), volume.badSectors}
}

// badSectorTracker tells a bad sector, which costs its records, from a dead disk, which fails the volume.
type badSectorTracker struct {
	directory directory
	monitor   *diskmonitor.Monitor

	mutex   sync.Mutex
	sectors map[filePage]struct{} // the first page of each failed read; at most maxBadSectorCount
	// tailPages has the first page of the log's tail in each of its segments. That part counts as one sector, because
	// ext4 may return EIO for all bytes of a failed write until a remount.
	tailPages map[string]int64
}

type filePage struct {
	path      string
	pageIndex int64
}

// retryRead follows a ReadAt of the file at path that returned EIO. It returns errBadSector only if
// the disk reads another file and then fails the same read again, so a transient error costs nothing.
func (tracker *badSectorTracker) retryRead(file io.ReaderAt, path string, buffer []byte, offset int64) (int, error) {
	if err := tracker.probeDisk(); err != nil {
		return 0, fmt.Errorf("read path=%q offset=%d: %w; probe the disk: %w", path, offset, syscall.EIO, err)
	}
	byteCount, err := file.ReadAt(buffer, offset)
	if !errors.Is(err, syscall.EIO) {
		return byteCount, err
	}
	if probeErr := tracker.probeDisk(); probeErr != nil {
		return 0, fmt.Errorf("read path=%q offset=%d: %w; probe the disk: %w", path, offset, err, probeErr)
	}
	if !tracker.addSector(filePage{path, offset / pageBytes}) {
		return 0, fmt.Errorf("badSectorCount exceeds %d: %w", maxBadSectorCount, err)
	}
	return 0, fmt.Errorf("read path=%q offset=%d length=%d: %w", path, offset, len(buffer), errBadSector)
}

// probeDisk reads the identity file from the disk, not from the page cache. It needs no free space.
func (tracker *badSectorTracker) probeDisk() error {
	file, err := tracker.directory.fileSystem.Open(tracker.directory.getPath(identityFileName))
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if err := evictPages(file); err != nil {
		return err
	}
	_, err = file.ReadAt(make([]byte, 1), 0)
	return err
}

func (tracker *badSectorTracker) addSector(page filePage) (isWithinLimit bool) {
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

func (tracker *badSectorTracker) addTail(path string, offset int64) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.tailPages[path] = offset / pageBytes
}
