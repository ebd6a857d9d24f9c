package replicate

import (
	"context"
	"iter"
	"maps"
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
	statuses, stored := map[peer.Target]wire.Status{}, make([]clustermap.SlotSet, len(batch.IDs))
	if isSufficient := batch.IsSufficient; isSufficient != nil {
		batch.IsSufficient = func(index int, acknowledged, pending clustermap.SlotSet) bool {
			return isSufficient(index, stored[index]|acknowledged, pending)
		}
	}
	for deadline := time.Now().Add(stepTimeout); ; {
		refused := map[int]clustermap.SlotSet{}
		for target, status := range batch.Scatter(ctx, view, GetBulkOptions()) {
			switch statuses[target] = status; status {
			case wire.StatusOK:
				stored[target.Index] = stored[target.Index].With(target.Slot)
			case wire.StatusOverloaded:
				refused[target.Index] = refused[target.Index].With(target.Slot)
			default:
			}
		}
		maps.DeleteFunc(refused, func(index int, slots clustermap.SlotSet) bool {
			return batch.IsSufficient != nil && batch.IsSufficient(index, 0, slots)
		})
		if len(refused) == 0 || time.Now().After(deadline) || !wait.Sleep(ctx, overloadRetryDelay) {
			return maps.All(statuses)
		}
		batch.GetSlots = func(index int) clustermap.SlotSet { return refused[index] }
	}
}
