package chunkfetch

import (
	"bytes"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// CopyFromCache returns a span that stays valid after eviction, if chunks has all of it.
func CopyFromCache(chunks *cache.Cache, chunkRange wire.ChunkRange) (span localstore.Span, isCached bool) {
	copyChunk := func(index int) []byte {
		chunk, isCached := chunks.Get(chunkRange.ID, index)
		if !isCached {
			return nil
		}
		defer chunk.Release()
		return bytes.Clone(chunk.Data)
	}
	if chunkRange.ID.GetManifestBytes() > 0 {
		if span.Manifest = copyChunk(cache.ManifestIndex); span.Manifest == nil {
			return localstore.Span{}, false
		}
	}
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		chunk := copyChunk(index)
		if chunk == nil {
			return localstore.Span{}, false
		}
		span.Chunks = append(span.Chunks, chunk)
	}
	return span, true
}

// AddToCache caches a verified span.
func AddToCache(chunks *cache.Cache, chunkRange wire.ChunkRange, span localstore.Span) {
	if len(span.Manifest) > 0 && !chunks.Contains(chunkRange.ID, cache.ManifestIndex) {
		chunks.Add(chunkRange.ID, cache.ManifestIndex, span.Manifest)
	}
	for position, chunk := range span.Chunks {
		chunks.Add(chunkRange.ID, chunkRange.First+position, chunk)
	}
}
