package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// expectContinueBytes is the size above which an upload spends a round trip on
// "Expect: 100-continue", so that a refused body is not sent.
const expectContinueBytes = 1 << 20

// UploadOptions are the optional parameters of Upload.
type UploadOptions struct {
	// ContentType is a known video, audio, raster image, playlist or subtitle type.
	// Otherwise the node detects one.
	ContentType string
}

// uploadSource is the caller's reader.
type uploadSource struct {
	reader    io.Reader
	seeker    io.Seeker // nil if the reader cannot rewind
	start     int64
	sizeBytes int64 // -1 if unknown
}

// Upload stores the rest of body as a new video, and returns once the video is
// durable and its ID is verified against the bytes that were read.
//
// If body is an io.Seeker, a failed attempt is repeated on another endpoint.
// Otherwise that is possible only until the first byte is read, and a Read that
// blocks may outlive a failed call. An attempt whose response is lost may leave
// a duplicate video, which List shows.
func (c *Client) Upload(ctx context.Context, body io.Reader, options UploadOptions) (Video, error) {
	id, err := c.uploadWithFailover(ctx, body, options)
	if err != nil {
		return Video{}, fmt.Errorf("upload video: %w", err)
	}
	return describeVideo(id), nil
}

func (c *Client) uploadWithFailover(ctx context.Context, body io.Reader, options UploadOptions) (videoid.ID, error) {
	source, err := inspectSource(body)
	if err != nil {
		return videoid.ID{}, err
	}
	f, err := c.newFailover(c.endpoints)
	for err == nil {
		stream := newUploadStream(c.newAttempt(ctx, f.getEndpoint()), source)
		id, failure := c.sendUpload(stream, options)
		if failure == nil {
			f.recordSuccess()
			return id, nil
		}
		if source.seeker == nil && stream.hasStarted && isRetryable(failure) && ctx.Err() == nil {
			f.getEndpoint().recordError(failure) // prepareRetry records no permanent error.
			failure = permanentError{fmt.Errorf("%w: the body is not seekable, so it cannot be sent again: %w", ErrUnavailable, failure)}
		}
		if err = f.prepareRetry(ctx, failure); err == nil {
			err = source.rewind()
		}
	}
	return videoid.ID{}, err
}

func inspectSource(body io.Reader) (uploadSource, error) {
	source := uploadSource{reader: body, sizeBytes: -1}
	seeker, ok := body.(io.Seeker)
	if !ok {
		return source, nil
	}
	// An *os.File for a pipe has a Seek method that fails.
	start, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return source, nil
	}
	end, err := seeker.Seek(0, io.SeekEnd)
	if err != nil {
		return source, fmt.Errorf("measure body: %w", err)
	}
	// A Seek that does nothing reports no bytes to send. A repeated attempt would upload only a suffix.
	if end <= start {
		return source, nil
	}
	source.seeker, source.start, source.sizeBytes = seeker, start, end-start
	return source, source.rewind()
}

func (s uploadSource) rewind() error {
	if s.seeker == nil {
		return nil
	}
	if _, err := s.seeker.Seek(s.start, io.SeekStart); err != nil {
		return fmt.Errorf("rewind body: offset=%d: %w", s.start, err)
	}
	return nil
}

// sendUpload makes one attempt and stops the stream.
func (c *Client) sendUpload(stream *uploadStream, options UploadOptions) (videoid.ID, error) {
	a, sizeBytes := stream.attempt, stream.source.sizeBytes
	post := request{method: http.MethodPost, path: videosPath, header: c.newAuthorizedHeader(), body: io.NopCloser(stream), bodyBytes: sizeBytes}
	if options.ContentType != "" {
		post.header.Set("Content-Type", options.ContentType)
	}
	if sizeBytes < 0 || sizeBytes > expectContinueBytes {
		post.header.Set("Expect", "100-continue")
	}
	attemptKey := rand.Text()
	post.header.Set(httputil.UploadAttemptField, attemptKey)
	go a.confirmUpload(attemptKey)
	go a.watchEndpoint()
	var document struct {
		ID string `json:"id"`
	}
	err := a.sendRequest(post)
	if err == nil {
		err = a.decodeJSON(&document)
	}
	a.Close()
	summary := stream.stop()
	if summary.err != nil {
		return videoid.ID{}, permanentError{fmt.Errorf("read body: %w", summary.err)}
	}
	if err != nil {
		return videoid.ID{}, err
	}
	id, err := videoid.Parse(document.ID)
	if err == nil && (id.GetSizeBytes() != summary.sizeBytes || id.GetRootDigest() != summary.rootDigest) {
		err = fmt.Errorf("video=%s has sizeBytes=%d rootDigest=%x, expected sizeBytes=%d rootDigest=%x",
			id.GetLabel(), id.GetSizeBytes(), id.GetRootDigest(), summary.sizeBytes, summary.rootDigest)
	}
	return id, wrapMismatch(a, err)
}

// confirmUpload asks the node, until the attempt ends, whether it is still storing the upload. A node that
// waits for a full link is as silent as a hung one, and to repeat its upload would store the video twice.
func (a *attempt) confirmUpload(attemptKey string) {
	c := a.client
	header := c.newAuthorizedHeader()
	header.Set(httputil.UploadAttemptField, attemptKey)
	interval := c.options.StallTimeout / 3
	for wait.Sleep(a.ctx, interval) {
		if a.getIdleTime() < interval/2 {
			continue
		}
		status := c.sendProbe(a.ctx, a.endpoint, httputil.UploadHealthPath, header)
		// A stopping node closes its listener before it finishes its uploads. Any other node can still ask it.
		for _, other := range c.endpoints.endpoints {
			if status == 0 && other != a.endpoint {
				status = c.sendProbe(a.ctx, other, httputil.UploadHealthPath, header)
			}
		}
		if status == http.StatusNoContent {
			a.recordProgress()
		}
	}
}
