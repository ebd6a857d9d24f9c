package replicate

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// headTimeout bounds the time for which fragments wait for their heads. The backfill adds those that come later.
const headTimeout = time.Second

// FetchHead returns the verified payload of a head with chunkCount chunks, from any source.
func (replicator *Replicator) FetchHead(ctx context.Context, id videoid.ID, chunkCount int) ([]byte, error) {
	span, err := replicator.Resolver.FetchInBackground(ctx, wire.ChunkRange{ID: id, Count: chunkCount}, clustermap.NoNode)
	if err != nil {
		return nil, err
	}
	defer span.Release()
	return slices.Concat(append([][]byte{span.Manifest}, span.Chunks...)...), nil
}

// addMissingHeads returns getFragment with a head for each fragment that needs one and lacks it, as the result of
// partial sums does. That spares its holder a second write of the fragment.
func (replicator *Replicator) addMissingHeads(ctx context.Context, view peer.View, ids []videoid.ID,
	getSlots func(index int) clustermap.SlotSet, getFragment func(peer.Target) wire.Fragment,
) func(peer.Target) wire.Fragment {
	if !view.AllowsFormat(clustermap.FormatVersion4) {
		return getFragment
	}
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentFetches)
	layout := replicator.Local.GetHeadLayout()
	headFragments := make([][clustermap.RegionCount]*wire.Fragment, len(ids))
	for index, id := range ids {
		width := view.GetWidth(id.GetGroup())
		for slot := range getSlots(index).All() {
			chunkCount := layout.GetSlotChunkCount(id, width, slot)
			if chunkCount == 0 {
				continue
			}
			fragment := new(getFragment(peer.Target{Index: index, Slot: slot}))
			if headFragments[index][slot/width] = fragment; len(fragment.Head) == 0 {
				fetches.Go(func() (err error) {
					fragment.Head, err = replicator.FetchHead(ctx, id, chunkCount)
					return err
				})
			}
		}
	}
	_ = fetches.Wait() // A fragment is stored without its head after an error.
	return func(target peer.Target) wire.Fragment {
		for _, fragment := range headFragments[target.Index] {
			if fragment != nil && fragment.Index == target.Slot {
				return *fragment
			}
		}
		return getFragment(target)
	}
}
