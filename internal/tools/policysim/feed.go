package policysim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// PrefetchesPerView is the number of videos that a feed prefetches for each one that is watched.
	PrefetchesPerView = 10
	// minPrefetchBytes is the shortest prefetch of a feed whose players choose the length.
	minPrefetchBytes = 200_000
)

// FeedTrace returns a synthetic trace with PrefetchesPerView prefetches for each of its reads. They are drawn from the
// same demand as the views. Their lengths are uniform from minPrefetchBytes up to maxPrefetchBytes.
func FeedTrace(trace *Trace, seed uint64, maxPrefetchBytes int64) *Trace {
	feed := *trace
	feed.Steps = func(yield func(*Step) bool) {
		random := rand.New(rand.NewPCG(seed, 3))
		var reads []Read
		var points []float64
		for step := range trace.Steps {
			feedStep := *step
			feedStep.Reads = reads[:0]
			points = drawSortedPoints(points, PrefetchesPerView*len(step.Reads), sumDemands(step.Demands), random)
			appendViewerReads(&feedStep, points, random)
			for index := range feedStep.Reads {
				prefetch := &feedStep.Reads[index]
				sizeBytes := minPrefetchBytes + random.Int64N(max(maxPrefetchBytes-minPrefetchBytes, 1))
				prefetch.Time = step.Start + time.Duration(random.Int64N(int64(trace.GetStepDuration())))
				prefetch.Fraction = min(float32(sizeBytes)/float32(trace.Videos[prefetch.Video].SizeBytes), 1)
				prefetch.IsPrefetch = true
			}
			reads = append(feedStep.Reads, step.Reads...)
			slices.SortFunc(reads, func(left, right Read) int { return cmp.Compare(left.Time, right.Time) })
			if feedStep.Reads = reads; !yield(&feedStep) {
				return
			}
		}
	}
	return &feed
}

// servePrefetch charges for a prefetch of a video that has no replicas in its region.
func (l *ledger) servePrefetch(read Read) {
	videoBytes := l.videos[read.Video].SizeBytes
	prefetchBytes := countChunks(read.Fraction, videoBytes) * videoid.ChunkBytes
	if retained := l.rebuilds[read.Video][read.Region]; read.Time < retained.expiresAt && prefetchBytes <= retained.prefixBytes {
		return
	}
	headChunkCounts := l.stripe.headLayout.ListChunkCounts(videoBytes)
	localBytes := int64(headChunkCounts[(int(read.Video)+int(read.Region))%RegionCount]) * videoid.ChunkBytes
	disks, remainingBytes := &l.totals.capacityDisks, float64(prefetchBytes-localBytes)
	if localBytes > 0 {
		disks.seekCount++
		disks.transferredBytes += float64(min(prefetchBytes, localBytes))
	}
	switch {
	case remainingBytes <= 0:
	case prefetchBytes <= int64(headChunkCounts[0])*videoid.ChunkBytes: // Another region's head is read from its start.
		disks.seekCount++
		disks.transferredBytes += float64(prefetchBytes)
		l.totals.crossRegionBytes += remainingBytes
	default: // The holders read their whole fragments ahead.
		disks.seekCount += int64(l.stripe.dataFragmentCount)
		disks.transferredBytes += float64(videoBytes)
		l.totals.crossRegionBytes += policy.ComputeCrossRegionShare(l.stripe.width) * remainingBytes
	}
}
