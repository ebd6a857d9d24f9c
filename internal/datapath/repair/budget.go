package repair

import "context"

// WaitForWriteBudget counts writtenBytes of another package's work toward BytesPerSecond.
func (repairer *Repairer) WaitForWriteBudget(ctx context.Context, writtenBytes int64) {
	repairer.waitForBudget(ctx, 0, writtenBytes)
}
