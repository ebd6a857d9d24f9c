package diskstore

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxOpenFileCount bounds the cached descriptors of one volume.
const maxOpenFileCount = 256

// fileCache keeps segment and blob files open for reading. Reads are uniform, so eviction is random.
type fileCache struct {
	volume *volume

	mutex         sync.RWMutex
	files         map[volumedir.FileName]*sharedFile // nil once closed
	evictionCount uint64
}

type sharedFile struct {
	badsector.CheckedFile
	volume         *volume
	number         uint32
	referenceCount atomic.Int32
	windowLoads    singleflight.Group
	// Both are set only for a segment in the cache. A read of any other file can start the kernel's read-ahead.
	hasRandomAccess, isOnTmpfs bool
}

// ReadAt is queuedReader.ReadAt for background work.
func (file *sharedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return queuedReader{file: file, class: diskqueue.ClassBackground}.ReadAt(buffer, offset)
}

func (file *sharedFile) release() {
	if file.referenceCount.Add(-1) == 0 {
		file.volume.closeFile(file.File)
	}
}

// acquireFile returns a file that the caller releases.
func (cache *fileCache) acquireFile(name volumedir.FileName) (*sharedFile, error) {
	cache.mutex.RLock()
	file, evictionCount := cache.files[name], cache.evictionCount
	if file != nil {
		file.referenceCount.Add(1)
	}
	cache.mutex.RUnlock()
	if file != nil {
		return file, nil
	}
	file, err := cache.openFile(name)
	if err != nil {
		return nil, err
	}
	// The first read after each write would update the inode. This fails, harmlessly, for another user's file.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME)
	if !name.IsBlob {
		vfs.RandomReadsOption.Apply(file.File) // In a segment, the kernel's read-ahead would fetch other videos.
		file.hasRandomAccess = true
		file.isOnTmpfs = diskmonitor.IsOnTmpfs(file.Fd())
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	// After a concurrent eviction the file may be unlinked, and caching it would retain its space.
	if cache.files != nil && cache.files[name] == nil && cache.evictionCount == evictionCount {
		cache.makeRoom()
		file.referenceCount.Add(1)
		cache.files[name] = file
	}
	return file, nil
}

// openFile bypasses the cache, and so notices a file that was deleted or replaced.
func (cache *fileCache) openFile(name volumedir.FileName) (*sharedFile, error) {
	path := cache.volume.GetPath(name.String())
	opened, err := cache.volume.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	file := &sharedFile{CheckedFile: badsector.CheckedFile{File: opened, Path: path, Tracker: cache.volume.badSectors}, volume: cache.volume, number: name.Number}
	file.referenceCount.Store(1)
	return file, nil
}

func (cache *fileCache) makeRoom() {
	for name, file := range cache.files {
		if len(cache.files) < maxOpenFileCount {
			return
		}
		delete(cache.files, name)
		file.release()
	}
}

// removeFile unlinks a file. Its space returns when the last reader releases it.
func (cache *fileCache) removeFile(name volumedir.FileName) error {
	err := cache.volume.RemoveFile(name.String())
	if err == nil {
		cache.volume.knownFiles.deleteFile(name)
	}
	cache.mutex.Lock()
	file := cache.files[name]
	delete(cache.files, name)
	cache.evictionCount++
	cache.mutex.Unlock()
	if file != nil {
		file.release()
	}
	return err
}

func (cache *fileCache) close() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, file := range cache.files {
		file.release()
	}
	cache.files = nil
}

func (volume *volume) wrapFile(file vfs.File, name volumedir.FileName) *badsector.CheckedFile {
	return &badsector.CheckedFile{File: file, Path: volume.GetPath(name.String()), Tracker: volume.badSectors}
}
