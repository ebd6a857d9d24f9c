package datapath

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// VerifyVideo is CheckVideo, and also fails unless the disks deliver every byte of the video. It adds no heat.
func (node *Node) VerifyVideo(ctx context.Context, id videoid.ID) error {
	if err := node.CheckVideo(ctx, id); err != nil || node.IsColdInRegion(ctx, id) && node.hasIntactStripe(ctx, id) {
		return err
	}
	// Only a read also finds the replicas, the fragments of moving slots, and the intact shards of damaged fragments.
	for chunkRange := range wire.SplitVideo(id) {
		if err := ctx.Err(); err != nil { // The read of a local replica ignores ctx.
			return err
		}
		span, err := node.resolver.FetchInBackground(ctx, chunkRange, clustermap.NoNode)
		if err != nil {
			return fmt.Errorf("read firstChunk=%d chunkCount=%d: %w", chunkRange.First, chunkRange.Count, err)
		}
		span.Release()
	}
	return nil
}

// hasIntactStripe reports whether as many fragments as a rebuild needs pass their checksums. It transfers none of them.
func (node *Node) hasIntactStripe(ctx context.Context, id videoid.ID) bool {
	view := node.Network.GetView()
	if !view.HasGroup(id.GetGroup()) {
		return false
	}
	isSufficient := func(_ int, slots, _ clustermap.SlotSet) bool { return slots.Count() >= view.GetDataFragmentCount() }
	holders := peer.SelectEach(view.GetResponsiveSlots(id.GetGroup(), view.GetAllSlots()))
	locations := peer.InspectRecordsUntilSufficient(ctx, view, []videoid.ID{id}, holders, isSufficient, true, replicate.GetBulkOptions())[0]
	return isSufficient(0, locations.Fragments, 0)
}
