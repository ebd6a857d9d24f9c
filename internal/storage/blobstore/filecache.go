package blobstore

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenFileCount bounds the cached descriptors of one volume.
const maxOpenFileCount = 256

// fileCache keeps segment and blob files open for reading. Reads are uniform, so eviction is random.
type fileCache struct {
	directory  directory
	badSectors *badSectorTracker

	mutex         sync.RWMutex
	files         map[fileName]*sharedFile // nil once closed
	evictionCount uint64
}

type sharedFile struct {
	checkedFile
	referenceCount atomic.Int32
}

func (file *sharedFile) release() {
	if file.referenceCount.Add(-1) == 0 {
		closeQuietly(file.File)
	}
}

// acquireFile returns a file that the caller releases.
func (c *fileCache) acquireFile(name fileName) (*sharedFile, error) {
	c.mutex.RLock()
	file, evictionCount := c.files[name], c.evictionCount
	if file != nil {
		file.referenceCount.Add(1)
	}
	c.mutex.RUnlock()
	if file != nil {
		return file, nil
	}
	file, err := c.openFile(name)
	if err != nil {
		return nil, err
	}
	disableAccessTime(file.Fd())
	if !name.isBlob {
		vfs.RandomReadsOption.Apply(file.File) // In a segment, the kernel's read-ahead would fetch other videos.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// After a concurrent eviction the file may be unlinked, and caching it would retain its space.
	if c.files != nil && c.files[name] == nil && c.evictionCount == evictionCount {
		c.makeRoom()
		file.referenceCount.Add(1)
		c.files[name] = file
	}
	return file, nil
}

// openFile bypasses the cache, and so notices a file that was deleted or replaced.
func (c *fileCache) openFile(name fileName) (*sharedFile, error) {
	path := c.directory.getPath(name.String())
	opened, err := c.directory.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	file := &sharedFile{checkedFile: checkedFile{opened, path, c.badSectors}}
	file.referenceCount.Store(1)
	return file, nil
}

func (c *fileCache) makeRoom() {
	for name, file := range c.files {
		if len(c.files) < maxOpenFileCount {
			return
		}
		delete(c.files, name)
		file.release()
	}
}

// removeFile unlinks a file. Its space returns when the last reader releases it.
func (c *fileCache) removeFile(name fileName) error {
	err := c.directory.removeFile(name.String())
	c.mutex.Lock()
	file := c.files[name]
	delete(c.files, name)
	c.evictionCount++
	c.mutex.Unlock()
	if file != nil {
		file.release()
	}
	return err
}

func (c *fileCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		file.release()
	}
	c.files = nil
}
