package extents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index"
)

const (
	// bufferBytes is the size below which an extent is buffered in memory instead of streamed.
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
		w.startUpload(func() (client.Video, error) { return w.store.uploadVideo(bytes.NewReader(buffered)) })
	}
	return nil
}

// streamExtent uploads the full buffer, followed by the body up to the size of an extent.
func (w *bodyWriter) streamExtent() error {
	pipe := newSpooledPipe(w.store.spoolBudget)
	stopWatching := context.AfterFunc(w.ctx, func() { pipe.source.CloseWithError(context.Cause(w.ctx)) })
	defer stopWatching()
	written := make(chan struct{})
	defer close(written)
	w.startUpload(func() (client.Video, error) {
		video, err := w.store.uploadStream(pipe)
		pipe.source.CloseWithError(err)
		<-written
		pipe.deleteCopy()
		return video, err
	})
	_, err := pipe.Write(w.buffer)
	for remainingBytes := w.store.extentBytes - bufferBytes; err == nil && remainingBytes > 0 && !w.isAtEOF; {
		var byteCount int
		byteCount, err = w.readBody(w.buffer[:min(remainingBytes, videoid.ChunkBytes)])
		remainingBytes -= int64(byteCount)
		if err == nil {
			_, err = pipe.Write(w.buffer[:byteCount])
		}
	}
	pipe.sink.CloseWithError(err) // An error aborts the upload, so the node publishes nothing.
	return err
}

// uploadVideo cannot be canceled, because that could lose the ID of a video that is already durable.
func (s *Store) uploadVideo(source io.Reader) (client.Video, error) {
	return s.client.Upload(context.Background(), source, client.UploadOptions{ContentType: videoid.ContentTypeS3Extent})
}

// uploadStream repeats an upload that fails after its first byte. Before that, the client tries other nodes itself.
func (s *Store) uploadStream(pipe *spooledPipe) (client.Video, error) {
	video, err := s.uploadVideo(pipe)
	if !errors.Is(err, client.ErrUnavailable) || !pipe.hasStarted.Load() {
		return video, err
	}
	extent, copyErr := pipe.waitForCopy()
	if copyErr != nil {
		return video, fmt.Errorf("%w; repeat the upload: %w", err, copyErr)
	}
	return s.uploadVideo(extent)
}

func (w *bodyWriter) startUpload(uploadExtent func() (client.Video, error)) {
	extent := &index.Extent{}
	w.extents = append(w.extents, extent)
	w.uploads.Go(func() error {
		video, err := uploadExtent()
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
