package volumedir

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// PageBytes is the unit of the page cache, of direct I/O and of allocation.
const PageBytes = 4096

// pageEvicter is a file without a descriptor that has a page cache of its own, as in a disk model.
type pageEvicter interface{ EvictPages() }

// EvictPages removes the clean pages of file from the page cache. It covers the whole file, because
// the kernel keeps a folio that a range covers only in part.
func EvictPages(file vfs.File) error {
	if evicter, isEvicter := diskmonitor.UnwrapFile(file).(pageEvicter); isEvicter {
		evicter.EvictPages()
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return fsutil.RetryOnEINTR(func() error { return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) })
	}
	return nil
}

// SyncAndEvictFile makes later reads of a file, which an earlier process wrote, return only durable bytes.
// The fdatasync writes the pages that a crash left dirty. It does not write those of a failed
// fdatasync, which Linux marks clean and keeps: only eviction replaces them with the disk's content.
func (directory Directory) SyncAndEvictFile(name string) error {
	file, err := directory.FileSystem.Open(directory.GetPath(name))
	if err != nil {
		return err
	}
	if err := errors.Join(file.SyncData(), EvictPages(file), file.Close()); err != nil {
		return fmt.Errorf("sync and evict: path=%q: %w", directory.GetPath(name), err)
	}
	return nil
}

// BypassPageCache returns a view of file, which no one else may use, whose reads come from the device. The page cache
// may outlive the sectors that it was read from. Direct I/O leaves the cached pages to other readers; a file system
// without it has them evicted.
func BypassPageCache(file vfs.File, buffers *buffer.Pool) (vfs.File, error) {
	if enableDirectReads(file.Fd()) {
		return &directFile{file, buffers}, nil
	}
	return file, EvictPages(file)
}

// enableDirectReads reports whether page-aligned reads of descriptor now bypass the page cache.
func enableDirectReads(descriptor uintptr) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	// With data=journal or encryption, ext4 may accept O_DIRECT and ignore it.
	var status unix.Statx_t
	if unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && status.Mask&unix.STATX_DIOALIGN != 0 &&
		(status.Dio_offset_align == 0 || max(status.Dio_offset_align, status.Dio_mem_align) > PageBytes) {
		return false
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// directFile aligns the reads of a file with O_DIRECT.
type directFile struct {
	vfs.File
	buffers *buffer.Pool
}

// Fd hides the descriptor, so that no read bypasses ReadAt.
func (*directFile) Fd() uintptr { return vfs.InvalidFd }

// ReadAt implements vfs.File.
func (file *directFile) ReadAt(destination []byte, offset int64) (int, error) {
	paddingBytes := int(offset % PageBytes)
	alignedBytes := (paddingBytes + len(destination) + PageBytes - 1) / PageBytes * PageBytes
	owner := file.buffers.Get(alignedBytes + PageBytes)
	defer owner.Release()
	pages := AlignToPage(owner.Bytes())[:alignedBytes]
	readBytes, err := file.File.ReadAt(pages, offset-int64(paddingBytes))
	byteCount := copy(destination, pages[min(paddingBytes, readBytes):readBytes])
	switch {
	case byteCount == len(destination):
		err = nil
	case readBytes%PageBytes != 0 && errors.Is(err, unix.EINVAL): // os.File continues a short read at the unaligned end of the file.
		err = io.EOF
	}
	return byteCount, err
}

// AlignToPage returns memory from its first page boundary on.
func AlignToPage(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%PageBytes:]
}

// ReadPageDirectly reads, past the page cache, the first page from offset on that is not a hole.
func (directory Directory) ReadPageDirectly(name string, offset int64, page []byte) error {
	file, err := directory.FileSystem.Open(directory.GetPath(name))
	if err != nil {
		return err
	}
	defer CloseQuietly(file)
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)                 // Only a file system without a disk refuses it.
		_, _ = unix.Seek(int(descriptor), offset/PageBytes*PageBytes, unix.SEEK_DATA) // If only holes follow, it stays at 0.
	}
	if _, err := file.Read(page); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
