package extents

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index"
)

const (
	// bufferBytes is the size below which an extent is buffered, so that the client can repeat it on another node.
	bufferBytes = 1 << 20
	// pipelinedExtentCount lets an extent stream while its predecessors wait for their fsyncs or their demotion.
	pipelinedExtentCount = 3
)

// bodyWriter is the state of one WriteBody.
type bodyWriter struct {
	store   *Store
	body    io.Reader
	isCold  bool
	buffer  []byte
	isAtEOF bool

	ctx     context.Context // ends when an upload fails
	uploads *errgroup.Group
	extents []*index.Extent // each is written by its upload
}

// WriteBody stores body, and returns its extents once they are durable and, with isCold, demoted.
// Unless body ends with io.EOF, it deletes them and returns the error of body.
// Only the calling goroutine reads body.
func (s *Store) WriteBody(body io.Reader, isCold bool) ([]index.Extent, error) {
	if !s.uploads.TryAcquire(1) {
		return nil, ErrBusy
	}
	defer s.uploads.Release(1)
	buffer := s.buffers.Get().(*[bufferBytes]byte)
	defer s.buffers.Put(buffer)

	w := &bodyWriter{store: s, body: body, isCold: isCold, buffer: buffer[:]}
	w.uploads, w.ctx = errgroup.WithContext(context.Background())
	w.uploads.SetLimit(pipelinedExtentCount)
	var err error
	for err == nil && !w.isAtEOF {
		err = w.writeExtent()
	}
	err = cmp.Or(err, w.uploads.Wait())
	var extents []index.Extent
	for _, extent := range w.extents {
		extents = append(extents, *extent)
	}
	if err != nil {
		s.DeleteVideos(extents)
		return nil, err
	}
	return extents, nil
}

// readBody records the end of the body in isAtEOF, instead of returning it.
func (w *bodyWriter) readBody(buffer []byte) (int, error) {
	byteCount, err := w.body.Read(buffer)
	if err == io.EOF {
		w.isAtEOF = true
		return byteCount, nil
	}
	return byteCount, err
}

func (w *bodyWriter) writeExtent() error {
	bufferedBytes := 0
	for bufferedBytes < len(w.buffer) && !w.isAtEOF {
		byteCount, err := w.readBody(w.buffer[bufferedBytes:])
		if err != nil {
			return err
		}
		bufferedBytes += byteCount
	}
	buffered := w.buffer[:bufferedBytes]
	switch {
	case !w.isAtEOF:
		return w.streamExtent()
	case bufferedBytes == 0:
	case bufferedBytes <= index.MaxInlineBytes && len(w.extents) == 0:
		w.extents = append(w.extents, &index.Extent{SizeBytes: int64(bufferedBytes), Inline: bytes.Clone(buffered)})
	default:
		w.startUpload(bytes.NewReader(buffered))
	}
	return nil
}

// streamExtent uploads the full buffer, followed by the body up to the size of an extent.
func (w *bodyWriter) streamExtent() error {
	source, sink := io.Pipe()
	stopWatching := context.AfterFunc(w.ctx, func() { source.CloseWithError(context.Cause(w.ctx)) })
	defer stopWatching()
	w.startUpload(source)
	_, err := sink.Write(w.buffer)
	for remainingBytes := w.store.extentBytes - bufferBytes; err == nil && remainingBytes > 0 && !w.isAtEOF; {
		var byteCount int
		byteCount, err = w.readBody(w.buffer[:min(remainingBytes, videoid.ChunkBytes)])
		remainingBytes -= int64(byteCount)
		if err == nil {
			_, err = sink.Write(w.buffer[:byteCount])
		}
	}
	sink.CloseWithError(err) // An error aborts the upload, so the node publishes nothing.
	return err
}

func (w *bodyWriter) startUpload(source io.Reader) {
	extent := &index.Extent{}
	w.extents = append(w.extents, extent)
	w.uploads.Go(func() error {
		// Cancellation could lose the ID of a video that is already durable.
		options := client.UploadOptions{ContentType: videoid.ContentTypeS3Extent}
		video, err := w.store.client.Upload(context.Background(), source, options)
		if err != nil {
			return err
		}
		*extent = index.Extent{VideoID: video.ID, SizeBytes: video.SizeBytes}
		if video.ContentType != videoid.ContentTypeS3Extent {
			return fmt.Errorf("a node stored an extent with contentType=%q: upgrade every node", video.ContentType)
		}
		if w.isCold {
			w.store.DemoteVideos([]index.Extent{*extent})
		}
		return nil
	})
}
