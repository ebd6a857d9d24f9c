package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// rebuildRange decodes a range from fragments. A client's rebuild passes admission control first.
func (reader *Reader) rebuildRange(ctx context.Context, view peer.View, chunkRange wire.ChunkRange, purpose purpose) (localstore.Span, error) {
	if chunkRange.Count == 0 {
		manifest, err := readManifest(ctx, view, chunkRange.ID, purpose)
		return localstore.Span{Manifest: manifest}, err
	}
	if purpose == background {
		return reader.gatherAndDecode(ctx, view, chunkRange, purpose)
	}
	if err := reader.admission.Acquire(ctx, chunkRange.GetSizeBytes()); err != nil {
		reader.shedCount.Inc()
		return localstore.Span{}, err
	}
	startedAt := time.Now()
	span, err := reader.gatherAndDecode(ctx, view, chunkRange, purpose)
	networkDelay := time.Duration(countRoundTrips(chunkRange, view.GetDataFragmentCount())) * view.GetCrossRegionRoundTrip(chunkRange.ID.GetGroup())
	reader.admission.Release(chunkRange.GetSizeBytes(), time.Since(startedAt), networkDelay)
	// A large video is fetched as consecutive ranges, which count as one rebuild.
	if err == nil && reader.rebuilds.findFlight(chunkRange.ID, chunkRange.First-1) == nil {
		reader.rebuildCount.Inc()
	}
	return span, err
}

func (reader *Reader) gatherAndDecode(ctx context.Context, view peer.View, chunkRange wire.ChunkRange, purpose purpose) (localstore.Span, error) {
	id := chunkRange.ID
	var span localstore.Span
	manifestErr := make(chan error, 1)
	if id.GetManifestBytes() == 0 {
		manifestErr <- nil
	} else {
		go func() {
			var err error
			span.Manifest, err = readManifest(ctx, view, id, purpose)
			manifestErr <- err
		}()
	}
	cells, err := reader.gatherStripe(ctx, view, chunkRange, view.GetDataFragmentCount(), purpose)
	if err = errors.Join(err, <-manifestErr); err != nil {
		return localstore.Span{}, err
	}
	var badCells []erasure.BadCell
	span.Chunks, badCells, err = reader.Codec.Decode(id, span.Manifest, chunkRange.First, chunkRange.Count, cells)
	if errors.Is(err, videoid.ErrDigestMismatch) {
		// A fragment passed its own checksum and is wrong all the same. The others can identify it.
		if cells, err = reader.gatherStripe(ctx, view, chunkRange, view.GetAllSlots().Count(), purpose); err == nil {
			span.Chunks, badCells, err = reader.Codec.Decode(id, span.Manifest, chunkRange.First, chunkRange.Count, cells)
		}
	}
	if err != nil {
		return localstore.Span{}, fmt.Errorf("rebuild video=%s: %w", id.GetLabel(), err)
	}
	for _, badCell := range badCells {
		reader.Logger.Warn("fragment differs from its stripe", "video", id.GetLabel(), "fragment", badCell.Fragment)
		report := &wire.BadCellReport{ID: id, Fragment: badCell.Fragment, Chunk: badCell.Chunk, ExpectedDigest: badCell.ExpectedDigest}
		for _, node := range view.GetHolders(id.GetGroup(), clustermap.SlotSet(0).With(badCell.Fragment)) {
			peer.Notify(view, node, wire.ReportBadCell, report, background.getOptions())
		}
	}
	return span, nil
}

// readManifest returns the verified manifest from the nearest fragment that has one.
func readManifest(ctx context.Context, view peer.View, id videoid.ID, purpose purpose) (videoid.Manifest, error) {
	localSlots := view.GetRegionSlots(view.Region)
	for _, slots := range []clustermap.SlotSet{localSlots, view.GetAllSlots() &^ localSlots} {
		for slot := range slots.All() {
			if manifest, err := readSlotManifest(ctx, view, id, slot, purpose); isFinal(err) {
				return manifest, err
			}
		}
	}
	return nil, fmt.Errorf("read manifest: %w", erasure.ErrTooFewFragments)
}

// readSlotManifest returns wire.ErrMissing unless a responsive holder of slot has a valid manifest or a tombstone.
func readSlotManifest(ctx context.Context, view peer.View, id videoid.ID, slot int, purpose purpose) (videoid.Manifest, error) {
	for _, node := range view.GetHolders(id.GetGroup(), clustermap.SlotSet(0).With(slot)) {
		if view.GetHealth(node) != rpc.HealthResponsive || ctx.Err() != nil {
			continue
		}
		request := &wire.ReadCellsRequest{Ranges: []wire.CellRange{{Range: wire.ChunkRange{ID: id}, Fragment: slot}}}
		response, err := peer.Call(ctx, view, node, wire.ReadCells, request, purpose.getOptions())
		if err != nil || len(response.Results) != 1 {
			continue
		}
		switch result := response.Results[0]; {
		case result.Status == wire.StatusDeleted:
			return nil, videoid.ErrDeleted
		case result.Status == wire.StatusOK && id.VerifyManifest(result.Cells) == nil:
			return result.Cells, nil
		}
	}
	return nil, wire.ErrMissing
}
