package read

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// GetManifest returns the video's verified manifest.
func (reader *Reader) GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	return reader.loadManifest(ctx, id, false)
}

// GetManifestForStartedView is GetManifest for a client that already has a part of its view, so no overload refuses it.
func (reader *Reader) GetManifestForStartedView(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	return reader.loadManifest(ctx, id, true)
}

func (reader *Reader) loadManifest(ctx context.Context, id videoid.ID, isStarted bool) (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return nil, reader.CheckVideo(ctx, id)
	}
	stream := reader.newStream(id, cache.ManifestIndex, isStarted)
	if !isStarted {
		stream.priority = wire.PriorityNew
	}
	if err := stream.checkBeforeFetch(ctx); err != nil {
		return nil, err
	}
	span, isCached := flight.CopyFromCache(reader.Cache, &reader.buffers, wire.ChunkRange{ID: id})
	if !isCached {
		var err error
		span, err = stream.fetchUncached(ctx, wire.ChunkRange{ID: id})
		if err != nil {
			return nil, err
		}
	}
	if err := stream.awaitEvidence(ctx, span.Generation); err != nil {
		return nil, err
	}
	return span.Manifest, nil
}
