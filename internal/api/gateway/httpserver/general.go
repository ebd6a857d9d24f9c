package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// MaxHeaderBytes bounds the request line and the header fields together.
const MaxHeaderBytes = 16 << 10

// serveGeneralRequest serves one request that net/http parses.
func (connection *connection) serveGeneralRequest() {
	request, reason := connection.readGeneralRequest()
	if request == nil {
		connection.refuseRequest(nil, reason)
		return
	}
	writer := &connection.writer
	writer.isClosing, writer.isHTTP10 = writer.isClosing || request.Close, request.ProtoMinor == 0
	body := &requestBody{connection: connection, source: request.Body, isComplete: request.Body == http.NoBody}
	body.needsContinue = !body.isComplete && !writer.isHTTP10 && request.Header.Get("Expect") != ""
	if read, isRead := convertReadRequest(request, &connection.server.options); isRead {
		connection.request = read
		connection.recordArrival()
		body.checkComplete()
		connection.serveRead()
	} else {
		// WithContext copies the request, so the trailer must be a map that both copies share.
		if request.Trailer == nil {
			request.Trailer = http.Header{}
		}
		if len(request.TransferEncoding) > 0 {
			body.source = newChunkedBody(connection.reader, request.Trailer)
		}
		ctx, kind := connection.server.ctx, handlerUnwatched
		if !body.isComplete || request.Method == http.MethodGet || request.Method == http.MethodHead {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(connection.readCtx)
			defer cancel()
			kind = handlerGeneral
		}
		connection.handler.setKind(kind)
		defer connection.handler.setKind(handlerUnwatched)
		if body.isComplete {
			connection.scheduleInterimOffLoop(getInterimDelay(request))
		}
		request = request.WithContext(ctx)
		request.Body, request.RemoteAddr = body, connection.accepted.RemoteAddr().String()
		response := &bufferedResponse{header: http.Header{}}
		connection.server.options.Handler.ServeHTTP(response, request)
		body.checkComplete()
		if response.header.Get("Connection") == "close" {
			response.header.Del("Connection") // EndHeader writes it.
			writer.isClosing, connection.isDiscardBrief = true, true
		}
		response.send(writer, request.Method == http.MethodHead)
	}
	writer.isHTTP10 = false
}

// refusal is the response to a request that reaches no handler.
type refusal struct {
	status int
	detail string
	isHead bool
}

// IsHeadRequest reports whether input, the first bytes of a request that may be malformed, has the method HEAD.
func IsHeadRequest(input []byte) bool { return bytes.HasPrefix(input, []byte("HEAD ")) }

// readGeneralRequest returns a request or its refusal.
func (connection *connection) readGeneralRequest() (*http.Request, refusal) {
	timeout := connection.server.options.Timeouts.Header
	_ = connection.stream.SetReadDeadline(time.Now().Add(timeout))
	input := &connection.input
	buffered, _ := connection.reader.Peek(connection.reader.Buffered()) // Buffered bytes need no I/O.
	input.isLimited, input.header, input.headerErr = true, bytes.Clone(buffered), nil
	request, err := parseGeneralRequest(connection.reader)
	header := input.header
	input.isLimited, input.header = false, nil
	isReusable, framingErr := CheckFraming(header)
	isHead := IsHeadRequest(header)
	isTooLarge := err != nil && errors.Is(input.headerErr, errHeaderTooLarge)
	switch {
	case isTooLarge && !bytes.ContainsRune(header, '\n'):
		return nil, refusal{http.StatusRequestURITooLong, fmt.Sprintf("request target is too long: maxBytes=%d", MaxHeaderBytes), isHead}
	case isTooLarge:
		detail := fmt.Sprintf("request line and header are too large: maxBytes=%d", MaxHeaderBytes)
		return nil, refusal{http.StatusRequestHeaderFieldsTooLarge, detail, isHead}
	case err != nil && errors.Is(input.headerErr, os.ErrDeadlineExceeded):
		return nil, refusal{http.StatusRequestTimeout, fmt.Sprintf("request header is incomplete: timeout=%s", timeout), isHead}
	case framingErr != nil || err != nil:
		return nil, refusal{http.StatusBadRequest, fmt.Sprintf("malformed request: %.200v", cmp.Or(framingErr, err)), isHead}
	case request.URL.Host != "" && request.ProtoMinor > 0 && !hasValidHostField(header):
		return nil, refusal{http.StatusBadRequest, "malformed request: " + errInvalidHost.Error(), isHead}
	}
	request.Close = request.Close || !isReusable
	if expectation := request.Header.Get("Expect"); expectation != "" && !strings.EqualFold(expectation, "100-continue") {
		return nil, refusal{http.StatusExpectationFailed, "the only supported expectation is 100-continue", isHead}
	}
	return request, refusal{}
}

