package diskmonitor

import (
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// WrapFileSystem returns fileSystem with its operations counted as those of the monitored disk.
func (monitor *Monitor) WrapFileSystem(fileSystem vfs.FS) vfs.FS {
	return monitoredFileSystem{fileSystem, monitor}
}

// RunWrite counts a system call on the descriptor of a file as a write.
func (monitor *Monitor) RunWrite(call func() error) error {
	defer monitor.beginOperation(&monitor.writes).end(false)
	return call()
}

type monitoredFileSystem struct {
	vfs.FS
	monitor *Monitor
}

func (f monitoredFileSystem) openFile(class *operationClass, open func() (vfs.File, error)) (vfs.File, error) {
	defer f.monitor.beginOperation(class).end(false)
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, f.monitor}, nil
}

func (f monitoredFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(&f.monitor.writes, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f monitoredFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(&f.monitor.reads, func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f monitoredFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(&f.monitor.writes, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f monitoredFileSystem) OpenDir(path string) (vfs.File, error) {
	return f.openFile(&f.monitor.reads, func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f monitoredFileSystem) Link(oldPath, newPath string) error {
	return f.monitor.RunWrite(func() error { return f.FS.Link(oldPath, newPath) })
}

func (f monitoredFileSystem) Rename(oldPath, newPath string) error {
	return f.monitor.RunWrite(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f monitoredFileSystem) Remove(path string) error {
	return f.monitor.RunWrite(func() error { return f.FS.Remove(path) })
}

func (f monitoredFileSystem) RemoveAll(path string) error {
	return f.monitor.RunWrite(func() error { return f.FS.RemoveAll(path) })
}

func (f monitoredFileSystem) MkdirAll(path string, mode fs.FileMode) error {
	return f.monitor.RunWrite(func() error { return f.FS.MkdirAll(path, mode) })
}

func (f monitoredFileSystem) Lock(path string) (io.Closer, error) {
	defer f.monitor.beginOperation(&f.monitor.writes).end(false)
	return f.FS.Lock(path)
}

func (f monitoredFileSystem) Stat(path string) (vfs.FileInfo, error) {
	defer f.monitor.beginOperation(&f.monitor.reads).end(false)
	return f.FS.Stat(path)
}

type monitoredFile struct {
	vfs.File
	monitor *Monitor
}

// UnwrapFile returns the file beneath a monitored one, and any other file itself.
func UnwrapFile(file vfs.File) vfs.File {
	if monitored, isMonitored := file.(*monitoredFile); isMonitored {
		return monitored.File
	}
	return file
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.monitor.beginOperation(&f.monitor.reads).end(false)
	return f.File.Read(buffer)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.beginOperation(&f.monitor.reads).end(true)
	return f.File.ReadAt(buffer, offset)
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.monitor.beginOperation(&f.monitor.writes).end(false)
	return f.File.Write(data)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.beginOperation(&f.monitor.writes).end(false)
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Preallocate(offset, length int64) error {
	return f.monitor.RunWrite(func() error {
		return fsutil.RetryOnEINTR(func() error { return f.File.Preallocate(offset, length) })
	})
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.beginOperation(&f.monitor.syncs).end(true)
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.monitor.beginOperation(&f.monitor.syncs).end(true)
	return fsutil.RetryOnEINTR(f.File.SyncData)
}

func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = fsutil.RetryOnEINTR(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}
