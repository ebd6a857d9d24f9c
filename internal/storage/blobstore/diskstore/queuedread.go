package diskstore

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

var errQueueFull = fmt.Errorf("maxWaitingCount=%d reads wait for the disk: %w", diskqueue.MaxWaitingCount, blobstore.ErrStalled)

// getDiskPosition assumes that a file system allocates files in the order of their creation.
func getDiskPosition(fileNumber uint32, offset int64) uint64 {
	return uint64(fileNumber)<<32 + uint64(offset)
}

// queuedReader reads a file from the page cache, and otherwise through the queue of its disk.
type queuedReader struct {
	file  *sharedFile
	class diskqueue.Class
	// window, unless it is empty, contains the range of each ReadAt, and is loaded with it in one disk request.
	window byteRange
}

// ReadAt implements io.ReaderAt. After the failure of the volume, an abandoned read may still fill buffer.
func (reader queuedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	file := reader.file
	if file.tryReadAt(buffer, offset) {
		return len(buffer), nil
	}
	monitor := file.volume.monitor
	hasWindow := reader.window != byteRange{} && !monitor.IsInMemory() && file.Fd() != vfs.InvalidFd
	hasSeekLatency := file.volume.diskQueue.HasSeekLatency()
	// A miss of ReadFromPageCache submits a request, which passes the queue and lacks the window.
	mayBeCached := !hasWindow && !hasSeekLatency || diskmonitor.IsInPageCache(file.File, offset, len(buffer))
	if !mayBeCached && hasWindow && hasSeekLatency {
		mayBeCached = reader.loadWindow() == nil // The cause of an error may be outside the range.
	}
	if mayBeCached && monitor.ReadFromPageCache(file.File, buffer, offset) {
		return len(buffer), nil
	}
	return reader.runRequest(offset, func() (int, error) { return file.ReadFromDisk(buffer, offset) })
}

// loadWindow occupies the disk until the window's last byte has arrived. Concurrent ranges of one view share the
// request.
func (reader queuedReader) loadWindow() error {
	file := reader.file
	_, err, _ := file.windowLoads.Do(fmt.Sprint(reader.class, reader.window), func() (any, error) {
		return reader.runRequest(reader.window.start, func() (int, error) {
			return file.File.ReadAt(make([]byte, 1), reader.window.end-1)
		})
	})
	return err
}

// runRequest waits in the queue, starts to load the window, and calls read.
func (reader queuedReader) runRequest(offset int64, read func() (int, error)) (int, error) {
	volume := reader.file.volume
	if volume.diskQueue.IsFull(reader.class) {
		return 0, errQueueFull
	}
	request := diskqueue.Request{Class: reader.class, Position: getDiskPosition(reader.file.number, offset)}
	volume.diskQueue.BeginRequest(&request)
	defer volume.diskQueue.EndRequest(&request)
	if err := volume.checkReadable(); err != nil {
		return 0, err
	}
	return callInterruptibly(volume, func() (int, error) {
		volume.startReadAhead(reader.file.File, reader.window)
		return read()
	})
}

// getMaxReadBytes bounds one read of a verification. On flash the processor's cache matters more than the read count.
func (volume *volume) getMaxReadBytes() int64 {
	if volume.diskQueue.HasSeekLatency() {
		return 4 << 20
	}
	return logformat.TransferBytes
}

// GetDiskBacklog implements blobstore.Store.
func (store *DiskStore) GetDiskBacklog() time.Duration {
	var total time.Duration
	diskCount := 0
	for _, volume := range store.volumes.Load().volumes {
		if volume.Class == classCapacity && volume.isHealthy() {
			total += volume.diskQueue.GetBacklog()
			diskCount++
		}
	}
	return total / time.Duration(max(diskCount, 1))
}
