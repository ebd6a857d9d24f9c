package cache

import (
	"context"
	"unsafe"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// Generation counts the events after which the cache's owner may have missed deletions. Each chunk keeps the one in
// which it was last known not to be deleted, so the owner makes every chunk stale by raising its own.
type Generation uint32

// StaleGeneration is below the generation of every owner.
const StaleGeneration Generation = 0

// Chunk is a verified chunk or manifest. Chunk{Data: data} is a valid chunk that pins nothing.
type Chunk struct {
	// Data is read-only, and valid until Release.
	Data       []byte
	Generation Generation

	segment *segment
	buffer  *buffer.Buffer
}

// NewBufferedChunk returns an uncached chunk whose data lies in owner. It takes over one reference of owner.
func NewBufferedChunk(data []byte, owner *buffer.Buffer) Chunk {
	return Chunk{Data: data, buffer: owner}
}

// Release unpins the chunk. It must be called exactly once for a chunk that Get or NewBufferedChunk returned.
func (chunk Chunk) Release() {
	chunk.buffer.Release()
	if chunk.segment != nil {
		chunk.segment.release()
	}
}

// copiedSendCount is the number of sends that copy from a segment before sendfile is used: the later
// replacement of its pages costs as much as sendfile saves in about that many sends, which are one view of a full segment.
// See journal/passes-per-byte.md.
const copiedSendCount = 8

// ShareFile returns the file and the offset that hold Data, for sendfile. The descriptor is valid
// until Release. The pages stay unchanged for as long as a socket references them, even after
// Release, because the cache replaces shared pages instead of overwriting them.
// The result is false for a small, rarely sent or unpinned chunk, which the caller writes from Data.
func (chunk Chunk) ShareFile() (descriptor int, offset int64, ok bool) {
	segment := chunk.segment
	if segment == nil || len(chunk.Data) < videoid.SmallBytes {
		return 0, 0, false
	}
	if !segment.isShared() && segment.sendCount.Add(1) <= copiedSendCount {
		return 0, 0, false
	}
	arena := segment.extent.arena
	return arena.descriptor, int64(uintptr(unsafe.Pointer(&chunk.Data[0])) - uintptr(unsafe.Pointer(&arena.memory[0]))), true
}

// Stream reads the verified chunks of one range of one video. It is not safe for concurrent use.
type Stream interface {
	// ReadChunk returns the chunk at index. Only the first call of a new read has a deadline. Indexes ascend; one
	// may be repeated or skipped.
	ReadChunk(ctx context.Context, index int) (Chunk, error)
	// Suspend frees the read-ahead while the client is stalled. The next ReadChunk resumes it.
	Suspend()
	// Close stops the read-ahead. Chunks that ReadChunk returned stay valid until their Release.
	Close()
}
