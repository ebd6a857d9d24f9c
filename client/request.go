package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// maxDocumentBytes bounds a JSON response.
const maxDocumentBytes = 64 << 20

// request is the part of an HTTP request that is the same for every endpoint.
type request struct {
	method, path string
	header       http.Header
	// isHedged allows a second, concurrent attempt.
	isHedged bool
	// isDuplicate keeps that second attempt from counting as a view. isTimed makes an attempt a sample of its endpoint's latency.
	isDuplicate, isTimed bool
	// isVideoRead lets a play URL or a redirect replace path.
	isVideoRead bool
	// permit is nil unless the request starts a view. The first response to any of its attempts ends it.
	permit *throttle.Permit
	// handlerTime extends the stall timeout until the response header.
	handlerTime time.Duration
	// waitsForWorkingEndpoint extends handlerTime only after a stall during which the endpoint answered health checks.
	waitsForWorkingEndpoint bool
	// document is a small body that each attempt sends.
	document string
	// body is nil except for an upload; bodyBytes is -1 if its size is unknown.
	body      io.ReadCloser
	bodyBytes int64
}

func (c *Client) newAuthorizedHeader() http.Header {
	header := make(http.Header)
	if token := *c.token.Load(); token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	return header
}

// attempt is one request to one endpoint. Its context is canceled with
// errStalled when the stall timer expires.
type attempt struct {
	client           *Client
	endpoint         *endpoint
	ctx              context.Context
	cancel           context.CancelCauseFunc
	stallTimer       *time.Timer
	stallTimeout     time.Duration
	progressedAt     atomic.Pointer[time.Time] // of the last byte, or the last confirmation of an upload
	uploadConnection atomic.Pointer[net.Conn]  // nil unless the request has a body, and the connection to itself
	response         *http.Response            // set by sendRequest
	sentAt           time.Duration             // of a timed request
	isProcessing     atomic.Bool               // It has had an interim response.
	closeOnce        sync.Once
}

func (c *Client) newAttempt(ctx context.Context, endpoint *endpoint) *attempt {
	a := &attempt{client: c, endpoint: endpoint, stallTimeout: c.options.StallTimeout}
	a.recordProgress()
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	endpoint.source.AddOpenRequests(1)
	a.stallTimer = time.AfterFunc(c.options.StallTimeout, a.cancelIfStalled)
	return a
}

// cancelIfStalled spares an upload that its node has confirmed, or whose socket is still draining.
// On a slow link that takes minutes, in which the transport reads nothing from the body.
func (a *attempt) cancelIfStalled() {
	idleTime := a.getIdleTime()
	if connection := a.uploadConnection.Load(); connection != nil {
		if sendIdleTime, isKnown := getSendIdleTime(*connection); isKnown {
			idleTime = min(idleTime, sendIdleTime)
		}
	}
	if remaining := a.client.options.StallTimeout - idleTime; remaining > 0 && a.ctx.Err() == nil {
		a.stallTimer.Reset(remaining)
		return
	}
	a.cancel(errStalled)
}

// storeUploadConnection ignores a connection of HTTP/2, whose socket also shows the progress of other requests.
func (a *attempt) storeUploadConnection(info httptrace.GotConnInfo) {
	if connection, isTLS := info.Conn.(*tls.Conn); !isTLS || connection.ConnectionState().NegotiatedProtocol != "h2" {
		a.uploadConnection.Store(&info.Conn)
	}
}

func (a *attempt) recordProgress() { a.progressedAt.Store(new(time.Now())) }

func (a *attempt) getIdleTime() time.Duration { return time.Since(*a.progressedAt.Load()) }

func (a *attempt) restartStallTimer() {
	a.recordProgress()
	a.stallTimer.Reset(a.stallTimeout)
}

// extendStallTimeout lets the attempt wait for a full link. No other goroutine may use the attempt yet.
func (a *attempt) extendStallTimeout() {
	a.stallTimeout = max(a.stallTimeout, fullLinkTimeout)
	a.restartStallTimer()
}

// sendRequest returns once the headers of a 2xx response have arrived. It uses
// the transport directly: http.Client would follow redirects with the token, and
// copy the URL, which contains the video ID, into its errors.
func (a *attempt) sendRequest(r request) error {
	ctx := a.ctx
	if r.body != nil {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: a.storeUploadConnection})
	}
	if r.document != "" {
		r.body = io.NopCloser(strings.NewReader(r.document))
		r.bodyBytes = int64(len(r.document))
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, a.endpoint.baseURL+r.path, r.body)
	if err != nil {
		return permanentError{err}
	}
	httpRequest.ContentLength = r.bodyBytes
	maps.Copy(httpRequest.Header, r.header)
	if a.client.options.IsBatch && (r.method == http.MethodGet || r.method == http.MethodHead) {
		httpRequest.Header.Set(httputil.PriorityField, httputil.BatchPriority)
	}
	if r.isDuplicate {
		httpRequest.Header.Set(httputil.HedgedReadField, "1")
	}
	if r.isTimed {
		httpRequest = a.startTiming(httpRequest, r.permit)
	}
	if r.handlerTime > 0 {
		a.stallTimer.Reset(a.stallTimeout + r.handlerTime)
	}
	if r.waitsForWorkingEndpoint {
		go a.watchEndpoint()
	}
	a.response, err = a.client.options.Transport.RoundTrip(httpRequest) //nolint:bodyclose // attempt.Close closes it.
	a.stallTimer.Stop()
	if _, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain {
		return schemeError{a.wrapError(err)}
	}
	if err != nil {
		return a.wrapError(err)
	}
	a.recordResponse(r.isTimed)
	r.permit.RecordResponse(0, a.client.getElapsed())
	if a.response.StatusCode/100 != 2 {
		return readStatusError(a.endpoint.baseURL, r.method, a.response, a)
	}
	return nil
}

// Read reads the response body under the stall timeout.
func (a *attempt) Read(buffer []byte) (int, error) {
	a.restartStallTimer()
	defer a.stallTimer.Stop()
	return a.response.Body.Read(buffer)
}

func (a *attempt) decodeJSON(document any) error {
	content, err := io.ReadAll(io.LimitReader(a, maxDocumentBytes))
	if err == nil {
		err = json.Unmarshal(content, document)
	}
	if err != nil {
		return a.wrapError(fmt.Errorf("read JSON response: %w", err))
	}
	return nil
}

// Close ends the attempt. The connection is reused if the body was read in full.
func (a *attempt) Close() {
	a.closeOnce.Do(func() { a.endpoint.source.AddOpenRequests(-1) })
	a.stallTimer.Stop()
	if a.response != nil {
		_ = a.response.Body.Close() // Nothing more is needed from the body.
	}
	a.cancel(nil)
}

// wrapError never wraps io.EOF, which a caller could mistake for the end of a video.
func (a *attempt) wrapError(err error) error {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("endpoint %s: %w", a.endpoint.baseURL, err)
}
