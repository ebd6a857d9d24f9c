package repair

import (
	"context"

	"golang.org/x/time/rate"
)

// burstsPerSecond makes a batch write at most a third of a second's bytes.
const burstsPerSecond = 3

// SetRate replaces BytesPerSecond, also for the remaining bytes of the work that is waiting. It replaces the limiter,
// which would otherwise repay the reservations of a high rate at a low one, for hours.
func (repairer *Repairer) SetRate(bytesPerSecond int64) {
	repairer.limiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond/burstsPerSecond+1)))
}

// waitForBudget is the only limit on repair, handoff and start shards: BytesPerSecond, and less while
// the process waits for cores.
func (repairer *Repairer) waitForBudget(ctx context.Context, videoCount int, costBytes int64) {
	repairer.Pacer.Wait(ctx, videoCount, costBytes)
	repairer.waitForRate(ctx, costBytes)
}

func (repairer *Repairer) waitForRate(ctx context.Context, costBytes int64) {
	for costBytes > 0 {
		limiter := repairer.limiter.Load()
		stepBytes := min(costBytes, int64(limiter.Burst()))
		if err := limiter.WaitN(ctx, int(stepBytes)); err != nil {
			return
		}
		costBytes -= stepBytes
	}
}

// WaitForWriteBudget counts writtenBytes of another package's work toward BytesPerSecond.
func (repairer *Repairer) WaitForWriteBudget(ctx context.Context, writtenBytes int64) {
	repairer.waitForBudget(ctx, 0, writtenBytes)
}
