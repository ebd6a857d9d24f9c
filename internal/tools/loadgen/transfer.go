package loadgen

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// buffers is the memory of one attempt, whatever the size of the video.
type buffers struct {
	transfer, scratch []byte
}

// newBuffers gives small videos, of which thousands can be in flight, enough to read nine in ten at once.
func newBuffers(size SizeClass) *buffers {
	if size == SizeSmall {
		return &buffers{make([]byte, 20<<10), make([]byte, 2<<10)}
	}
	return &buffers{make([]byte, 64<<10), make([]byte, contentBlockBytes)}
}

// withConnection runs one exchange on a pooled connection, and keeps the connection if it is reusable.
func (c *client) withConnection(pool *connectionPool, deadline time.Time, exchange func(net.Conn, *buffers) (isReusable bool, err error)) error {
	pool.busyCount.Add(1)
	defer pool.busyCount.Add(-1)
	connection, err := pool.acquireConnection(c.dialContext, deadline)
	if err != nil {
		return err
	}
	_ = connection.SetDeadline(deadline) // fails only on a closed connection, as the next write will
	memory := c.bufferPool.Get().(*buffers)
	isReusable, err := exchange(connection, memory)
	c.bufferPool.Put(memory)
	pool.releaseConnection(connection, isReusable)
	return err
}

// appendReadRequest appends a GET of the operation's range.
func (o *operation) appendReadRequest(request []byte, a *attempt) []byte {
	request = append(request, "GET "...)
	switch {
	case a.redirectTarget != "":
		request = append(request, a.redirectTarget...)
	case o.play != nil && o.play.route.endpoints != nil:
		request = append(request, o.play.targets[slices.Index(o.play.route.endpoints, a.endpoint)]...)
	default:
		request = o.client.protocol.AppendReadPath(request, o.video)
	}
	request = append(append(request, " HTTP/1.1\r\nHost: "...), a.endpoint.host...)
	if o.isRange {
		request = strconv.AppendInt(append(request, "\r\nRange: bytes="...), o.startOffset, 10)
		request = strconv.AppendInt(append(request, '-'), o.startOffset+o.lengthBytes-1, 10)
	}
	if o.isTraced {
		request = append(request, "\r\nX-Request-Id: bench"...)
	}
	if a.interimDelay > 0 && !o.region.isProxy {
		request = httputil.AppendInterimValue(append(request, "\r\n"+httputil.InterimField+": "...), a.interimDelay)
	}
	if a.isDuplicate {
		request = append(request, "\r\n"+httputil.HedgedReadField+": 1"...)
	}
	return append(request, "\r\n\r\n"...)
}

// readFinalHeader is readResponseHeader for the response that follows any interim ones.
func (o *operation) readFinalHeader(a *attempt, connection net.Conn, buffer []byte) (header responseHeader, received []byte, headerBytes int, err error) {
	for filledBytes := 0; ; filledBytes = copy(buffer, received[headerBytes:]) {
		if received, headerBytes, err = readResponseHeader(connection, buffer, filledBytes); err == nil {
			header, err = parseResponseHeader(received[:headerBytes])
		}
		if err != nil || header.status != http.StatusProcessing {
			return header, received, headerBytes, err
		}
		o.recordInterim(a)
	}
}

