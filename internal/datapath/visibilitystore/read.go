package visibilitystore

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ReadRecords returns the highest accepted record that a read quorum has of each of at most MaxBatchCount videos. It is that of
// the last acknowledged request, or of a later one. A video that no request has changed has a record with only its ID.
func (store *Store) ReadRecords(ctx context.Context, ids []videoid.ID) []Outcome {
	if !store.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
		return slices.Repeat([]Outcome{{Err: ErrNotFinalized}}, len(ids))
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	read := phase[wire.IDList]{method: wire.ReadVisibility, ids: ids, buildRequest: peer.BuildIDList, isQuorum: (*clustermap.Map).IsReadQuorum}
	outcomes := make([]Outcome, len(ids))
	for {
		view, isPending := store.Network.GetView(), false
		for index, votes := range read.collectVotes(ctx, view) {
			outcomes[index] = Outcome{Record: votes.record, Err: votes.getError(view, ErrNoReadQuorum)}
			outcomes[index].Record.ID = ids[index]
			isPending = isPending || !votes.hasQuorum && !votes.hasTombstone && votes.isTransient
		}
		if !isPending || !wait.Sleep(ctx, maxRetryDelay) {
			return outcomes
		}
	}
}
