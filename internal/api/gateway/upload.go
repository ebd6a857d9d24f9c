package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// handleUpload makes every check that needs no body first, so that a client that sent
// "Expect: 100-continue" is refused before it sends one.
func (server *Server) handleUpload(request *http.Request) (response, error) {
	maxBytes, err := server.authorizeUpload(request)
	if err != nil {
		return response{}, err
	}
	body, err := newUploadBody(request, maxBytes)
	if err != nil {
		return response{}, err
	}
	if err := server.admitUpload(request.ContentLength); err != nil {
		return response{}, err
	}
	if attemptKey := request.Header.Get(httputil.UploadAttemptField); attemptKey != "" {
		server.uploadAttempts.Store(attemptKey, body)
		defer server.uploadAttempts.CompareAndDelete(attemptKey, body)
	}
	buffered := bufio.NewReaderSize(body, detectionBufferBytes)
	mediaType, err := ChooseMediaType(getContentType(request), buffered)
	if err != nil {
		return response{}, err
	}
	id, err := server.options.Backend.Upload(request.Context(), buffered, mediaType)
	if clientError, ok := errors.AsType[*requestError](err); ok {
		return response{}, clientError
	} else if err != nil {
		return response{}, err
	}
	server.recordUpload(id)
	result, err := newJSONResponse(http.StatusCreated, map[string]any{"id": id.String(), "size_bytes": id.GetSizeBytes()})
	if err == nil {
		result.header.Set("Location", videoPathPrefix+id.String())
	}
	return result, err
}

func (server *Server) recordUpload(id videoid.ID) {
	server.options.AccessLog.RecordAccess(http.MethodPost, &id, 0, 0)
	server.metrics.uploadedBytes.Add(float64(id.GetSizeBytes()))
}

// handleUploadHealth lets a client tell an upload that waits for the cluster from a hung node or a lost connection.
func (server *Server) handleUploadHealth(request *http.Request) (response, error) {
	attemptKey := request.Header.Get(httputil.UploadAttemptField)
	isWaiting := server.IsUploadWaiting(attemptKey)
	// A search calls other nodes, so it needs the token.
	if _, isLocal := server.uploadAttempts.Load(attemptKey); !isLocal && server.options.FindWaitingUpload != nil &&
		(hasToken(request, server.options.IsUploadToken) || hasToken(request, server.options.IsGatewayToken)) {
		isWaiting = server.options.FindWaitingUpload(request.Context(), attemptKey)
	}
	if !isWaiting {
		return response{}, newRequestError(http.StatusNotFound, "no upload with this %s is waiting for the cluster", httputil.UploadAttemptField)
	}
	return response{status: http.StatusNoContent}, nil
}

// IsUploadWaiting reports whether this node has an upload with attemptKey that waits for the cluster.
func (server *Server) IsUploadWaiting(attemptKey string) bool {
	body, isInProgress := server.uploadAttempts.Load(attemptKey)
	return isInProgress && !body.(*uploadBody).isWaitingForClient.Load()
}

// ListWaitingUploads returns the keys for which IsUploadWaiting is true.
func (server *Server) ListWaitingUploads() (attemptKeys []string) {
	for attemptKey, body := range server.uploadAttempts.Range {
		if !body.(*uploadBody).isWaitingForClient.Load() {
			attemptKeys = append(attemptKeys, attemptKey.(string))
		}
	}
	return attemptKeys
}

// authorizeUpload returns the size limit of an upload that has a token or a signed URL.
func (server *Server) authorizeUpload(request *http.Request) (maxBytes int64, err error) {
	if videoid.FindMediaType(getContentType(request)).IsS3() {
		return server.maxUploadBytes.Load(), server.authorizeS3Upload(request)
	}
	if query := request.URL.Query(); query.Has(signatureParameter) {
		maxBytes, err := verifyUploadURL(server.options.GetUploadURLKeys(), query, time.Now())
		return min(maxBytes, server.maxUploadBytes.Load()), err
	}
	return server.maxUploadBytes.Load(), checkToken(request, server.options.IsUploadToken, "upload")
}

// getContentType returns the declared type in lower case, without parameters.
func getContentType(request *http.Request) string {
	return normalizeContentType(request.Header.Get("Content-Type"))
}

func normalizeContentType(text string) string {
	contentType, _, _ := strings.Cut(text, ";")
	return strings.ToLower(strings.TrimSpace(contentType))
}

// uploadBody ends with io.EOF only if the body is complete, not empty, within its limit, and matches
// its digests. Any other end is a *requestError, which every later Read repeats.
type uploadBody struct {
	request   *http.Request
	digests   *digestVerifier
	maxBytes  int64
	readBytes int64
	err       error

	isWaitingForClient atomic.Bool
}

func newUploadBody(request *http.Request, maxBytes int64) (*uploadBody, error) {
	if err := checkWholeBody(request, request.ContentLength); err != nil {
		return nil, err
	}
	if request.ContentLength > maxBytes {
		return nil, newRequestError(http.StatusRequestEntityTooLarge,
			"upload exceeds upload.max_bytes or the limit of its URL: sizeBytes=%d maxBytes=%d", request.ContentLength, maxBytes)
	}
	digests, err := newDigestVerifier(request)
	return &uploadBody{request: request, digests: digests, maxBytes: maxBytes}, err
}

func checkWholeBody(request *http.Request, sizeBytes int64) error {
	if problem := httputil.FindBodyProblem(request, sizeBytes); problem != nil {
		return newRequestError(problem.Status, "%s", problem.Detail)
	}
	return nil
}

func (body *uploadBody) Read(buffer []byte) (int, error) {
	if body.err != nil {
		return 0, body.err
	}
	body.isWaitingForClient.Store(true)
	defer body.isWaitingForClient.Store(false)
	// A chunked body blocks until it has filled the buffer, which would delay the refusal of an oversized one.
	byteCount, err := body.request.Body.Read(buffer[:min(int64(len(buffer)), body.maxBytes-body.readBytes+1)])
	body.readBytes += int64(byteCount)
	body.digests.update(buffer[:byteCount])
	if body.err = body.checkProgress(err); body.err != nil && !errors.Is(body.err, io.EOF) {
		return 0, body.err
	}
	return byteCount, body.err
}

func (body *uploadBody) checkProgress(readErr error) error {
	switch {
	case body.readBytes > body.maxBytes:
		return newRequestError(http.StatusRequestEntityTooLarge,
			"upload exceeds upload.max_bytes or the limit of its URL: maxBytes=%d", body.maxBytes)
	case readErr == nil:
		return nil
	case errors.Is(readErr, os.ErrDeadlineExceeded):
		return newRequestError(http.StatusRequestTimeout, "timeout while reading the upload: receivedBytes=%d", body.readBytes)
	case readErr != io.EOF: //nolint:errorlint // Only a bare io.EOF is a complete body.
		return newRequestError(http.StatusBadRequest, "upload is truncated or malformed: receivedBytes=%d: %v", body.readBytes, readErr)
	case body.readBytes == 0:
		return newRequestError(http.StatusBadRequest, "upload is empty: send the video as the raw body")
	}
	return cmp.Or(checkWholeBody(body.request, body.readBytes), body.digests.verify(body.request.Trailer), io.EOF)
}
