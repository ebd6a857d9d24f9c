package admission

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// Background work is unlimited up to minPacedDelay of scheduling delay. Its rate then falls, and from maxPacedDelay
	// on it is minBytesPerSecond: 8 videos of the mean size, or 30 times a node's share of the fleet's demotions.
	minPacedDelay     = time.Millisecond
	maxPacedDelay     = 7 * time.Millisecond
	minBytesPerSecond = 64 << 20
	// videoCostBytes is charged for the messages and index entries of each video, so that a node handles at least
	// 128 of the smallest ones a second.
	videoCostBytes = 512 << 10
)

// Pacer limits the rate of background work while the process waits for cores. It is safe for concurrent use.
type Pacer struct {
	getSchedulingDelay func() time.Duration

	mutex       sync.Mutex
	nextStartAt time.Time
}

// NewPacer returns a Pacer.
func NewPacer(getSchedulingDelay func() time.Duration) *Pacer {
	return &Pacer{getSchedulingDelay: getSchedulingDelay}
}

// IsActive reports whether batches are being paced, and so should be small.
func (pacer *Pacer) IsActive() bool { return pacer.getSchedulingDelay() > minPacedDelay }

// Wait returns when a batch of videoCount videos, which encodes or writes sizeBytes, may start. Its cost delays
// the next batch.
func (pacer *Pacer) Wait(ctx context.Context, videoCount int, sizeBytes int64) {
	excessDelay := min(pacer.getSchedulingDelay(), maxPacedDelay) - minPacedDelay
	if excessDelay <= 0 {
		return
	}
	bytesPerSecond := minBytesPerSecond * float64(maxPacedDelay-minPacedDelay) / float64(excessDelay)
	cost := time.Duration(float64(sizeBytes+int64(videoCount)*videoCostBytes) / bytesPerSecond * float64(time.Second))
	pacer.mutex.Lock()
	delay := max(time.Until(pacer.nextStartAt), 0)
	pacer.nextStartAt = time.Now().Add(delay + cost)
	pacer.mutex.Unlock()
	wait.Sleep(ctx, delay)
}
