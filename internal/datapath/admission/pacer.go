package admission

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// Background work is paced from minPacedDelay of scheduling delay, by gapPerDelay times the excess.
	minPacedDelay = time.Millisecond
	gapPerDelay   = 500
	// maxGap guarantees its share: under any load a batch starts this often. At a hundred videos a batch,
	// that is several times the uploads of a saturated node.
	maxGap = 3 * time.Second
)

// Pacer spaces batches of background work while the process waits for cores. It is safe for concurrent use.
type Pacer struct {
	getSchedulingDelay func() time.Duration
	waiting            *semaphore.Weighted // Held during a gap, so that concurrent batches are spaced too.
}

// NewPacer returns a Pacer.
func NewPacer(getSchedulingDelay func() time.Duration) *Pacer {
	return &Pacer{getSchedulingDelay: getSchedulingDelay, waiting: semaphore.NewWeighted(1)}
}

// IsActive reports whether batches are being paced, and so should be small.
func (pacer *Pacer) IsActive() bool { return computeGap(pacer.getSchedulingDelay()) > 0 }

// Wait returns when the next batch may start.
func (pacer *Pacer) Wait(ctx context.Context) {
	if !pacer.IsActive() || pacer.waiting.Acquire(ctx, 1) != nil {
		return
	}
	defer pacer.waiting.Release(1)
	// Jitter keeps the batches of many nodes apart.
	gap := computeGap(pacer.getSchedulingDelay())
	wait.Sleep(ctx, gap/2+rand.N(gap/2+1))
}

func computeGap(schedulingDelay time.Duration) time.Duration {
	return min(max(schedulingDelay-minPacedDelay, 0)*gapPerDelay, maxGap)
}
