package blobstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// pageEvicter is a file without a descriptor that has a page cache of its own, as in a disk model.
type pageEvicter interface{ EvictPages() }

// evictPages removes the clean pages of file from the page cache. It covers the whole file, because
// the kernel keeps a folio that a range covers only in part.
func evictPages(file vfs.File) error {
	if evicter, isEvicter := diskmonitor.UnwrapFile(file).(pageEvicter); isEvicter {
		evicter.EvictPages()
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
	return nil
}

// syncAndEvictFile makes later reads of a file, which an earlier process wrote, return only durable bytes.
// The fdatasync writes the pages that a crash left dirty. It does not write those of a failed
// fdatasync, which Linux marks clean and keeps: only eviction replaces them with the disk's content.
func (directory directory) syncAndEvictFile(name string) error {
	file, err := directory.fileSystem.Open(directory.getPath(name))
	if err != nil {
		return err
	}
	if err := errors.Join(file.SyncData(), evictPages(file), file.Close()); err != nil {
		return fmt.Errorf("sync and evict: path=%q: %w", directory.getPath(name), err)
	}
	return nil
}

// verifyOnDisk is verifyRecord past the page cache, which may outlive the sectors that it was read from.
func (volume *volume) verifyOnDisk(id *videoid.ID, record location) error {
	files := reopenedFiles{}
	defer files.releaseAll()
	payloadName, _ := volume.locatePayload(id, record)
	for _, name := range slices.Compact([]fileName{{number: record.Segment}, payloadName}) {
		if err := volume.withReopenedFile(files, name, func(file *sharedFile) error { return evictPages(file.File) }); err != nil {
			return err
		}
	}
	return volume.verifyRecord(files, id, record)
}
