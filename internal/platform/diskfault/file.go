package diskfault

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type faultyFile struct {
	vfs.File
	disk       *sharedDisk
	path       string
	isReadOnly bool
	offset     int64 // of Read and Write
	// allocatedBytes is the space of the file on a full disk before a caller took its descriptor, or 0.
	allocatedBytes atomic.Int64
}

// Fd hides the descriptor during a fault that affects reads, so that none bypasses ReadAt.
func (f *faultyFile) Fd() uintptr {
	if kind := f.disk.getKind(); f.isReadOnly && (kind == KindBadSectors || kind == KindDead || kind == KindSlow || kind == KindStalled) {
		return vfs.InvalidFd
	}
	if !f.isReadOnly && f.disk.getKind() == KindFull {
		if info, err := f.Stat(); err == nil {
			f.allocatedBytes.CompareAndSwap(0, getAllocatedBytes(info))
		}
	}
	return f.File.Fd()
}

// creditHoles gives a full disk the space of the holes that were punched through the descriptor.
func (f *faultyFile) creditHoles() {
	if previousBytes := f.allocatedBytes.Swap(0); previousBytes > 0 {
		if info, err := f.Stat(); err == nil {
			f.disk.availableBytes.Add(max(0, previousBytes-getAllocatedBytes(info)))
		}
	}
}

func (f *faultyFile) injectReadFault(offset, length int64) error {
	if f.disk.getKind() != KindBadSectors {
		return f.disk.injectFault(operationRead, f.path)
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	for index := range f.disk.badSectorCount.Load() {
		sector := &f.disk.badSectors[index]
		if start := sector.offset.Load(); sector.inode.Load() == info.Sys().(*syscall.Stat_t).Ino && start < offset+length && offset < start+SectorBytes {
			return newInjectedError(f.path, getSectorErrno(index))
		}
	}
	return nil
}

// getSectorErrno returns the error of Fault.BadSectors[sectorIndex]. In turn, those are the errors of a buffered read,
// of a direct read after a medium error and after an integrity error, and of a file system's checksum.
func getSectorErrno(sectorIndex uint32) syscall.Errno {
	errnos := [...]syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG}
	return errnos[int(sectorIndex)%len(errnos)]
}

func getAllocatedBytes(info vfs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

// injectWriteFault charges a full disk for the sectors that a write up to end adds to the file.
func (f *faultyFile) injectWriteFault(end int64) error {
	if f.disk.getKind() != KindFull {
		return f.disk.injectFault(operationWrite, f.path)
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	addedBytes := (end+SectorBytes-1)/SectorBytes*SectorBytes - (max(info.Size(), getAllocatedBytes(info))+SectorBytes-1)/SectorBytes*SectorBytes
	if addedBytes > 0 && f.disk.availableBytes.Add(-addedBytes) < 0 {
		f.disk.availableBytes.Add(addedBytes)
		return newInjectedError(f.path, syscall.ENOSPC)
	}
	return nil
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.injectReadFault(offset, int64(len(buffer))); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) Read(buffer []byte) (int, error) {
	if err := f.injectReadFault(f.offset, int64(len(buffer))); err != nil {
		return 0, err
	}
	byteCount, err := f.File.Read(buffer)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.injectWriteFault(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Write(data []byte) (int, error) {
	if err := f.injectWriteFault(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	byteCount, err := f.File.Write(data)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *faultyFile) Preallocate(offset, length int64) error {
	if err := f.injectWriteFault(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *faultyFile) Sync() error {
	if err := f.disk.injectFault(operationSync, f.path); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *faultyFile) SyncData() error {
	if err := f.disk.injectFault(operationSync, f.path); err != nil {
		return err
	}
	f.creditHoles()
	return f.File.SyncData()
}
