package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A PATCH has one step in progress, and queues what it reads meanwhile. So a step grows with the round trip to the upload's node.
const (
	maxPatchCount = 2048
	maxPieceBytes = 64 << 10
	// maxQueuedPieceCount lets a PATCH send 8 MiB per round trip.
	maxQueuedPieceCount = 128
	// maxQueuedPatchBytes bounds the pieces of all requests together.
	maxQueuedPatchBytes = 64 << 20
	// A step waits up to stepDelay for minStepBytes, so that a slow client does not cause one per packet.
	minStepBytes = 256 << 10
	stepDelay    = 100 * time.Millisecond
)

// patch forwards the body of one request to the node of its upload.
type patch struct {
	server  *Server
	address uploadAddress
	writer  uint64
	pieces  chan []byte
	// offset is the end of the bytes that the node has taken. sendPieces owns it until it returns.
	offset int64
}

func (server *Server) appendToUpload(request *http.Request, address uploadAddress) (response, error) {
	offset, offsetErr := parseByteCount(request, "Upload-Offset")
	if err := cmp.Or(checkPatchEncoding(request), offsetErr, refuseFields(request, "Upload-Checksum", "Content-Digest", "Content-Range")); err != nil {
		return response{}, err
	}
	defer server.patchCount.Add(-1)
	if server.patchCount.Add(1) > maxPatchCount {
		return response{}, fmt.Errorf("%w: maxPatchCount=%d", wire.ErrOverloaded, maxPatchCount)
	}
	if err := server.admitUpload(request.ContentLength); err != nil {
		return response{}, err
	}
	state, header, err := server.sendStep(request.Context(), address,
		wire.ResumableRequest{Step: wire.ResumableBegin, Offset: offset, SizeBytes: request.ContentLength})
	if err != nil {
		return response{header: header}, err
	}
	wasCompleted := state.VideoID != ""
	current := &patch{server: server, address: address, writer: state.Writer, offset: offset, pieces: make(chan []byte, maxQueuedPieceCount)}
	// What has arrived is stored even if the client has gone.
	detachedCtx := context.WithoutCancel(request.Context())
	bodyErr := current.forwardBody(detachedCtx, request.Body, state.SizeBytes-offset)
	end := wire.ResumableRequest{Step: wire.ResumableEnd, Writer: current.writer, Offset: current.offset}
	state, header, err = server.sendStep(detachedCtx, address, end)
	for err == nil && state.IsCompleting && end.Offset == state.SizeBytes {
		state, header, err = server.sendStep(request.Context(), address, end)
	}
	if id, parseErr := videoid.Parse(header.Get(httputil.VideoIDField)); parseErr == nil && err == nil && !wasCompleted {
		server.recordUpload(id)
	}
	return response{status: http.StatusNoContent, header: header}, cmp.Or(bodyErr, err)
}

func checkPatchEncoding(request *http.Request) error {
	encoding := request.Header.Get("Content-Encoding")
	if contentType := getContentType(request); contentType != httputil.TusContentType || encoding != "" && !strings.EqualFold(encoding, "identity") {
		return newRequestError(http.StatusUnsupportedMediaType, "send the raw bytes as %s: Content-Type=%.100q Content-Encoding=%.100q",
			httputil.TusContentType, contentType, encoding)
	}
	return nil
}

// forwardBody returns once the node has taken or refused every byte that was read.
func (current *patch) forwardBody(ctx context.Context, body io.Reader, remainingBytes int64) error {
	readCtx, stopReading := context.WithCancel(ctx)
	defer stopReading()
	sendErrors := make(chan error, 1)
	go func() {
		sendErrors <- current.sendPieces(ctx)
		stopReading()
		for unsent := range current.pieces { // A silent client must not hold the budget.
			current.server.patchBudget.Release(int64(len(unsent)))
		}
	}()
	readErr := current.readPieces(readCtx, body, remainingBytes)
	close(current.pieces)
	return cmp.Or(<-sendErrors, readErr)
}

// readPieces queues the upload's last byte only if no further one follows, so an oversized chunked body completes nothing.
func (current *patch) readPieces(ctx context.Context, body io.Reader, remainingBytes int64) error {
	buffer := make([]byte, maxPieceBytes)
	for {
		byteCount, err := body.Read(buffer[:min(maxPieceBytes, remainingBytes+1)])
		if remainingBytes -= int64(byteCount); remainingBytes == 0 && err == nil {
			var excessBytes int
			excessBytes, err = io.ReadFull(body, make([]byte, 1))
			remainingBytes -= int64(excessBytes)
		}
		if remainingBytes < 0 {
			return newRequestError(http.StatusRequestEntityTooLarge, "the body exceeds Upload-Length")
		}
		if byteCount > 0 {
			if err := current.server.patchBudget.Acquire(ctx, int64(byteCount)); err != nil {
				return err
			}
			current.pieces <- bytes.Clone(buffer[:byteCount])
		}
		switch {
		case err == io.EOF: // Only a bare io.EOF is a complete body.
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return newRequestError(http.StatusRequestTimeout, "timeout while reading the body: send HEAD, and continue at its offset")
		case err != nil:
			return newRequestError(http.StatusBadRequest, "the body is truncated or malformed: %v", err)
		}
	}
}

func (current *patch) sendPieces(ctx context.Context) error {
	for first := range current.pieces {
		pieces, byteCount := current.collectPieces(first)
		_, _, err := current.server.sendStep(ctx, current.address,
			wire.ResumableRequest{Step: wire.ResumableAppend, Writer: current.writer, Offset: current.offset, Pieces: pieces})
		current.server.patchBudget.Release(byteCount)
		if err != nil {
			return err
		}
		current.offset += byteCount
	}
	return nil
}

// collectPieces returns first and the pieces that follow it in its step.
func (current *patch) collectPieces(first []byte) (pieces [][]byte, byteCount int64) {
	timer := time.NewTimer(stepDelay)
	defer timer.Stop()
	for piece := first; piece != nil; {
		pieces, byteCount, piece = append(pieces, piece), byteCount+int64(len(piece)), nil
		if byteCount < minStepBytes || len(current.pieces) > 0 && len(pieces) < maxQueuedPieceCount {
			select {
			case piece = <-current.pieces:
			case <-timer.C:
			}
		}
	}
	return pieces, byteCount
}
