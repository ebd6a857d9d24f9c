package indexdb

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
)

// Pebble reads one block of 4 KiB for each lookup, which is a seek on a hard disk. A sweep looks videos up in the order of
// their IDs, and reads the tables in windows that take about as long to transfer as one seek. So it reads no window twice:
// its cost is the smaller of the number of lookups and the number of windows in the index.

const (
	sweepWindowBytes = 1 << 20
	// maxSweepBytes holds a window of data and one of index blocks for each level of the index.
	maxSweepBytes = 24 * sweepWindowBytes
)

// windowCache holds the windows of a database's tables while a sweep is in progress.
type windowCache struct {
	sweepCount atomic.Int32

	mutex   sync.Mutex
	windows []tableWindow // least recently used first
}

type tableWindow struct {
	file   *tableFile
	offset int64
	data   []byte // shorter than sweepWindowBytes at the end of the file
}

// BeginSweep makes the reads of tables use windows until endSweep is called.
func (database *Database) BeginSweep() (endSweep func()) {
	cache := &database.windows
	cache.sweepCount.Add(1)
	return func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.sweepCount.Add(-1) == 0 {
			cache.windows = nil
		}
	}
}

func (cache *windowCache) findWindow(file *tableFile, offset int64) (data []byte, isFound bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	index := slices.IndexFunc(cache.windows, func(window tableWindow) bool { return window.file == file && window.offset == offset })
	if index < 0 {
		return nil, false
	}
	window := cache.windows[index]
	cache.windows = append(slices.Delete(cache.windows, index, index+1), window)
	return window.data, true
}

func (cache *windowCache) addWindow(added tableWindow) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.sweepCount.Load() == 0 {
		return
	}
	cache.windows = append(cache.windows, added)
	totalBytes := 0
	for index, window := range slices.Backward(cache.windows) {
		if totalBytes += len(window.data); totalBytes > maxSweepBytes {
			cache.windows = slices.Delete(cache.windows, 0, index+1)
			return
		}
	}
}

// tableFile is an immutable table of the index.
type tableFile struct {
	*badsector.CheckedFile
	cache *windowCache
	// hasReadError ends the use of windows, so that a bad sector affects only the blocks in it.
	hasReadError atomic.Bool
}

// ReadAt implements vfs.File.
func (file *tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for copiedBytes := 0; file.cache.sweepCount.Load() > 0 && !file.hasReadError.Load(); {
		start := offset + int64(copiedBytes)
		data, offsetInWindow := file.loadWindow(start-start%sweepWindowBytes), int(start%sweepWindowBytes)
		if offsetInWindow >= len(data) {
			break
		}
		if copiedBytes += copy(buffer[copiedBytes:], data[offsetInWindow:]); copiedBytes == len(buffer) {
			return copiedBytes, nil
		}
	}
	return file.CheckedFile.ReadAt(buffer, offset)
}

// loadWindow returns nil after an error.
func (file *tableFile) loadWindow(offset int64) []byte {
	if data, isFound := file.cache.findWindow(file, offset); isFound {
		return data
	}
	data := make([]byte, sweepWindowBytes)
	byteCount, err := file.File.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		file.hasReadError.Store(true)
		return nil
	}
	if byteCount < len(data) {
		data = slices.Clone(data[:byteCount])
	}
	file.cache.addWindow(tableWindow{file, offset, data})
	return data
}

// bufferedFile writes a table in windows. The join of a volume waits for its checkpoints.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedFile(file vfs.File) bufferedFile {
	return bufferedFile{file, bufio.NewWriterSize(file, sweepWindowBytes)}
}

// Write implements vfs.File.
func (file bufferedFile) Write(data []byte) (int, error) { return file.writer.Write(data) }

// Sync implements vfs.File.
func (file bufferedFile) Sync() error {
	if err := file.writer.Flush(); err != nil {
		return err
	}
	return file.File.Sync()
}
