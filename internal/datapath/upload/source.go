package upload

import (
	"errors"
	"fmt"
	"io"
	"time"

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
	isS3Journal  bool
	// beforeRead, if set, can interrupt getChunk with an error. A later call continues.
	beforeRead func() error

	readAt    time.Time // The end of the latest read of body.
	partial   chunk     // The chunk that is being read.
	digests   []videoid.Digest
	sizeBytes int64
	hasEnded  bool
	// chunks holds every chunk that was read, or at most the latest.
	chunks       []chunk
	chargedCount int64 // The units of replayBudget that they hold.
}

// getChunk returns a chunk that is valid until the next call, or no data after the last chunk. index must
// not be released, and at most that of the next unread chunk.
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
	partial := &source.partial
	if partial.owner == nil {
		// The read may block for minutes, so the previous chunk is first released or charged to the budget.
		if len(source.chunks) > 0 && source.canReplay() && source.replayBudget.TryAcquire(1) {
			source.chargedCount++
		} else {
			source.releaseChunks()
		}
		partial.owner = source.buffers.Get(videoid.ChunkBytes)
	}
	for len(partial.data) < videoid.ChunkBytes && !source.hasEnded {
		if source.beforeRead != nil {
			if err := source.beforeRead(); err != nil {
				return err
			}
		}
		byteCount, err := source.body.Read(partial.owner.Bytes()[len(partial.data):])
		partial.data, source.readAt = partial.owner.Bytes()[:len(partial.data)+byteCount], time.Now()
		// An error that wraps io.EOF is not a complete body.
		if source.hasEnded = err == io.EOF; err != nil && !source.hasEnded {
			return fmt.Errorf("read the body: %w", err)
		}
	}
	if len(partial.data) > 0 {
		source.chunks = append(source.chunks, *partial)
		source.digests = append(source.digests, videoid.ComputeDigest(partial.data))
		source.sizeBytes += int64(len(partial.data))
		*partial = chunk{}
	}
	return nil
}

func (source *chunkSource) isReleased(index int) bool {
	return index < len(source.digests)-len(source.chunks)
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
	source.partial.owner.Release()
	source.chunks, source.chargedCount, source.partial = nil, 0, chunk{}
}
