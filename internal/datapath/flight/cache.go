package flight

import (
	"bytes"
	"math"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// CopyFromCache returns a span that stays valid after eviction, if chunks has all of it.
func CopyFromCache(chunks *cache.Cache, buffers *buffer.Pool, chunkRange wire.ChunkRange) (span localstore.Span, isCached bool) {
	if chunkRange.Count > 0 && !chunks.Contains(chunkRange.ID, chunkRange.GetEnd()-1) {
		return localstore.Span{}, false
	}
	span.Generation = math.MaxUint32
	if chunkRange.ID.GetManifestBytes() > 0 || chunkRange.Count == 0 {
		manifest, isCached := chunks.Get(chunkRange.ID, cache.ManifestIndex)
		if !isCached {
			return localstore.Span{}, false
		}
		span.Manifest = bytes.Clone(manifest.Data)
		span.Generation = manifest.Generation
		manifest.Release()
	}
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		chunk, isCached := chunks.Get(chunkRange.ID, index)
		if !isCached {
			span.Release()
			return localstore.Span{}, false
		}
		owner := buffers.Get(len(chunk.Data))
		copy(owner.Bytes(), chunk.Data)
		span.Generation = min(span.Generation, chunk.Generation)
		chunk.Release()
		span.Chunks, span.Owners = append(span.Chunks, owner.Bytes()), append(span.Owners, owner)
	}
	return span, true
}

// AddToCache caches a verified span.
func AddToCache(chunks *cache.Cache, chunkRange wire.ChunkRange, span localstore.Span) {
	if len(span.Manifest) > 0 {
		chunks.Add(chunkRange.ID, cache.ManifestIndex, span.Manifest, span.Generation)
	}
	for position, chunk := range span.Chunks {
		chunks.Add(chunkRange.ID, chunkRange.First+position, chunk, span.Generation)
	}
}
