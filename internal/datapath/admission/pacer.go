package admission

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// A probe is probeCount short sleeps. Their mean lateness is how long a read waits for a core.
	probeCount       = 8
	probeSleep       = 4 * time.Millisecond
	maxProbeLateness = 4 * time.Millisecond
	// minPacedReadRate is the reads per second of one node from which its background work yields.
	minPacedReadRate = 50
	initialGap       = 2 * time.Second
	minGap           = 20 * time.Millisecond
	// Under any load a batch starts once per maxGap, and once per maxGapReadCount reads. At a hundred
	// videos a batch, that is twice the uploads that usually accompany those reads.
	maxGap          = 30 * time.Second
	maxGapReadCount = 20_000
)

// Pacer spaces batches of background work while clients are reading, and more so while they wait
// for the CPU. It is safe for concurrent use.
type Pacer struct {
	getReadRate func() int64

	turn chan struct{} // Held while waiting, so that concurrent batches are spaced too. It guards gap.
	gap  time.Duration
}

// NewPacer returns a Pacer. getReadRate returns this node's recent reads per second.
func NewPacer(getReadRate func() int64) *Pacer {
	return &Pacer{getReadRate: getReadRate, turn: make(chan struct{}, 1), gap: initialGap}
}

// IsActive reports whether batches are being paced, and so should be small.
func (pacer *Pacer) IsActive() bool { return pacer.getReadRate() >= minPacedReadRate }

// Wait returns when the next batch may start.
func (pacer *Pacer) Wait(ctx context.Context) {
	if !pacer.IsActive() {
		return
	}
	pacer.turn <- struct{}{}
	defer func() { <-pacer.turn }()
	startedAt := time.Now()
	for range probeCount {
		time.Sleep(probeSleep)
	}
	pacer.gap = computeGap(pacer.gap, time.Since(startedAt)/probeCount-probeSleep, pacer.getReadRate())
	// Short sleeps notice when the readers have left.
	for deadline := time.Now().Add(pacer.gap/2 + rand.N(pacer.gap)); time.Now().Before(deadline) && pacer.IsActive() && ctx.Err() == nil; {
		time.Sleep(min(time.Until(deadline), initialGap/4))
	}
}

func computeGap(gap, lateness time.Duration, readRate int64) time.Duration {
	if lateness > maxProbeLateness {
		return min(max(3*gap, initialGap), maxGap, maxGapReadCount*time.Second/time.Duration(max(readRate, 1)))
	}
	return max(gap*3/4, minGap)
}
