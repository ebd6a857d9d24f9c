package upload

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

var errEmptyBody = errors.New("the body is empty")

// chunk is one chunk of a body in a pooled buffer.
type chunk struct {
	data  []byte
	owner *buffer.Buffer
}

// chunkSource reads and hashes a body. While replayBudget lasts it keeps the chunks, so that the upload
// can start again in another group.
type chunkSource struct {
	body         io.Reader
	buffers      *buffer.Pool
	replayBudget *semaphore.Weighted

	digests   []videoid.Digest
	sizeBytes int64
	hasEnded  bool
	// chunks holds every chunk that was read, or at most the latest.
	chunks       []chunk
	chargedCount int64 // The units of replayBudget that they hold.
}

// getChunk returns a chunk that is valid until the next call, or no data after the last chunk. index must
// follow that of the previous call, unless canReplay holds.
func (source *chunkSource) getChunk(index int) (chunk, error) {
	if index == len(source.digests) && !source.hasEnded {
		if err := source.readChunk(); err != nil {
			return chunk{}, err
		}
	}
	switch {
	case source.sizeBytes == 0:
		return chunk{}, errEmptyBody
	case index == len(source.digests):
		return chunk{}, nil
	}
	return source.chunks[index-len(source.digests)+len(source.chunks)], nil
}

func (source *chunkSource) readChunk() error {
	// The read may block for minutes, so the previous chunk is first released or charged to the budget.
	if len(source.chunks) > 0 && source.canReplay() && source.replayBudget.TryAcquire(1) {
		source.chargedCount++
	} else {
		source.releaseChunks()
	}
	owner, length := source.buffers.Get(videoid.ChunkBytes), 0
	// io.ReadFull would report a truncated body and a short last chunk with the same error.
	for length < videoid.ChunkBytes && !source.hasEnded {
		byteCount, err := source.body.Read(owner.Bytes()[length:])
		length += byteCount
		// An error that wraps io.EOF is not a complete body.
		if source.hasEnded = err == io.EOF; err != nil && !source.hasEnded {
			owner.Release()
			return fmt.Errorf("read the body: %w", err)
		}
	}
	if length == 0 {
		owner.Release()
		return nil
	}
	data := owner.Bytes()[:length]
	source.chunks = append(source.chunks, chunk{data, owner})
	source.digests = append(source.digests, videoid.ComputeDigest(data))
	source.sizeBytes += int64(length)
	return nil
}

func (source *chunkSource) canReplay() bool { return len(source.chunks) == len(source.digests) }

func (source *chunkSource) computeRootDigest() videoid.Digest {
	_, rootDigest := videoid.BuildManifest(source.digests)
	return rootDigest
}

func (source *chunkSource) releaseChunks() {
	for _, kept := range source.chunks {
		kept.owner.Release()
	}
	source.replayBudget.Release(source.chargedCount)
	source.chunks, source.chargedCount = nil, 0
}
