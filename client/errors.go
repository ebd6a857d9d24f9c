package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// Errors to test with errors.Is.
var (
	// ErrInvalidID means that a string is not a video ID.
	ErrInvalidID = errors.New("invalid video ID")
	// ErrInvalidRange means that a range selects no byte of the video.
	ErrInvalidRange = errors.New("invalid range")
	// ErrNotFound means that the cluster never issued the ID.
	ErrNotFound = errors.New("video not found")
	// ErrDeleted means that the video was deleted.
	ErrDeleted = errors.New("video is deleted")
	// ErrRetained accompanies ErrDeleted if Restore can still undo the deletion. Stat, whose response has no body, cannot tell.
	ErrRetained = errors.New("video is deleted, and can be restored")
	// ErrBlocked means that the video is blocked.
	ErrBlocked = errors.New("video is blocked")
	// ErrUnauthorized means that the token is missing, wrong or insufficient.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrTooLarge means that an upload exceeds the cluster's upload.max_bytes.
	ErrTooLarge = errors.New("video is too large")
	// ErrUnavailable means that every attempt failed; a later call may succeed.
	// A write that ends with it may still have taken effect.
	ErrUnavailable = errors.New("cluster is unavailable")
	// ErrCorrupt accompanies ErrUnavailable if the last attempt transferred
	// bytes that do not match the ID.
	ErrCorrupt = errors.New("bytes do not match the video ID")
)

var (
	errNoEndpoint    = errors.New("no endpoint is configured")
	errStalled       = errors.New("no progress within the stall timeout")
	errNoRetryBudget = errors.New("the client's retry budget is exhausted")
	errThrottled     = errors.New("not sent: the cluster is overloaded")
)

const (
	maxProblemBytes = 64 << 10
	// maxRetryAfter bounds the delay that a response can impose.
	maxRetryAfter = 30 * time.Second
)

// StatusError is an HTTP error response. It matches the error variable that
// corresponds to its status.
type StatusError struct {
	Endpoint   string
	StatusCode int
	// Detail is the cause that the node named, if any.
	Detail string
	// RetryAfter is zero if the response had no such header.
	RetryAfter time.Duration

	location   string // It contains the video ID.
	entityTag  string
	isShedRead bool // An overloaded node has refused a GET.
}

// Error names the endpoint, the status and the cause.
func (e *StatusError) Error() string {
	message := fmt.Sprintf("%s answered %d %s", e.Endpoint, e.StatusCode, http.StatusText(e.StatusCode))
	if e.Detail != "" {
		message += ": " + e.Detail
	}
	return message
}

// Is supports errors.Is.
func (e *StatusError) Is(target error) bool {
	switch e.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden:
		return target == ErrUnauthorized
	case http.StatusNotFound:
		return target == ErrNotFound
	case http.StatusGone, http.StatusConflict: // A verification and a confirmation give a retained video 409.
		isRetained := strings.Contains(e.Detail, videoid.ErrRetained.Error())
		return target == ErrRetained && isRetained || target == ErrDeleted && (isRetained || e.StatusCode == http.StatusGone)
	case http.StatusUnavailableForLegalReasons:
		return target == ErrBlocked
	case http.StatusRequestEntityTooLarge:
		return target == ErrTooLarge
	}
	return target == ErrUnavailable && e.isRetryable()
}

func (e *StatusError) isRetryable() bool {
	return e.StatusCode >= http.StatusInternalServerError ||
		e.StatusCode == http.StatusRequestTimeout || e.StatusCode == http.StatusTooManyRequests
}

func readStatusError(endpoint, method string, response *http.Response, body io.Reader) error {
	// A proxy's error page is not a problem document; Detail then stays empty.
	var details httputil.Problem
	content, _ := io.ReadAll(io.LimitReader(body, maxProblemBytes))
	_ = json.Unmarshal(content, &details)
	statusError := &StatusError{
		Endpoint:   endpoint,
		StatusCode: response.StatusCode,
		Detail:     details.Detail,
		RetryAfter: parseRetryAfter(response.Header.Get("Retry-After"), time.Now()),
		location:   response.Header.Get("Location"),
		entityTag:  response.Header.Get("ETag"),
		isShedRead: method == http.MethodGet && response.StatusCode == http.StatusServiceUnavailable &&
			strings.HasPrefix(details.Detail, httputil.OverloadDetailPrefix),
	}
	// A node, net/http and nginx all name the protocol when their TLS port gets a plain request.
	// The response to a HEAD has no body for that, but the request has nothing else that could be malformed.
	if response.StatusCode == http.StatusBadRequest && response.TLS == nil &&
		(method == http.MethodHead || bytes.Contains(content, []byte("HTTPS"))) {
		return schemeError{statusError}
	}
	return statusError
}

// schemeError marks the failure of an endpoint whose server speaks the other of http and https.
type schemeError struct{ error }

func (e schemeError) Unwrap() error { return e.error }

func isSchemeError(err error) bool {
	_, isWrongScheme := errors.AsType[schemeError](err)
	return isWrongScheme
}

// parseRetryAfter accepts seconds or an HTTP date, and returns 0 otherwise.
func parseRetryAfter(value string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(0, date.Sub(now))
	}
	return 0
}

// getRetryAfter returns the delay that the response behind err imposes, or 0.
func getRetryAfter(err error) time.Duration {
	if statusError, isStatus := errors.AsType[*StatusError](err); isStatus {
		return min(statusError.RetryAfter, maxRetryAfter)
	}
	return 0
}

// permanentError marks a failure that another attempt cannot fix.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func isRetryable(err error) bool {
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		return false
	}
	statusError, isStatus := errors.AsType[*StatusError](err)
	return !isStatus || statusError.isRetryable() || isSchemeError(err)
}
