package migration

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/holder"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const maxConcurrentRestores = 32

func (migrator *Migrator) handleRestore(ctx context.Context, origin peer.Origin, request *wire.RestoreRequest) (*wire.StatusList, error) {
	return migrator.Holder.Acknowledge(request.IDs, migrator.Restore(ctx, request), origin.Epoch), nil
}

// Restore makes this node hold a verified replica of each video, and returns one error per video.
// Unless it is a promotion, it refuses a committed video with wire.ErrCommitted: otherwise repair
// and release would undo each other.
func (migrator *Migrator) Restore(ctx context.Context, request *wire.RestoreRequest) []error {
	errs := make([]error, len(request.IDs))
	var restores errgroup.Group
	restores.SetLimit(maxConcurrentRestores)
	for index, id := range request.IDs {
		restores.Go(func() error {
			_, errs[index], _ = migrator.restores.Do(fmt.Sprint(request.IsPromotion, id), func() (any, error) {
				return nil, migrator.restoreVideo(ctx, id, request)
			})
			return nil
		})
	}
	_ = restores.Wait() // Each outcome is in errs.
	return errs
}

func (migrator *Migrator) restoreVideo(ctx context.Context, id videoid.ID, request *wire.RestoreRequest) error {
	entry, err := migrator.Holder.GetEntry(id)
	switch {
	case err != nil:
		return err
	case entry.IsCommitted && !request.IsPromotion:
		return wire.ErrCommitted
	case entry.HasReplica && (request.IsPromotion || migrator.Holder.VerifyReplica(id) == nil):
		return nil
	}
	fetch := func(chunkRange wire.ChunkRange) (holder.Span, error) {
		if request.IsPromotion {
			// Through the owner, so that the promotion shares the readers' rebuild.
			return migrator.Reader.Fetch(ctx, chunkRange)
		}
		return migrator.Reader.FetchInBackground(ctx, chunkRange, request.Source)
	}
	if err := migrator.copyVideo(id, fetch); err != nil {
		return err
	}
	if view := migrator.Network.GetView(); entry.IsCommitted && view.HoldsSlotIn(id.GetGroup(), view.GetOwnerSlot(id.GetGroup(), view.Region)) {
		migrator.promotionCount.Inc()
	}
	return nil
}

func (migrator *Migrator) copyVideo(id videoid.ID, fetch func(wire.ChunkRange) (holder.Span, error)) error {
	if id.GetChunkCount() == 1 {
		span, err := fetch(wire.ChunkRange{ID: id, Count: 1})
		if err != nil {
			return err
		}
		return migrator.Holder.PutReplica(id, span.Chunks[0])
	}
	replica, err := migrator.Holder.StageReplica()
	if err != nil {
		return err
	}
	for chunkRange := range wire.SplitVideo(id) {
		span, err := fetch(chunkRange)
		for position := 0; err == nil && position < len(span.Chunks); position++ {
			err = replica.WriteChunk(chunkRange.First+position, span.Chunks[position])
		}
		if err != nil {
			replica.Cancel()
			return err
		}
	}
	return replica.Seal(id)
}
