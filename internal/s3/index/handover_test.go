package index

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// The writer closes at each point of its batches, while it has the requests of another process.
func TestClosingWriterDropsNoForwardedRequest(t *testing.T) {
	const storeLatency = 20 * time.Millisecond
	for delay := time.Duration(0); delay < 3*requestPollPeriod; delay += storeLatency / 2 {
		runInBubble(t, func(t *testing.T) {
			f := newFixture(t, createSQLitePath)
			requireSuccess(t, f.Close())
			options := f.options
			options.Store = slowStatStore{f.videos, storeLatency}
			writer := f.openProcess(options)
			writer.putObject("first", "text")
			options.IsGateway = false
			other := f.openProcess(options)
			var puts sync.WaitGroup
			for keyIndex := range 8 {
				puts.Go(func() {
					time.Sleep(time.Duration(keyIndex) * storeLatency / 4)
					if _, err := other.Submit(t.Context(), f.buildPut(strconv.Itoa(keyIndex), "text")); err != nil {
						t.Errorf("delay=%s keyIndex=%d error=%v", delay, keyIndex, err)
					}
				})
			}
			time.Sleep(delay)
			requireSuccess(t, writer.Close())
			puts.Wait()
		})
	}
}

// slowStatStore delays the check that a writer makes between receiving requests and evaluating them.
type slowStatStore struct {
	Store
	latency time.Duration
}

func (s slowStatStore) Stat(ctx context.Context, videoID string) error {
	if !wait.Sleep(ctx, s.latency) {
		return ctx.Err()
	}
	return s.Store.Stat(ctx, videoID)
}
