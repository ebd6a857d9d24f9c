package repair

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// The limit of a window counts the bytes that its batches write. The maximum lasts 0.4 s at 500 MB/s, which covers
	// two round trips between regions, the sources' reads and a commit.
	minWindowBytes     = 8 << 20
	initialWindowBytes = 48 << 20
	maxWindowBytes     = 192 << 20
	// A batch counts as at least minBatchBytes, and at most maxBatchBytes. Larger ones reserve their memory separately.
	minBatchBytes = 1 << 20
	maxBatchBytes = 16 << 20
	// maxSmallVideoCount keeps the videos of one chunk in flight to three batches. They cost messages rather than bytes.
	maxSmallVideoCount = 3 * maxBatchTaskCount
	// targetQueueDelay is the time that a batch should wait in the queues of disks and links, where it yields to viewers.
	// It keeps each of them busy, and stays below the time after which a source answers that it is busy.
	targetQueueDelay = 1500 * time.Millisecond
)

// window limits the bytes of the running batches to what the links, the sources and this node's disks deliver. It
// grows while batches take less than targetQueueDelay beyond the fastest one, and shrinks otherwise. One goroutine may
// reserve bytes, and any may call the other methods.
type window struct {
	released wait.Trigger

	mutex                     sync.Mutex
	limitBytes, inFlightBytes int64
	minLatency, lastLatency   time.Duration // 0 before the first batch
}

func newWindow() *window { return &window{released: wait.NewTrigger(), limitBytes: initialWindowBytes} }

// resetLimit follows the end of a backlog, because the next one may have other sources.
func (window *window) resetLimit() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.limitBytes, window.minLatency, window.lastLatency = initialWindowBytes, 0, 0
}

// reserveBytes waits until batch fits or ctx ends, and returns its cost. Any batch fits into an empty window.
func (window *window) reserveBytes(ctx context.Context, batch []*task, writtenBytes int64) (costBytes int64) {
	var smallVideoCount int64
	for _, item := range batch {
		if !isLargeVideo(item) {
			smallVideoCount++
		}
	}
	for {
		window.mutex.Lock()
		costBytes = max(min(writtenBytes, maxBatchBytes), minBatchBytes, smallVideoCount*window.limitBytes/maxSmallVideoCount)
		hasRoom := window.inFlightBytes == 0 || window.inFlightBytes+costBytes <= window.limitBytes
		if hasRoom {
			window.inFlightBytes += costBytes
		}
		window.mutex.Unlock()
		if hasRoom || !window.released.WaitForRequest(ctx) {
			return costBytes
		}
	}
}

func (window *window) releaseBytes(costBytes int64) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.inFlightBytes -= costBytes
	window.released.Fire()
}

// recordLatency precedes the release of a batch. Within one latency, the limit at most doubles or halves.
func (window *window) recordLatency(costBytes, writtenBytes int64, latency time.Duration, hasMemoryShortage bool) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.lastLatency = latency
	if writtenBytes > maxBatchBytes { // The transfer of a large video is no queueing.
		latency = time.Duration(float64(latency) * maxBatchBytes / float64(writtenBytes))
	}
	if window.minLatency == 0 || latency < window.minLatency {
		window.minLatency = latency
	}
	growth := max(1-float64(latency-window.minLatency)/float64(targetQueueDelay), -0.5)
	switch {
	case hasMemoryShortage:
		growth = -0.5
	case 2*window.inFlightBytes < window.limitBytes: // The latency says nothing about a limit that is not in use.
		growth = min(growth, 0)
	}
	window.limitBytes = min(max(window.limitBytes+int64(growth*float64(min(costBytes, writtenBytes))), minWindowBytes), maxWindowBytes)
}

func (window *window) getLastLatency() time.Duration {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.lastLatency
}
