// Package diskmodel is an in-memory file system with the failure semantics of Linux.
//
//   - A power loss keeps only what was fsynced. A process crash keeps the page cache.
//   - A failed fsync marks its pages clean. Reads return them until they are evicted, later fsyncs
//     succeed, and the disk keeps its old bytes, or zeros beyond the old size.
//   - A read that overlaps a bad sector returns BadSectorErrno, and so does a write that starts or ends inside one.
package diskmodel

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SectorBytes is the size and the alignment of a bad sector.
const SectorBytes = 4096

// FileSystem is safe for concurrent use. Its locks always succeed, as they do after a process crash.
type FileSystem struct {
	*vfs.MemFS
	// InjectSyncError, if set, is called before each fsync of a file or a directory, and fails it with its result.
	InjectSyncError func(path string) error
	// BadSectorErrno is EIO if it is zero.
	BadSectorErrno syscall.Errno

	mutex         sync.Mutex
	inodes        map[string]*inode // by path
	deadDirectory string
}

// inode is the state of a file that MemFS lacks.
type inode struct {
	dirtyWrites      []overwrite // since the last fsync
	cachedBytes      []byte      // the content that reads return after a failed fsync; nil if it equals that in MemFS
	badSectors       []int64
	cachedBadSectors []int64 // join badSectors at the next eviction
}

type overwrite struct {
	offset   int64
	oldBytes []byte
}

// New returns an empty file system.
func New() *FileSystem {
	return &FileSystem{MemFS: vfs.NewCrashableMem(), inodes: map[string]*inode{}}
}

// CloneAfterPowerLoss returns a file system with the fsynced content, and without faults.
func (f *FileSystem) CloneAfterPowerLoss() *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &FileSystem{MemFS: f.CrashClone(vfs.CrashCloneCfg{}), inodes: map[string]*inode{}}
}

// AddBadSector makes the sector that contains offset unreadable.
func (f *FileSystem) AddBadSector(path string, offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.getInode(path)
	node.badSectors = append(node.badSectors, offset/SectorBytes*SectorBytes)
}

// AddCachedBadSector is AddBadSector for a sector that the page cache serves until it is evicted.
func (f *FileSystem) AddCachedBadSector(path string, offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.getInode(path)
	node.cachedBadSectors = append(node.cachedBadSectors, offset/SectorBytes*SectorBytes)
}

// SetDeadDirectory makes every read under directory fail like a bad sector. The empty string selects none.
func (f *FileSystem) SetDeadDirectory(directory string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deadDirectory = directory
}

func (f *FileSystem) getInode(path string) *inode {
	if f.inodes[path] == nil {
		f.inodes[path] = &inode{}
	}
	return f.inodes[path]
}

func (f *FileSystem) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &file{File: opened, fileSystem: f, path: path, inode: f.getInode(path)}, nil
}

// Create implements vfs.FS.
func (f *FileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	delete(f.inodes, path)
	f.mutex.Unlock()
	opened, err := f.MemFS.Create(path, category)
	return f.wrapFile(path, opened, err)
}

// Open implements vfs.FS.
func (f *FileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.MemFS.Open(path, options...)
	return f.wrapFile(path, opened, err)
}

// OpenReadWrite implements vfs.FS.
func (f *FileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.MemFS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, opened, err)
}

// OpenDir implements vfs.FS.
func (f *FileSystem) OpenDir(path string) (vfs.File, error) {
	opened, err := f.MemFS.OpenDir(path)
	return f.wrapFile(path, opened, err)
}

// Link implements vfs.FS.
func (f *FileSystem) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inodes[newPath] = f.getInode(oldPath)
	return f.MemFS.Link(oldPath, newPath)
}

// Rename implements vfs.FS.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inodes[newPath] = f.getInode(oldPath)
	delete(f.inodes, oldPath)
	return f.MemFS.Rename(oldPath, newPath)
}

// Lock implements vfs.FS.
func (*FileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type file struct {
	vfs.File
	*inode
	fileSystem *FileSystem
	path       string
	offset     int64 // of Read and Write
}

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	byteCount, err := f.File.ReadAt(buffer, offset)
	isDead := f.fileSystem.deadDirectory != "" && strings.HasPrefix(f.path, f.fileSystem.deadDirectory+"/")
	hasBadSector := slices.ContainsFunc(f.badSectors, func(start int64) bool { return start < offset+int64(byteCount) && offset < start+SectorBytes })
	if byteCount > 0 && (isDead || hasBadSector) {
		return 0, cmp.Or(f.fileSystem.BadSectorErrno, syscall.EIO)
	}
	if offset < int64(len(f.cachedBytes)) {
		copy(buffer, f.cachedBytes[offset:])
	}
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	isInside := func(position, start int64) bool { return start < position && position < start+SectorBytes }
	if slices.ContainsFunc(f.badSectors, func(start int64) bool { return isInside(offset, start) || isInside(offset+int64(len(data)), start) }) {
		return 0, cmp.Or(f.fileSystem.BadSectorErrno, syscall.EIO)
	}
	oldBytes := make([]byte, len(data))
	if _, err := f.File.ReadAt(oldBytes, offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	f.dirtyWrites = append(f.dirtyWrites, overwrite{offset, oldBytes})
	if offset < int64(len(f.cachedBytes)) {
		copy(f.cachedBytes[offset:], data)
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() (err error) {
	if inject := f.fileSystem.InjectSyncError; inject != nil {
		err = inject(f.path)
	}
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	defer func() { f.dirtyWrites = nil }()
	if err == nil {
		return f.File.Sync()
	}
	if len(f.dirtyWrites) == 0 {
		return err
	}
	return errors.Join(err, f.revertDirtyWrites())
}

// revertDirtyWrites leaves the dirty bytes in cachedBytes only.
func (f *file) revertDirtyWrites() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	content := make([]byte, info.Size())
	_, err = f.File.ReadAt(content, 0)
	copy(content, f.cachedBytes)
	f.cachedBytes = content
	for _, write := range slices.Backward(f.dirtyWrites) {
		_, writeErr := f.File.WriteAt(write.oldBytes, write.offset)
		err = errors.Join(err, writeErr)
	}
	return err
}

// EvictPages is posix_fadvise with POSIX_FADV_DONTNEED.
func (f *file) EvictPages() {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.cachedBytes, f.badSectors, f.cachedBadSectors = nil, append(f.badSectors, f.cachedBadSectors...), nil
}
