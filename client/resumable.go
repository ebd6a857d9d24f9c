package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	defaultResumeTimeout = 5 * time.Minute
	// resumeDelayStep is added to the delay after each round without progress, up to maxBackoff.
	resumeDelayStep = 250 * time.Millisecond
)

// ErrUploadGone means that a resumable upload has expired, was terminated, or was lost with its node.
var ErrUploadGone = errors.New("resumable upload is gone")

// ResumableOptions are the optional parameters of UploadResumable.
type ResumableOptions struct {
	// ContentType is as in UploadOptions.
	ContentType string
	// SignedURL is a resumable UploadURL.Path, which replaces the token.
	SignedURL string
	// OnCreate receives the upload's location before its first byte is sent. An error ends the call.
	OnCreate func(location string) error
	// Location continues the upload that an earlier call has created for the same bytes.
	Location string
	// Timeout ends the call once the upload has not advanced for this long. Default 5 min.
	Timeout time.Duration
}

// resumableUpload is the state of one call of UploadResumable.
type resumableUpload struct {
	client   *Client
	source   uploadSource
	options  ResumableOptions
	location string

	offset         int64 // The highest that a node has reported.
	progressedAt   time.Time
	idleRoundCount int
}

// UploadResumable is Upload for a link that breaks: after a failure it sends only the bytes that the cluster lacks, and
// it stores no duplicate. After ErrUnavailable, a call with the same Location continues. After ErrUploadGone, start a new upload.
func (c *Client) UploadResumable(ctx context.Context, body io.ReadSeeker, options ResumableOptions) (Video, error) {
	source, err := inspectSource(body)
	if err == nil && source.seeker == nil {
		err = errors.New("body is empty, or cannot seek")
	}
	var id videoid.ID
	if err == nil {
		upload := &resumableUpload{client: c, source: source, options: options, location: options.Location, progressedAt: time.Now()}
		id, err = upload.runRounds(ctx)
	}
	if err == nil {
		err = source.verifyID(id)
	}
	if err != nil {
		return Video{}, fmt.Errorf("upload video: %w", err)
	}
	return describeVideo(id), nil
}

// TerminateUpload erases the bytes of an unfinished upload. It never deletes the video of a completed one.
func (c *Client) TerminateUpload(ctx context.Context, location string) error {
	termination, err := newTusRequest(http.MethodDelete, location)
	if err == nil {
		err = c.executeRequest(ctx, c.endpoints, termination, nil)
	}
	if err != nil && !errors.Is(wrapGone(err), ErrUploadGone) {
		return fmt.Errorf("terminate upload: %w", err)
	}
	return nil
}

// newTusRequest ignores the host of target, because every endpoint serves it.
func newTusRequest(method, target string) (request, error) {
	parsed, err := url.Parse(target)
	if err != nil || !strings.HasPrefix(parsed.Path, httputil.UploadsPath) {
		return request{}, permanentError{fmt.Errorf("the URL of a resumable upload has the path %s", httputil.UploadsPath)}
	}
	return request{method: method, path: parsed.RequestURI(), header: http.Header{"Tus-Resumable": {httputil.TusVersion}}}, nil
}

// wrapGone keeps the failure of a request to an upload's location from matching ErrNotFound or ErrDeleted, which are about videos.
func wrapGone(err error) error {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) {
		return permanentError{fmt.Errorf("%w: %s", ErrUploadGone, err.Error())}
	}
	return err
}

// isResumable adds to isRetryable a wrong offset, and an upload whose node is out of reach.
func (upload *resumableUpload) isResumable(err error) bool {
	statusError, isStatus := errors.AsType[*StatusError](err)
	return isRetryable(err) && !isSchemeError(err) && !errors.Is(err, errNoEndpoint) ||
		isStatus && upload.location != "" && (statusError.StatusCode == http.StatusConflict || statusError.StatusCode == http.StatusLocked)
}

func (upload *resumableUpload) runRounds(ctx context.Context) (videoid.ID, error) {
	for {
		idText, err := upload.runRound(ctx)
		switch {
		case err == nil:
			return videoid.Parse(idText)
		case ctx.Err() != nil:
			return videoid.ID{}, ctx.Err()
		case !upload.isResumable(err):
			return videoid.ID{}, err
		case time.Since(upload.progressedAt) > cmp.Or(upload.options.Timeout, defaultResumeTimeout):
			return videoid.ID{}, fmt.Errorf("%w: offset=%d: %w", ErrUnavailable, upload.offset, err)
		}
		wait.Sleep(ctx, min(time.Duration(upload.idleRoundCount)*resumeDelayStep, maxBackoff))
		upload.idleRoundCount++
	}
}

