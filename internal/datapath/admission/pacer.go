package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// videoCostBytes is charged for the messages and index entries of each video, so that a node handles at least
// 128 of the smallest ones a second.
const videoCostBytes = 512 << 10

// Pacer limits the byte rate of one class while the process waits for cores. It is safe for concurrent use.
type Pacer struct {
	getSchedulingDelay func() time.Duration
	waiterCount        atomic.Int64
	// front is full while a waiter is first in the queue. Only that one sleeps, so a long queue ends with the delay.
	front chan struct{}

	mutex sync.Mutex
	rate  byteRate
}

// NewPacer returns the Pacer of a class that getRatePolicy lists. A delay of 0 paces nothing.
func NewPacer(class workclass.Class, getSchedulingDelay func() time.Duration) *Pacer {
	policy := getRatePolicy(class)
	return &Pacer{
		getSchedulingDelay: getSchedulingDelay, front: make(chan struct{}, 1),
		rate: byteRate{ratePolicy: policy, bytesPerSecond: policy.initialBytesPerSecond},
	}
}

// IsActive reports whether batches are being paced, and so should be small.
func (pacer *Pacer) IsActive() bool { return pacer.getSchedulingDelay() > pacer.rate.targetDelay }

// Wait returns when a batch of videoCount videos, which processes sizeBytes, may start, or when ctx ends. Its cost
// delays the next batch.
func (pacer *Pacer) Wait(ctx context.Context, videoCount int, sizeBytes int64) {
	sizeBytes += int64(videoCount) * videoCostBytes
	if !pacer.trySkipQueue(sizeBytes) {
		pacer.waitInQueue(ctx, sizeBytes)
	}
}

func (pacer *Pacer) trySkipQueue(sizeBytes int64) bool {
	return pacer.waiterCount.Load() == 0 && pacer.tryStartBytes(sizeBytes) == 0
}

func (pacer *Pacer) tryStartBytes(sizeBytes int64) (sleepTime time.Duration) {
	schedulingDelay := pacer.getSchedulingDelay()
	if schedulingDelay == 0 {
		return 0
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.rate.tryStartBytes(time.Now(), schedulingDelay, sizeBytes)
}

func (pacer *Pacer) tryStartView(sizeBytes int64) bool {
	schedulingDelay := pacer.getSchedulingDelay()
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.rate.tryStartView(time.Now(), schedulingDelay, sizeBytes)
}

func (pacer *Pacer) waitInQueue(ctx context.Context, sizeBytes int64) {
	pacer.waiterCount.Add(1)
	select {
	case pacer.front <- struct{}{}:
		sleepTime := pacer.tryStartBytes(sizeBytes)
		for sleepTime > 0 && wait.Sleep(ctx, sleepTime) {
			sleepTime = pacer.tryStartBytes(sizeBytes)
		}
		<-pacer.front
	case <-ctx.Done():
	}
	pacer.waiterCount.Add(-1)
}
