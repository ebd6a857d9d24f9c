package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// pipelineDepth is the number of chunks queued between the network and the
// hash function, so that both work at the same time.
const pipelineDepth = 4

// transfer reads consecutive chunks from one response, ahead of their verification.
type transfer struct {
	attempt       *attempt
	endpointIndex int
	chunks        chan *chunkBuffer
	err           error // set before chunks is closed early
}

// startTransfer requests the chunks from firstIndex to lastIndex, inclusive. It returns once the
// response has begun, unless a stall suggests that its header too may wait for a full link.
func (r *Reader) startTransfer(firstIndex, lastIndex int) (*transfer, error) {
	ctx, f, id := r.ctx, r.failover, r.id
	isAfterStall := r.hasStalled && (firstIndex > 0 || r.continuesView)
	get := request{method: http.MethodGet, path: getVideoPath(id), header: http.Header{}, isHedged: true, isVideoRead: true}
	if r.continuesView {
		get.header.Set(httputil.ContinuesViewField, "1")
	}
	start := int64(firstIndex) * videoid.ChunkBytes
	end := min(int64(lastIndex+1)*videoid.ChunkBytes, id.GetSizeBytes())
	if end-start < id.GetSizeBytes() {
		get.header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	}
	var a *attempt
	var err error
	switch {
	case isAfterStall:
		a, get = f.client.newAttempt(ctx, f.getEndpoint()), f.addressRequest(get, f.index)
	case firstIndex == 0 && !r.continuesView:
		a, err = f.openNewView(ctx, get)
	default:
		a, err = f.openResponse(ctx, get)
	}
	if err != nil {
		return nil, err
	}
	t := &transfer{attempt: a, endpointIndex: f.index, chunks: make(chan *chunkBuffer, pipelineDepth)}
	readResponse := func() {
		defer close(t.chunks)
		defer a.Close()
		if isAfterStall {
			t.err = a.sendRequest(get)
		}
		if t.err == nil {
			if err := t.readChunks(start, end); err != nil {
				t.err = a.wrapError(err)
			}
		}
	}
	if lastIndex == 0 && !isAfterStall {
		readResponse() // The first chunk alone leaves nothing to overlap, and follows its header at once.
	} else {
		a.extendStallTimeout()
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

// stop returns once the response is closed.
func (t *transfer) stop() {
	t.attempt.cancel(nil)
	for buffer := range t.chunks {
		t.attempt.client.chunkBuffers.Put(buffer)
	}
}
