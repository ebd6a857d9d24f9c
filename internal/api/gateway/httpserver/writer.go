package httpserver

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

// maxRetainedBytes bounds the output buffer that a connection keeps between responses.
const maxRetainedBytes = 32 << 10

// ErrStalled reports that the client did not accept a chunk within Timeouts.Stall. The connection is
// intact: the caller frees its memory, calls WaitWritable and continues.
var ErrStalled = errors.New("client is stalled")

// sender is the output of a connection.
type sender interface {
	// send writes text and then chunk.Data[start:end], and returns the bytes written of each.
	// They fall short only with an error, which may be ErrStalled.
	send(text []byte, chunk cache.Chunk, start, end int) (textBytes, chunkBytes int, err error)
	// waitWritable blocks, for at most Timeouts.Transfer, until send can make progress.
	waitWritable() error
}

// blockingSender is the sender of a connection that is not a TCP connection. It never reports a stall.
type blockingSender struct {
	stream  net.Conn
	timeout time.Duration
}

func (sender blockingSender) send(text []byte, chunk cache.Chunk, start, end int) (textBytes, chunkBytes int, err error) {
	_ = sender.stream.SetWriteDeadline(time.Now().Add(sender.timeout))
	byteCount, err := sender.stream.Write(slices.Concat(text, chunk.Data[start:end]))
	return min(byteCount, len(text)), max(0, byteCount-len(text)), err
}

func (blockingSender) waitWritable() error { return nil }

// ResponseWriter writes one response: WriteStatus, its fields, EndHeader, then its body.
// Text is buffered and shares a system call with the next chunk.
type ResponseWriter struct {
	server       *Server
	connection   *connection
	sender       sender
	text         []byte
	date         time.Time
	isHTTP10     bool
	hasSentChunk bool  // in this response
	isStalled    bool  // a WriteChunk on a loop has left bytes unsent
	isClosing    bool  // this response is the last one
	err          error // the failure of the connection
}

// commonFields are the encoded fields that all responses of one second share.
type commonFields struct {
	unixSeconds int64
	text        []byte
}

func (server *Server) getCommonFields(date time.Time) []byte {
	fields := server.commonFields.Load()
	if fields != nil && date.Unix() < fields.unixSeconds {
		date = time.Now() // A slow request has outlasted its second, or the clock was set back.
	}
	if fields == nil || fields.unixSeconds != date.Unix() {
		text := append(encodeFields(server.options.CommonHeader), "Date: "...)
		fields = &commonFields{date.Unix(), append(date.UTC().AppendFormat(text, http.TimeFormat), "\r\n"...)}
		server.commonFields.Store(fields)
	}
	return fields.text
}

func encodeFields(header http.Header) []byte {
	var encoded bytes.Buffer
	_ = header.Write(&encoded) // A bytes.Buffer never fails.
	return encoded.Bytes()
}

// WriteStatus starts the response.
func (writer *ResponseWriter) WriteStatus(status int) {
	text := strconv.AppendInt(append(writer.text, statusLinePrefix...), int64(status), 10)
	text = append(append(append(text, ' '), http.StatusText(status)...), "\r\n"...)
	writer.text = append(text, writer.server.getCommonFields(writer.date)...)
}

// WriteField adds a header field. It does not validate value, which must not come from the client.
func (writer *ResponseWriter) WriteField(name, value string) {
	writer.text = appendField(writer.text, name, value)
}

// WriteFieldBytes is WriteField for a byte slice.
func (writer *ResponseWriter) WriteFieldBytes(name string, value []byte) {
	writer.text = appendField(writer.text, name, value)
}

func appendField[Value string | []byte](text []byte, name string, value Value) []byte {
	return append(append(append(append(text, name...), ": "...), value...), "\r\n"...)
}

// EndHeader ends the header.
func (writer *ResponseWriter) EndHeader() {
	if writer.isClosing || writer.server.isShuttingDown.Load() {
		writer.isClosing = true
		writer.WriteField("Connection", "close")
	} else if writer.isHTTP10 {
		writer.WriteField("Connection", "keep-alive")
	}
	writer.text = append(writer.text, "\r\n"...)
}

// WriteText adds a short part of the body.
func (writer *ResponseWriter) WriteText(text []byte) { writer.text = append(writer.text, text...) }

// WriteChunk sends chunk.Data[start:end] and returns the number of those bytes that it sent.
// It keeps no reference to chunk. On a loop it copies what the client does not accept at once, instead of ErrStalled.
func (writer *ResponseWriter) WriteChunk(chunk cache.Chunk, start, end int) (int, error) {
	// A fast client never blocks a TLS sender, whereas sendfile fills the socket within a millisecond.
	if _, isTLS := writer.sender.(*tlsSender); isTLS && writer.hasSentChunk && writer.connection.socket.connection != nil {
		writer.server.loops.YieldToStarvedLoops()
	}
	writer.connection.socket.setCork(writer.hasSentChunk)                   // The first chunk starts the player, so none of it waits.
	writer.hasSentChunk = end > start && !writer.connection.socket.isOnLoop // A loop sends no further chunk.
	state := &writer.connection.handler
	state.mutex.Lock()
	defer state.mutex.Unlock()
	unsent := writer.text[state.earlyBytes:]
	state.hasWritten, state.scanCount, state.earlyBytes = true, 0, 0
	textBytes, chunkBytes, err := writer.sender.send(unsent, chunk, start, end)
	writer.text = writer.text[:copy(writer.text, unsent[textBytes:])]
	if err != nil && !errors.Is(err, ErrStalled) {
		writer.err = err
	}
	if writer.connection.socket.isOnLoop && errors.Is(err, ErrStalled) {
		writer.isStalled = true
		writer.WriteText(chunk.Data[start+chunkBytes : end])
		return end - start, nil
	}
	return chunkBytes, err
}

// WaitWritable blocks until a stalled client accepts bytes again, or its connection ends or is evicted.
func (writer *ResponseWriter) WaitWritable() error {
	writer.connection.handler.mutex.Lock()
	defer writer.connection.handler.mutex.Unlock()
	writer.err = writer.connection.waitForClient(writer.sender.waitWritable)
	return writer.err
}

// flush sends the buffered text. A failure closes the connection.
func (writer *ResponseWriter) flush() {
	writer.hasSentChunk = false
	writer.connection.socket.setCork(false)
	for len(writer.text) > 0 && writer.err == nil {
		if _, err := writer.WriteChunk(cache.Chunk{}, 0, 0); errors.Is(err, ErrStalled) {
			_ = writer.WaitWritable() // sets writer.err
		}
	}
	if writer.err != nil {
		writer.isClosing = true
	}
	if cap(writer.text) > maxRetainedBytes {
		writer.text = nil
	}
}
