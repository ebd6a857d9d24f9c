package replicate

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxPendingRestores bounds the restores of one kind that run or wait on a node, each of which has a few goroutines.
	maxPendingRestores = 1024
	// maxCopyingBytes bounds the video bytes that they hold: at most one range each.
	maxCopyingBytes = maxConcurrentRestores * maxRangeBytes
	maxRangeBytes   = wire.MaxRangeChunks * videoid.ChunkBytes
)

// restoreLimit bounds one kind of restore over all calls to a node.
type restoreLimit struct{ pending, copying *semaphore.Weighted }

func newRestoreLimit() restoreLimit {
	return restoreLimit{semaphore.NewWeighted(maxPendingRestores), semaphore.NewWeighted(maxCopyingBytes)}
}

// selectLimit keeps a promotion, for which viewers wait, from queueing behind repair.
func (replicator *Replicator) selectLimit(request *wire.RestoreRequest) restoreLimit {
	if request.IsPromotion {
		return replicator.promotionLimit
	}
	return replicator.repairLimit
}

func (limit restoreLimit) runPending(ctx context.Context, restore func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if !limit.pending.TryAcquire(1) {
		return fmt.Errorf("%w: maxPendingRestores=%d", wire.ErrOverloaded, maxPendingRestores)
	}
	defer limit.pending.Release(1)
	return restore()
}

// runCopying must not enclose a wait for another node's restore, or two nodes could wait for each other.
func (limit restoreLimit) runCopying(ctx context.Context, id videoid.ID, copyVideo func() error) error {
	rangeBytes := min(id.GetSizeBytes(), maxRangeBytes)
	if err := limit.copying.Acquire(ctx, rangeBytes); err != nil {
		return err
	}
	defer limit.copying.Release(rangeBytes)
	return copyVideo()
}
