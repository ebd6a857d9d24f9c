package diskfault

import (
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stallPollInterval is how often a blocked operation checks whether the stall has ended.
const stallPollInterval = 10 * time.Millisecond

// operation is a class of file operations that a fault treats alike.
type operation uint8

const (
	operationLookup operation = iota // reads metadata, which the kernel usually has cached
	operationRead
	operationWrite // changes data or metadata
	operationSync
)

// injectFault delays the operation or returns its error, if the disk's fault applies to all of its class.
func (disk *sharedDisk) injectFault(op operation, path string) error {
	for op != operationLookup && disk.getKind() == KindStalled {
		time.Sleep(stallPollInterval)
	}
	switch kind := disk.getKind(); {
	case kind == KindDead, kind == KindWriteErrors && op == operationWrite, kind == KindSyncErrors && op == operationSync:
		return newInjectedError(path, syscall.EIO)
	case kind == KindSlow && op != operationLookup:
		time.Sleep(time.Duration(disk.delay.Load()))
	}
	return nil
}

func newInjectedError(path string, errno syscall.Errno) error {
	return &fs.PathError{Op: "injected fault", Path: path, Err: errno}
}

type faultyFileSystem struct {
	vfs.FS
	disksByPrefix map[string]*sharedDisk // the prefix is a directory and a slash
	otherDisk     sharedDisk             // stays healthy
}

// WrapFileSystem returns fileSystem with the faults of disk i under directories[i], for i below MaxDiskCount.
func (c *Control) WrapFileSystem(fileSystem vfs.FS, directories []string) vfs.FS {
	wrapped := &faultyFileSystem{FS: fileSystem, disksByPrefix: map[string]*sharedDisk{}}
	for diskIndex, directory := range directories[:min(len(directories), MaxDiskCount)] {
		wrapped.disksByPrefix[filepath.Clean(directory)+"/"] = &c.disks[diskIndex]
	}
	return wrapped
}

func (f *faultyFileSystem) findDisk(path string) *sharedDisk {
	for prefix, disk := range f.disksByPrefix {
		if strings.HasPrefix(path, prefix) || path == prefix[:len(prefix)-1] {
			return disk
		}
	}
	return &f.otherDisk
}

func (f *faultyFileSystem) openFile(op operation, path string, open func() (vfs.File, error)) (vfs.File, error) {
	disk := f.findDisk(path)
	if err := disk.injectFault(op, path); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, disk: disk, path: path, isReadOnly: op == operationLookup}, nil
}

func (f *faultyFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(operationWrite, path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f *faultyFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(operationLookup, path, func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f *faultyFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(operationWrite, path, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f *faultyFileSystem) OpenDir(path string) (vfs.File, error) {
	return f.openFile(operationLookup, path, func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f *faultyFileSystem) changeEntry(path string, change func() error) error {
	if err := f.findDisk(path).injectFault(operationWrite, path); err != nil {
		return err
	}
	return change()
}

func (f *faultyFileSystem) Link(oldPath, newPath string) error {
	return f.changeEntry(newPath, func() error { return f.FS.Link(oldPath, newPath) })
}

func (f *faultyFileSystem) Rename(oldPath, newPath string) error {
	return f.changeEntry(newPath, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f *faultyFileSystem) Remove(path string) error {
	return f.changeEntry(path, func() error {
		if disk := f.findDisk(path); disk.getKind() == KindFull {
			if info, err := f.FS.Stat(path); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
				disk.availableBytes.Add(getAllocatedBytes(info))
			}
		}
		return f.FS.Remove(path)
	})
}

func (f *faultyFileSystem) RemoveAll(path string) error {
	return f.changeEntry(path, func() error { return f.FS.RemoveAll(path) })
}

func (f *faultyFileSystem) Stat(path string) (vfs.FileInfo, error) {
	if err := f.findDisk(path).injectFault(operationLookup, path); err != nil {
		return nil, err
	}
	return f.FS.Stat(path)
}

func (f *faultyFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if disk := f.findDisk(path); disk.getKind() == KindFull {
		usage.AvailBytes = min(usage.AvailBytes, uint64(max(0, disk.availableBytes.Load())))
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, err
}
