package policysim

import (
	"math"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/head"
)

func TestPrefetchCostsSeeksOfItsHeadLayout(t *testing.T) {
	const oneMiB = float32(1<<20-100) / 8_000_000
	for _, testCase := range []struct {
		layout        head.Layout
		fraction      float32
		expectedSeeks int64 // For one prefetch in each region.
	}{
		{head.Layout{}, oneMiB / 4, 3}, {head.Layout{}, oneMiB, 3 * 16},
		{head.Layout{SizeBytes: 1 << 20}, oneMiB, 3}, {head.Layout{SizeBytes: 1 << 20, RegionCount: 1}, oneMiB, 5},
	} {
		l := newLedger(newColdTrace(), Options{StripeWidth: 9, HeadLayout: testCase.layout})
		for region := range uint8(RegionCount) {
			l.serveRead(Read{Region: region, Fraction: testCase.fraction, IsPrefetch: true})
		}
		if l.totals.capacityDisks.seekCount != testCase.expectedSeeks || l.totals.readCount != 0 {
			t.Errorf("testCase=%+v totals=%+v", testCase, l.totals)
		}
	}
}

func TestFeedTraceAddsOrderedPrefetchesToEveryStep(t *testing.T) {
	trace := generateTestTrace(t, 1, 2000, 2*time.Hour)
	var viewCount, prefetchCount, prefetchBytes float64
	for step := range FeedTrace(trace, 1, 1<<20).Steps {
		previousTime := step.Start
		for _, read := range step.Reads {
			if read.Time < previousTime || read.Time >= step.Start+trace.GetStepDuration() {
				t.Fatalf("read=%+v previousTime=%v", read, previousTime)
			}
			if previousTime = read.Time; !read.IsPrefetch {
				viewCount++
				continue
			}
			prefetchCount++
			prefetchBytes += float64(read.Fraction) * float64(trace.Videos[read.Video].SizeBytes)
		}
	}
	if meanBytes := prefetchBytes / prefetchCount; prefetchCount != PrefetchesPerView*viewCount || math.Abs(meanBytes-624e3) > 10e3 {
		t.Errorf("viewCount=%v prefetchCount=%v meanBytes=%v", viewCount, prefetchCount, meanBytes)
	}
}
