package policy

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestSlicedViewCountsAsOneView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizeBytes := rapid.Int64Range(1, 256<<20).Draw(t, "sizeBytes")
		sliceBytes, views := rapid.Int64Range(sizeBytes/5000+1, sizeBytes).Draw(t, "sliceBytes"), 0.0
		for start := int64(0); start < sizeBytes; start += sliceBytes {
			views += ComputeViews(sizeBytes, start, min(start+sliceBytes, sizeBytes))
		}
		if math.Abs(views-1) > 1e-9 {
			t.Fatalf("views=%g", views)
		}
	})
}

func TestHundredPrefetchesAndOneViewPromoteNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		h.video.SizeBytes = rapid.Int64Range(2e6, 60e6).Draw(t, "realSizeBytes")
		for range 100 {
			h.recordViews(ComputeViews(h.video.SizeBytes, 0, 2))
			h.recordViews(ComputeViews(h.video.SizeBytes, 0, rapid.Int64Range(200_000, 1<<20).Draw(t, "prefetchBytes")))
		}
		h.recordViews(1)
		h.requireReplica(t, false, "after the prefetches")
	})
}
