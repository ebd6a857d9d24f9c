package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// pipelineDepth is the number of chunks queued between the network and the
// hash function, so that both work at the same time.
const pipelineDepth = 4

// transfer reads consecutive chunks from one response, ahead of their verification.
type transfer struct {
	attempt *attempt
	chunks  chan *chunkBuffer
	err     error // set before chunks is closed early
}

// startTransfer requests the chunks from firstIndex to lastIndex, inclusive.
func startTransfer(ctx context.Context, f *failover, id videoid.ID, firstIndex, lastIndex int) (*transfer, error) {
	get := request{method: http.MethodGet, path: getVideoPath(id), isHedged: true}
	start := int64(firstIndex) * videoid.ChunkBytes
	end := min(int64(lastIndex+1)*videoid.ChunkBytes, id.GetSizeBytes())
	if end-start < id.GetSizeBytes() {
		get.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", start, end-1)}}
	}
	a, err := f.openResponse(ctx, get)
	if err != nil {
		return nil, err
	}
	t := &transfer{attempt: a, chunks: make(chan *chunkBuffer, pipelineDepth)}
	readResponse := func() {
		defer close(t.chunks)
		defer a.Close()
		t.err = t.readChunks(start, end)
	}
	if firstIndex == lastIndex {
		readResponse() // One chunk leaves nothing to overlap.
	} else {
		go readResponse()
	}
	return t, nil
}

func (t *transfer) readChunks(start, end int64) error {
	a := t.attempt
	// RFC 9110 lets a cache ignore Range and send the whole video.
	if a.response.StatusCode != http.StatusPartialContent && start > 0 {
		if _, err := io.CopyN(io.Discard, a, start); err != nil {
			return err
		}
	}
	for offset := start; offset < end; offset += videoid.ChunkBytes {
		buffer := a.client.chunkBuffers.Get().(*chunkBuffer)
		if _, err := io.ReadFull(a, buffer[:min(videoid.ChunkBytes, end-offset)]); err != nil {
			a.client.chunkBuffers.Put(buffer)
			return err
		}
		select {
		case t.chunks <- buffer:
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
	return nil
}

// receiveChunk returns the next chunk, unverified. The caller owns its buffer.
func (t *transfer) receiveChunk() (*chunkBuffer, error) {
	if buffer, ok := <-t.chunks; ok {
		return buffer, nil
	}
	return nil, t.attempt.wrapError(t.err)
}

// stop returns once the response is closed.
func (t *transfer) stop() {
	t.attempt.cancel(nil)
	for buffer := range t.chunks {
		t.attempt.client.chunkBuffers.Put(buffer)
	}
}
