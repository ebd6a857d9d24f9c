package loadgen

import (
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// The feed: ten videos are prefetched for each one that is watched.
const (
	feedViewShare    = 1.0 / 11
	minPrefetchBytes = 200_000
	// sliceBytes is the length of a view's range requests, and the longest prefetch.
	sliceBytes = 1 << 20
)

var errViewTruncated = errors.New("truncated view")

// drawFeedRange makes read a prefetch, or the first slice of a view.
func (s *schedule) drawFeedRange(read *arrival) {
	read.prefixBytes, read.isView = sliceBytes, s.random.Float64() < feedViewShare
	if !read.isView {
		read.prefixBytes = minPrefetchBytes + s.random.Int64N(sliceBytes-minPrefetchBytes+1)
	}
}

// finishView reads the slices that follow first, one at a time and each through any node. It returns the
// measurement of the whole view, which keeps the latency of the first slice.
func (r *run) finishView(request arrival, first *operation, outcome measurement) measurement {
	sizeBytes := r.client.content.GetSizeBytes(first.video.Index)
	for outcome.err == nil && outcome.lengthBytes < sizeBytes {
		startTime, done := r.client.getElapsed(), make(chan error, 1)
		slice := &operation{
			client: r.client, region: first.region, video: first.video, play: first.play, canHedge: true, deadline: time.Now().Add(r.timeout),
			isRange: true, startOffset: outcome.lengthBytes, lengthBytes: min(sliceBytes, sizeBytes-outcome.lengthBytes),
			onDone: func(_ videoid.ID, err error) { done <- err },
		}
		go slice.execute() // A hedge may finish before execute returns.
		err := <-done
		latency := time.Duration(slice.responseTime.Load()) - startTime
		r.recorder.recordPart(request, KindSlice, measurement{latency: latency, lengthBytes: slice.lengthBytes, err: err, isHedged: slice.isHedged})
		if outcome.lengthBytes += slice.lengthBytes; err != nil {
			outcome.err = fmt.Errorf("%w: offset=%d sizeBytes=%d: %w", errViewTruncated, slice.startOffset, sizeBytes, err)
		}
	}
	whole := outcome
	whole.latency = r.client.getElapsed() - r.startTime - request.offset
	r.recorder.recordPart(request, KindView, whole)
	return outcome
}
