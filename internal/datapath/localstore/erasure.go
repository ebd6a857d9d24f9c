package localstore

import (
	"cmp"
	"context"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// hasStagedChunks reports whether the upload that produced id is still active on this node.
func (local *Store) hasStagedChunks(id videoid.ID) bool {
	local.uploads.mutex.Lock()
	defer local.uploads.mutex.Unlock()
	return local.uploads.active[id.GetKey()] != nil
}

func (local *Store) handleFindBytes(_ context.Context, _ peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	statuses := make([]wire.Status, len(request.IDs))
	for index, id := range request.IDs {
		if local.hasStagedChunks(id) {
			statuses[index] = wire.StatusOK
			continue
		}
		hasBytes, err := local.Blobs.HasBytes(id)
		if err == nil && !hasBytes {
			err = cmp.Or(local.checkIdentity(), wire.ErrMissing)
		}
		statuses[index] = wire.GetStatus(err)
	}
	return &wire.StatusList{Statuses: statuses}, nil
}
