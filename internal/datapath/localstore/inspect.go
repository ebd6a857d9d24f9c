package localstore

import (
	"cmp"
	"context"
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (local *Store) handleInspect(_ context.Context, origin peer.Origin, request *wire.InspectRequest) (*wire.InspectResponse, error) {
	identityErr := local.checkIdentity()
	holdings := make([]wire.Holding, len(request.IDs))
	for index, id := range request.IDs {
		entry, err := local.GetEntry(id)
		if err == nil || wire.GetStatus(err) == wire.StatusDiskStalled {
			var stallErr error
			entry, stallErr = local.getResponsiveEntry(entry)
			err = cmp.Or(err, stallErr)
		}
		holdings[index] = wire.Holding{Status: wire.GetStatus(err), HasReplica: entry.HasReplica, IsCommitted: entry.IsCommitted, Fragments: clustermap.SlotSet(entry.Fragments)}
	}
	if request.VerifyFragments {
		local.excludeUnverifiedFragments(request.IDs, holdings)
	}
	for index, id := range request.IDs {
		if holdings[index].Status == wire.StatusOK {
			holdings[index].Status = wire.GetStatus(cmp.Or(local.checkGroupVersion(id.GetGroup(), origin.Epoch), identityErr))
		}
	}
	return &wire.InspectResponse{Holdings: holdings}, nil
}

// excludeUnverifiedFragments reads each fragment of holdings back, and removes those that fail.
func (local *Store) excludeUnverifiedFragments(ids []videoid.ID, holdings []wire.Holding) {
	keys, indexes := make([]blobstore.Key, 0, len(ids)), make([]int, 0, len(ids))
	for index, id := range ids {
		for fragment := range holdings[index].Fragments.All() {
			keys, indexes = append(keys, GetFragmentKey(id, fragment)), append(indexes, index)
		}
	}
	for position, err := range local.Blobs.VerifyAll(keys) {
		if holding := &holdings[indexes[position]]; err != nil {
			holding.Fragments = holding.Fragments.Without(int(keys[position].Fragment))
			if errors.Is(err, blobstore.ErrStalled) { // The fragment is unknown, not missing.
				holding.Status = wire.StatusDiskStalled
			}
		}
	}
}
