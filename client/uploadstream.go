package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// uploadStream is the request body of one upload attempt. A goroutine reads and
// hashes the source while the transport sends earlier chunks. It starts on the
// first Read, so an attempt that fails to connect leaves the source untouched.
//
// The transport may call Read after the attempt has ended. Only the goroutine
// touches the source, so waiting for it is enough before a rewind.
type uploadStream struct {
	attempt *attempt
	source  uploadSource

	startOnce  sync.Once
	hasStarted bool // stable after stop

	chunks  chan uploadChunk
	done    chan struct{} // closed after summary is set, before chunks is
	summary uploadSummary
	current uploadChunk // owned by Read
}

// uploadChunk is a chunk, or a part of one.
type uploadChunk struct {
	buffer *chunkBuffer // set only in the last part, after which it is free
	unread []byte
}

// uploadSummary describes the whole source. It is zero if the attempt ended first.
type uploadSummary struct {
	sizeBytes  int64
	rootDigest videoid.Digest
	err        error // of the source
}

func newUploadStream(a *attempt, source uploadSource) *uploadStream {
	return &uploadStream{attempt: a, source: source, chunks: make(chan uploadChunk, pipelineDepth), done: make(chan struct{})}
}

// Read returns io.EOF only after the whole source; any other error makes the
// transport abort the request, so the node publishes nothing.
func (s *uploadStream) Read(buffer []byte) (int, error) {
	s.startOnce.Do(func() {
		s.hasStarted = true
		go func() {
			defer close(s.chunks)
			defer close(s.done)
			s.summary = s.produceChunks()
		}()
	})
	if len(s.current.unread) == 0 {
		if err := s.receiveChunk(); err != nil {
			return 0, err
		}
	}
	s.attempt.restartStallTimer()
	byteCount := copy(buffer, s.current.unread)
	if s.current.unread = s.current.unread[byteCount:]; len(s.current.unread) == 0 && s.current.buffer != nil {
		s.attempt.client.chunkBuffers.Put(s.current.buffer)
	}
	return byteCount, nil
}

func (s *uploadStream) receiveChunk() error {
	// A slow source is not a stalled endpoint.
	s.attempt.stallTimer.Stop()
	defer s.attempt.restartStallTimer()
	var ok bool
	select {
	case s.current, ok = <-s.chunks:
	case <-s.attempt.ctx.Done():
	}
	switch {
	case ok:
		return nil
	case s.attempt.ctx.Err() != nil:
		return context.Cause(s.attempt.ctx)
	case s.summary.err != nil:
		return fmt.Errorf("read body: %w", s.summary.err)
	}
	return io.EOF
}

// produceChunks queues the result of each read at once: a node ends an upload that is silent for
// 30 s, and a slow source takes longer than that to fill a chunk.
func (s *uploadStream) produceChunks() uploadSummary {
	var digests []videoid.Digest
	var sizeBytes int64
	var buffer *chunkBuffer
	for isLast := false; !isLast; {
		if buffer == nil {
			buffer = s.attempt.client.chunkBuffers.Get().(*chunkBuffer)
		}
		start := int(sizeBytes % videoid.ChunkBytes)
		byteCount, err := s.source.reader.Read(buffer[start:])
		sizeBytes += int64(byteCount)
		if err == io.EOF { //nolint:errorlint // By the io.Reader contract, a wrapped io.EOF is a failure.
			isLast, err = true, nil
		}
		if err == nil && s.source.sizeBytes >= 0 && (isLast || sizeBytes >= s.source.sizeBytes) {
			isLast, err = true, s.source.checkEnd(sizeBytes)
		}
		if err != nil {
			return uploadSummary{err: err}
		}
		end := start + byteCount
		next := uploadChunk{unread: buffer[start:end]}
		if end == len(buffer) || isLast && end > 0 {
			digests = append(digests, videoid.ComputeDigest(buffer[:end]))
			next.buffer, buffer = buffer, nil
		}
		if byteCount == 0 {
			continue
		}
		select {
		case s.chunks <- next:
		case <-s.attempt.ctx.Done():
			return uploadSummary{}
		}
	}
	if sizeBytes == 0 {
		return uploadSummary{err: errors.New("body is empty")}
	}
	_, rootDigest := videoid.BuildManifest(digests)
	return uploadSummary{sizeBytes: sizeBytes, rootDigest: rootDigest}
}

// checkEnd verifies that the source ends where it was measured to. It precedes
// the last chunk, after which the node would publish the video.
func (s uploadSource) checkEnd(readBytes int64) error {
	extraBytes, err := io.Copy(io.Discard, io.LimitReader(s.reader, 1))
	if err == nil && (readBytes != s.sizeBytes || extraBytes > 0) {
		err = fmt.Errorf("size changed during the upload: expectedBytes=%d readBytes=%d", s.sizeBytes, readBytes+extraBytes)
	}
	return err
}

// stop returns the summary, after the attempt is closed. It waits for the
// goroutine only if the source is seekable: a pipe may block for ever.
func (s *uploadStream) stop() uploadSummary {
	s.startOnce.Do(func() { close(s.done) })
	if s.source.seeker != nil {
		<-s.done
	}
	select {
	case <-s.done:
		return s.summary
	default:
		return uploadSummary{}
	}
}