// runRound finds the upload's offset, and sends the rest.
func (upload *resumableUpload) runRound(ctx context.Context) (idText string, err error) {
	state, err := upload.fetchState(ctx)
	if idText = state.Get(httputil.VideoIDField); err != nil || idText != "" {
		return idText, err
	}
	offset, err := strconv.ParseInt(state.Get("Upload-Offset"), 10, 64)
	if err != nil || offset < 0 || offset >= upload.source.sizeBytes {
		return "", permanentError{fmt.Errorf("invalid Upload-Offset=%q: sizeBytes=%d", state.Get("Upload-Offset"), upload.source.sizeBytes)}
	}
	if offset > upload.offset {
		upload.offset, upload.progressedAt, upload.idleRoundCount = offset, time.Now(), 0
	}
	return upload.sendRest(ctx, offset)
}

// fetchState returns the header of the response to a HEAD, or to the creation.
func (upload *resumableUpload) fetchState(ctx context.Context) (state http.Header, err error) {
	c, sizeText := upload.client, strconv.FormatInt(upload.source.sizeBytes, 10)
	keepHeader := func(a *attempt) error {
		state = a.response.Header
		return nil
	}
	if upload.location != "" {
		inspection, err := newTusRequest(http.MethodHead, upload.location)
		if err == nil {
			err = wrapGone(c.executeRequest(ctx, c.endpoints, inspection, keepHeader))
		}
		if err == nil && state.Get("Upload-Length") != sizeText {
			err = permanentError{fmt.Errorf("the upload is for other bytes: Upload-Length=%q sizeBytes=%s", state.Get("Upload-Length"), sizeText)}
		}
		return state, err
	}
	creation, err := newTusRequest(http.MethodPost, cmp.Or(upload.options.SignedURL, httputil.UploadsPath))
	if err != nil {
		return nil, err
	}
	if upload.options.SignedURL == "" {
		creation.header["Authorization"] = c.newAuthorizedHeader()["Authorization"]
	}
	creation.header.Set("Upload-Length", sizeText)
	if contentType := upload.options.ContentType; contentType != "" {
		creation.header.Set("Upload-Metadata", "filetype "+base64.StdEncoding.EncodeToString([]byte(contentType)))
	}
	if err := c.executeRequest(ctx, c.endpoints, creation, keepHeader); err != nil {
		return nil, wrapGone(err)
	}
	if upload.location = state.Get("Location"); upload.options.OnCreate != nil {
		if err := upload.options.OnCreate(upload.location); err != nil {
			return nil, permanentError{err}
		}
	}
	return state, nil
}

// sendRest makes one attempt.
func (upload *resumableUpload) sendRest(ctx context.Context, offset int64) (idText string, err error) {
	c, rest := upload.client, upload.source
	rest.start, rest.sizeBytes = rest.start+offset, rest.sizeBytes-offset
	patch, requestErr := newTusRequest(http.MethodPatch, upload.location)
	f, failoverErr := c.newFailover(c.endpoints)
	if err := cmp.Or(requestErr, failoverErr, rest.rewind()); err != nil {
		return "", permanentError{err}
	}
	a := c.newAttempt(ctx, f.getEndpoint())
	stream := newUploadStream(a, rest)
	patch.body, patch.bodyBytes = io.NopCloser(stream), rest.sizeBytes
	patch.header.Set("Content-Type", httputil.TusContentType)
	patch.header.Set("Upload-Offset", strconv.FormatInt(offset, 10))
	if rest.sizeBytes > expectContinueBytes {
		patch.header.Set("Expect", "100-continue")
	}
	err = a.sendRequest(patch)
	a.Close()
	switch summary := stream.stop(); {
	case summary.err != nil:
		return "", permanentError{fmt.Errorf("read body: %w", summary.err)}
	case err == nil && a.response.Header.Get(httputil.VideoIDField) != "":
		return a.response.Header.Get(httputil.VideoIDField), nil
	case err == nil:
		return "", a.wrapError(errors.New("the response to the last byte has no ID"))
	case ctx.Err() == nil && isRetryable(err):
		f.getEndpoint().recordError(err)
	}
	if sentAt := a.progressedAt.Load(); offset == upload.offset && upload.idleRoundCount == 0 {
		upload.progressedAt = *sentAt // The next round shows whether those bytes have arrived.
	}
	return "", wrapGone(err)
}

// verifyID reads the whole source, of which an earlier process may have sent a part.
func (s uploadSource) verifyID(id videoid.ID) error {
	if err := s.rewind(); err != nil {
		return err
	}
	var digests []videoid.Digest
	buffer := new(chunkBuffer)
	for offset := int64(0); offset < s.sizeBytes; offset += videoid.ChunkBytes {
		chunk := buffer[:min(videoid.ChunkBytes, s.sizeBytes-offset)]
		if _, err := io.ReadFull(s.reader, chunk); err != nil {
			return fmt.Errorf("read body: offset=%d: %w", offset, err)
		}
		digests = append(digests, videoid.ComputeDigest(chunk))
	}
	if _, rootDigest := videoid.BuildManifest(digests); id.GetSizeBytes() != s.sizeBytes || id.GetRootDigest() != rootDigest {
		return fmt.Errorf("%w: video=%s was stored from other bytes than the body has now", ErrCorrupt, id.GetLabel())
	}
	return nil
}