// readVideo sends one GET and compares the response with the video.
func (o *operation) readVideo(a *attempt, connection net.Conn, memory *buffers) (isReusable bool, err error) {
	expectedStatus := http.StatusOK
	if o.isRange {
		expectedStatus = http.StatusPartialContent
	}
	var sentAt time.Duration
	if o.isTraced {
		sentAt = o.client.getElapsed()
	}
	if _, err := connection.Write(o.appendReadRequest(memory.transfer[:0], a)); err != nil {
		return false, err
	}
	header, received, headerBytes, err := o.readFinalHeader(a, connection, memory.transfer)
	if err != nil {
		return false, err
	}
	isSuccess := header.status == http.StatusOK || header.status == http.StatusPartialContent
	if err := o.recordHeader(a, isSuccess); err != nil {
		return false, err
	}
	if !isSuccess {
		if body := received[headerBytes:]; int64(len(body)) == header.contentLength { // An overload has as many refusals as reads.
			return !header.isClosing, &statusError{header.status, string(body), string(header.location)}
		}
		response, _ := readSmallResponse(io.MultiReader(bytes.NewReader(received), connection)) // the status is the cause
		return response.isReusable, &statusError{header.status, string(response.body), string(header.location)}
	}
	if header.status != expectedStatus || header.contentLength != o.lengthBytes {
		return false, fmt.Errorf("%w: videoIndex=%#x status=%d expectedStatus=%d contentLength=%d expectedContentLength=%d",
			errWrongBytes, o.video.Index, header.status, expectedStatus, header.contentLength, o.lengthBytes)
	}
	if o.isTraced {
		o.tracedAttempt.CompareAndSwap(nil, parseServerTiming(received[:headerBytes], sentAt))
	}
	if o.bodyTimeout > 0 {
		_ = connection.SetDeadline(time.Now().Add(o.bodyTimeout)) // fails only on a closed connection, as the next read will
	}
	err = o.verifyBody(a.endpoint, connection, received[headerBytes:], memory)
	return err == nil && !header.isClosing, err
}

// verifyBody compares data, which arrived with the header, and then the rest of the body.
func (o *operation) verifyBody(e *endpoint, connection net.Conn, data []byte, memory *buffers) error {
	for offset := int64(0); ; {
		arrivalTime := o.client.recordResponse(e)
		endOffset := offset + int64(len(data))
		if endOffset > o.lengthBytes || !o.client.content.isEqual(data, o.video.Index, o.startOffset+offset, memory.scratch) {
			return fmt.Errorf("%w: videoIndex=%#x offset=%d length=%d", errWrongBytes, o.video.Index, o.startOffset+offset, len(data))
		}
		if offset = endOffset; offset >= min(o.lengthBytes, latencyBytes) {
			o.responseTime.CompareAndSwap(0, int64(arrivalTime))
		}
		if offset == o.lengthBytes {
			return nil
		}
		byteCount, err := io.ReadAtLeast(connection, memory.transfer, 1)
		if err != nil {
			return err
		}
		data = memory.transfer[:byteCount]
	}
}

// uploadVideo streams the video from its generator and returns the acknowledged ID.
func (o *operation) uploadVideo(e *endpoint, connection net.Conn, memory *buffers) (id videoid.ID, isReusable bool, err error) {
	method, path := o.client.protocol.GetUploadRequest(o.video)
	pending := fmt.Appendf(memory.transfer[:0], "%s %s HTTP/1.1\r\nHost: %s\r\n%sContent-Type: video/mp4\r\nContent-Length: %d\r\n\r\n",
		method, path, e.host, o.client.authorizationHeader, o.lengthBytes)
	var writeErr error
	for offset := int64(0); offset < o.lengthBytes && writeErr == nil; pending = memory.transfer[:0] {
		length := int(min(o.lengthBytes-offset, int64(cap(pending)-len(pending))))
		o.client.content.Fill(pending[len(pending):len(pending)+length], o.video.Index, offset)
		_, writeErr = connection.Write(pending[:len(pending)+length])
		offset += int64(length)
	}
	// A server that refuses an upload may answer and close before it has read the body.
	response, err := readSmallResponse(connection)
	if err != nil {
		return videoid.ID{}, false, err
	}
	arrivalTime := o.client.recordResponse(e)
	isReusable = response.isReusable && writeErr == nil
	if response.status == http.StatusOK || response.status == http.StatusCreated {
		if id, err = o.client.protocol.ParseUploadResponse(response.body); err == nil {
			o.responseTime.CompareAndSwap(0, int64(arrivalTime))
			return id, isReusable, nil
		}
	}
	return videoid.ID{}, isReusable, &statusError{status: response.status, body: string(response.body)}
}
