package httpserver

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"time"
)

// reserveDivisor sets the share of MaxConnections by which hot reads may exceed it.
const reserveDivisor = 4

// serveAboveLimit answers the only request of a connection that exceeds MaxConnections. Cold reads
// can hold the others for minutes, so a hot read is served from a reserve.
func (connection *connection) serveAboveLimit() {
	server := connection.server
	_ = connection.stream.SetReadDeadline(time.Now().Add(refusalDelay))
	request := connection.peekRequest()
	if request != nil && request.Body == http.NoBody && server.options.IsHotRead != nil &&
		server.options.IsHotRead(request) && connection.state.CompareAndSwap(stateIdle, stateActive) && server.tryUseReserve(connection) {
		connection.writer.isClosing = true
		connection.serveGeneralRequest()
		return
	}
	buffered, _ := connection.reader.Peek(connection.reader.Buffered()) // Buffered bytes need no I/O.
	detail := fmt.Sprintf("too many connections: http.max_connections=%d", server.options.MaxConnections)
	connection.refuseRequest(request, refusal{http.StatusServiceUnavailable, detail, IsHeadRequest(buffered)})
}

// peekRequest consumes no input. It returns nil unless a valid header fits the input buffer and arrives before the read deadline.
func (connection *connection) peekRequest() *http.Request {
	var header []byte
	for !bytes.Contains(header, []byte("\r\n\r\n")) {
		var err error
		if header, err = connection.reader.Peek(max(len(header)+1, connection.reader.Buffered())); err != nil {
			return nil
		}
	}
	request, _ := parseGeneralRequest(bufio.NewReader(bytes.NewReader(header)))
	return request
}

// tryUseReserve makes a refused connection count toward MaxConnections.
func (server *Server) tryUseReserve(refused *connection) bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	excessCount := len(server.connections) - server.refusedCount - server.options.MaxConnections
	if excessCount*reserveDivisor >= server.options.MaxConnections {
		return false
	}
	refused.isRefused = false
	server.refusedCount--
	return true
}
