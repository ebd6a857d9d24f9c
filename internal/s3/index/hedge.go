package index

import (
	"context"
	"time"
)

// All writes wait for one batch, and the client waits 10 s for a hung node, which exceeds requestLifetime.
// So the index hedges its uploads, deletions and checks of markers. All are safe to repeat.
const (
	hedgeDelay = time.Second
	// The delay of an upload grows by its duration at this rate.
	minUploadBytesPerSecond = 2 << 20
	// maxHedgedCallCount allows for several hung nodes, such as those of one machine.
	maxHedgedCallCount = 7
	// abandonedCallTimeout lets a slower call reach the client's timeout, after which the client avoids its node.
	abandonedCallTimeout = 15 * time.Second
)

type callResult struct {
	videoID string
	err     error
}

// runHedged starts call again after each delay, and returns the first result. The other calls continue, and
// those that succeed pass their video to discardVideo.
func runHedged(
	ctx context.Context, delay time.Duration, call func(context.Context) (videoID string, err error),
	discardVideo func(ctx context.Context, videoID string),
) (string, error) {
	callContext, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancelCalls)()
	hasReturned := make(chan struct{})
	defer close(hasReturned)
	results := make(chan callResult)
	for callCount := 1; ; callCount++ {
		go func() {
			videoID, err := call(callContext)
			select {
			case results <- callResult{videoID, err}:
			case <-hasReturned:
				if err == nil {
					discardVideo(callContext, videoID)
				}
			}
		}()
		var hedges <-chan time.Time
		if callCount < maxHedgedCallCount {
			hedges = time.After(delay)
		}
		select {
		case result := <-results:
			if callCount > 1 {
				time.AfterFunc(abandonedCallTimeout, cancelCalls)
			}
			return result.videoID, result.err
		case <-hedges:
		}
	}
}

// runHedgedRequest is runHedged for a request that creates no video.
func runHedgedRequest(
	ctx context.Context, delay time.Duration, request func(context.Context, string) error, videoID string,
) error {
	call := func(ctx context.Context) (string, error) { return videoID, request(ctx, videoID) }
	_, err := runHedged(ctx, delay, call, func(context.Context, string) {})
	return err
}
