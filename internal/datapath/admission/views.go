package admission

import "github.com/coralreel/coralreel/internal/transport/wire"

// IsViewStart reports whether a request for the chunks from firstChunk to lastChunk starts a view: from the first chunk,
// or from a seek to the end. Only such a request may be refused. Any other may be a later slice of a view that a proxy
// has begun to send, so its refusal would truncate that view.
func IsViewStart(firstChunk, lastChunk, chunkCount int) bool {
	return firstChunk == 0 || lastChunk == chunkCount-1 && lastChunk-firstChunk >= wire.MaxRangeChunks
}
