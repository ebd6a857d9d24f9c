package replicate

import (
	"context"
	"iter"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const overloadRetryDelay = 250 * time.Millisecond

// scatterFragments runs batch. For up to stepTimeout, it repeats each fragment that its holder had no memory for,
// unless the video can proceed without it.
func scatterFragments(
	ctx context.Context, view peer.View, batch peer.Batch[wire.PutFragmentsRequest, wire.StatusList, wire.Status],
) iter.Seq2[peer.Target, wire.Status] {
	stored := make([]clustermap.SlotSet, len(batch.IDs))
	if isSufficient := batch.IsSufficient; isSufficient != nil {
		batch.IsSufficient = func(index int, acknowledged, pending clustermap.SlotSet) bool {
			return isSufficient(index, stored[index]|acknowledged, pending)
		}
	}
	return func(yield func(peer.Target, wire.Status) bool) {
		for deadline := time.Now().Add(stepTimeout); ; {
			refused := map[int]clustermap.SlotSet{}
			for target, status := range batch.Scatter(ctx, view, GetBulkOptions()) {
				if status == wire.StatusOK {
					stored[target.Index] = stored[target.Index].With(target.Slot)
				}
				if status == wire.StatusOverloaded {
					refused[target.Index] = refused[target.Index].With(target.Slot)
				} else if !yield(target, status) {
					return
				}
			}
			isLastAttempt := time.Now().After(deadline) || ctx.Err() != nil
			for index, slots := range refused {
				if !isLastAttempt && (batch.IsSufficient == nil || !batch.IsSufficient(index, 0, slots)) {
					continue
				}
				delete(refused, index)
				for slot := range slots.All() {
					if !yield(peer.Target{Index: index, Slot: slot}, wire.StatusOverloaded) {
						return
					}
				}
			}
			if len(refused) == 0 {
				return
			}
			wait.Sleep(ctx, overloadRetryDelay)
			batch.GetSlots = func(index int) clustermap.SlotSet { return refused[index] }
		}
	}
}
