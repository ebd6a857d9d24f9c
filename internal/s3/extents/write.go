package extents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// bufferBytes is the size below which an extent is buffered in memory instead of streamed.
	bufferBytes = 1 << 20
	// A buffer starts at initialBufferBytes, and grows by bufferGrowthFactor.
	initialBufferBytes = bufferBytes / 64
	bufferGrowthFactor = 8
	// maxReadBytes bounds each read of the body, and is the size of the buffer while an extent is streamed.
	maxReadBytes = bufferBytes / bufferGrowthFactor
	// concurrentExtentCount bounds the uploads of one body. Each is limited by the round trip between regions.
	concurrentExtentCount = 4
	// uploadQueueTimeout is how long an upload above maxUploadCount waits for another to end.
	uploadQueueTimeout = 10 * time.Second
)

// bodyWriter is the state of one WriteBody.
type bodyWriter struct {
	store   *Store
	body    io.Reader
	isCold  bool
	buffer  *buffer.Buffer
	isAtEOF bool

	ctx     context.Context // ends when an upload fails
	uploads *errgroup.Group
	extents []*model.Extent // each is written by its upload
}

// WriteBody stores body, and returns its extents once they are durable and, with isCold, demoted.
// Unless body ends with io.EOF, it deletes them and returns the error of body.
// Only the calling goroutine reads body.
func (s *Store) WriteBody(body io.Reader, isCold bool) ([]model.Extent, error) {
	queueing, cancel := context.WithTimeout(context.Background(), uploadQueueTimeout)
	err := s.uploads.Acquire(queueing, 1)
	cancel()
	if err != nil {
		return nil, ErrBusy
	}
	defer s.uploads.Release(1)

	w := &bodyWriter{store: s, body: body, isCold: isCold, buffer: s.buffers.Get(initialBufferBytes)}
	defer func() { w.buffer.Release() }()
	w.uploads, w.ctx = errgroup.WithContext(context.Background())
	w.uploads.SetLimit(concurrentExtentCount)
	for err == nil && !w.isAtEOF {
		err = w.writeExtent()
	}
	err = cmp.Or(err, w.uploads.Wait())
	var extents []model.Extent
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
func (w *bodyWriter) readBody(destination []byte) (int, error) {
	byteCount, err := w.body.Read(destination[:min(len(destination), maxReadBytes)])
	if err == io.EOF {
		w.isAtEOF = true
		return byteCount, nil
	}
	return byteCount, err
}

// fillBuffer returns the next bufferBytes of the body, or its rest.
func (w *bodyWriter) fillBuffer() ([]byte, error) {
	bufferedBytes := 0
	for bufferedBytes < bufferBytes && !w.isAtEOF {
		if full := w.buffer; bufferedBytes == len(full.Bytes()) {
			w.buffer = w.store.buffers.Get(bufferedBytes * bufferGrowthFactor)
			copy(w.buffer.Bytes(), full.Bytes())
			full.Release()
		}
		byteCount, err := w.readBody(w.buffer.Bytes()[bufferedBytes:])
		if err != nil {
			return nil, err
		}
		bufferedBytes += byteCount
	}
	return w.buffer.Bytes()[:bufferedBytes], nil
}

func (w *bodyWriter) writeExtent() error {
	buffered, err := w.fillBuffer()
	if err != nil {
		return err
	}
	bufferedBytes := len(buffered)
	switch {
	case !w.isAtEOF:
		return w.streamExtent()
	case bufferedBytes == 0:
	case bufferedBytes <= model.MaxInlineBytes && len(w.extents) == 0:
		w.extents = append(w.extents, &model.Extent{SizeBytes: int64(bufferedBytes), Inline: bytes.Clone(buffered)})
	default:
		w.startUpload(func() (client.Video, error) { return w.store.uploadVideo(bytes.NewReader(buffered)) })
	}
	return nil
}

// streamExtent uploads the full buffer, followed by the body up to the size of an extent.
func (w *bodyWriter) streamExtent() error {
	pipe := newSpooledPipe(&w.store.spool)
	w.startUpload(func() (client.Video, error) {
		stopWatching := context.AfterFunc(w.ctx, func() { pipe.closeReader(context.Cause(w.ctx)) })
		defer stopWatching()
		video, err := w.store.uploadStream(pipe)
		if _, copyErr := pipe.getCopy(); copyErr != nil && w.ctx.Err() == nil {
			w.store.reportFailedCopy(copyErr)
		}
		pipe.closeReader(err)
		return video, err
	})
	_, err := pipe.Write(w.buffer.Bytes())
	w.buffer.Release()
	w.buffer = w.store.buffers.Get(maxReadBytes)
	data := w.buffer.Bytes()
	for remainingBytes := w.store.extentBytes - bufferBytes; err == nil && remainingBytes > 0 && !w.isAtEOF; {
		var byteCount int
		byteCount, err = w.readBody(data[:min(remainingBytes, maxReadBytes)])
		remainingBytes -= int64(byteCount)
		if err == nil {
			_, err = pipe.Write(data[:byteCount])
		}
	}
	pipe.closeWriter(err)
	return err
}

func (s *Store) reportFailedCopy(err error) {
	if s.spool.capacityBytes > 0 {
		const warning = "an extent had no copy in TMPDIR, so its upload could not be repeated on another node"
		s.spoolLog.Do(func() { s.logger.Warn(warning, "error", err) })
	}
}

// uploadVideo cannot be canceled, because that could lose the ID of a video that is already durable.
func (s *Store) uploadVideo(source io.Reader) (client.Video, error) {
	return s.client.Upload(context.Background(), source, client.UploadOptions{ContentType: videoid.ContentTypeS3Extent})
}

// uploadStream repeats an upload that fails after its first byte. Before that, the client tries other nodes itself.
func (s *Store) uploadStream(pipe *spooledPipe) (client.Video, error) {
	video, err := s.uploadVideo(&verifyingReader{pipe: pipe, source: pipe})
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
	extent := &model.Extent{}
	w.extents = append(w.extents, extent)
	w.uploads.Go(func() error {
		video, err := uploadExtent()
		if err != nil {
			return err
		}
		*extent = model.Extent{VideoID: video.ID, SizeBytes: video.SizeBytes}
		if video.ContentType != videoid.ContentTypeS3Extent {
			return fmt.Errorf("a node stored an extent with contentType=%q: upgrade every node", video.ContentType)
		}
		if w.isCold {
			w.store.DemoteVideos([]model.Extent{*extent})
		}
		return nil
	})
}
