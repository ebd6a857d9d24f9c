package index

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

func TestHedgeOvertakesHungCallAndDiscardsItsVideo(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		durations := []time.Duration{time.Hour, 5 * time.Second, 0}
		var callCount atomic.Int32
		call := func(ctx context.Context) (string, error) {
			callIndex := callCount.Add(1) - 1
			wait.Sleep(ctx, durations[callIndex])
			return fmt.Sprint(callIndex), ctx.Err()
		}
		discardedIDs := make(chan string, len(durations))
		ctx, cancel := context.WithCancel(t.Context())
		startedAt := time.Now()
		videoID, err := runHedged(ctx, hedgeDelay, call, func(_ context.Context, id string) { discardedIDs <- id })
		cancel()
		requireSuccess(t, err)
		requireEqual(t, "videoID", videoID, "2")
		requireEqual(t, "duration", time.Since(startedAt), 2*hedgeDelay)
		time.Sleep(abandonedCallTimeout + time.Second) // The bubble fails if the first call outlives this.
		requireEqual(t, "discardedCount", len(discardedIDs), 1)
		requireEqual(t, "discardedID", <-discardedIDs, "1")
	})
}