var errInvalidHost = errors.New("missing or invalid Host header")

// hasValidHostField needs the received bytes, because http.ReadRequest discards the field if the target has a host.
func hasValidHostField(header []byte) bool {
	for line := range bytes.Lines(header) {
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		if !hasColon { // The fields have ended: the request line has the colon of its scheme or port.
			break
		}
		if isFieldName(name, "host") {
			host := string(bytes.TrimSpace(value))
			return host != "" && httpguts.ValidHostHeader(host)
		}
	}
	return false
}

// parseGeneralRequest is http.ReadRequest with the checks that only net/http's server makes.
func parseGeneralRequest(reader *bufio.Reader) (*http.Request, error) {
	request, err := http.ReadRequest(reader)
	if err != nil {
		return nil, err
	}
	if request.ProtoMajor != 1 {
		return nil, fmt.Errorf("protocol=%s is not supported: use HTTP/1.1", request.Proto)
	}
	// A cache ends the path at "#", so it would store the response under the key of another resource.
	if strings.Contains(request.RequestURI, "#") {
		return nil, errors.New("the request target has a fragment")
	}
	if (request.Host == "" && request.ProtoMinor > 0) || !httpguts.ValidHostHeader(request.Host) {
		return nil, errInvalidHost
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, fmt.Errorf("invalid header field name %q", name)
		}
	}
	return request, nil
}

// refuseRequest sends a problem document, after which the connection closes.
func (connection *connection) refuseRequest(request *http.Request, reason refusal) {
	connection.server.options.OnRefusal(reason.status, request)
	connection.writer.isClosing, connection.hasUnreadInput = true, true
	response := &bufferedResponse{header: http.Header{}}
	httputil.WriteProblem(response, reason.status, reason.detail)
	response.send(&connection.writer, reason.isHead)
}

// requestBody sends "100 Continue" at its first Read.
type requestBody struct {
	connection    *connection
	source        io.Reader
	needsContinue bool
	isComplete    bool
}

func (body *requestBody) Read(buffer []byte) (int, error) {
	connection := body.connection
	if body.needsContinue {
		body.needsContinue = false
		connection.writer.WriteText([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
		connection.writer.flush()
		connection.handler.setKind(handlerGeneral)
	}
	connection.handler.mutex.Lock()
	defer connection.handler.mutex.Unlock()
	connection.isReadingBody = true
	byteCount, err := body.source.Read(buffer)
	connection.isReadingBody = false
	if err != nil {
		// net/http reports a truncated body once and returns io.EOF afterwards.
		body.source, body.isComplete = failedReader{err}, err == io.EOF
	}
	return byteCount, err
}

// Close does nothing: unlike that of net/http's body, it must not read the remainder.
func (body *requestBody) Close() error { return nil }

// checkComplete makes the next response the last one if the body was not read to its end.
func (body *requestBody) checkComplete() {
	if !body.isComplete {
		body.connection.writer.isClosing, body.connection.hasUnreadInput = true, true
	}
}

type failedReader struct{ err error }

func (reader failedReader) Read([]byte) (int, error) { return 0, reader.err }

// bufferedResponse is the http.ResponseWriter of Options.Handler.
type bufferedResponse struct {
	status int
	header http.Header
	body   bytes.Buffer
}

func (response *bufferedResponse) Header() http.Header { return response.header }

func (response *bufferedResponse) WriteHeader(status int) {
	response.status = cmp.Or(response.status, status)
}

func (response *bufferedResponse) Write(data []byte) (int, error) { return response.body.Write(data) }

func (response *bufferedResponse) send(writer *ResponseWriter, isHead bool) {
	status := cmp.Or(response.status, http.StatusOK)
	hasBody := status != http.StatusNoContent && status != http.StatusNotModified
	if hasBody {
		response.header.Set("Content-Length", strconv.Itoa(response.body.Len()))
	}
	writer.date = time.Now()
	writer.WriteStatus(status)
	writer.WriteText(encodeFields(response.header))
	writer.EndHeader()
	if hasBody && !isHead {
		writer.WriteText(response.body.Bytes())
	}
	writer.flush()
}
