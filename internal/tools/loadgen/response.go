package loadgen

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

const maxSmallBodyBytes = 16 << 10

// errWrongBytes reports a successful response whose length or bytes differ from the video's.
var errWrongBytes = errors.New("wrong bytes")

// statusError is a complete response with an unexpected status.
type statusError struct {
	status   int
	body     string
	location string
}

func (err *statusError) Error() string {
	return fmt.Sprintf("status=%d body=%.300q", err.status, err.body)
}

// responseHeader holds the only fields that verification needs.
type responseHeader struct {
	status        int
	contentLength int64 // -1 if absent
	isClosing     bool
	location      []byte
}

// parseResponseHeader parses an HTTP/1.x header, without its final empty line. It does not allocate:
// net/http's parser would cost as much CPU as the rest of a small read.
func parseResponseHeader(data []byte) (responseHeader, error) {
	const statusStart, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	line, remainder, _ := bytes.Cut(data, []byte("\r\n"))
	if len(line) < statusEnd || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return responseHeader{}, fmt.Errorf("parse response: malformed statusLine=%.40q", line)
	}
	status, err := strconv.Atoi(string(line[statusStart:statusEnd]))
	if err != nil {
		return responseHeader{}, fmt.Errorf("parse response status: %w", err)
	}
	header := responseHeader{status: status, contentLength: -1, isClosing: line[len("HTTP/1.")] == '0'}
	for line := range bytes.Lines(remainder) {
		if value, ok := cutFieldName(line, "content-length:"); ok {
			contentLength, err := strconv.ParseUint(string(value), 10, 63)
			if err != nil {
				return responseHeader{}, fmt.Errorf("parse response Content-Length: %w", err)
			}
			header.contentLength = int64(contentLength)
		} else if value, ok := cutFieldName(line, "connection:"); ok {
			header.isClosing = bytes.EqualFold(value, []byte("close"))
		} else if value, ok := cutFieldName(line, "location:"); ok {
			header.location = value
		}
	}
	return header, nil
}

func cutFieldName(line []byte, name string) (value []byte, ok bool) {
	if len(line) < len(name) || line[len(name)-1] != ':' || !bytes.EqualFold(line[:len(name)], []byte(name)) {
		return nil, false
	}
	return bytes.TrimSpace(line[len(name):]), true
}

// readResponseHeader reads until buffer, which starts with filledBytes of input, holds a whole header. It returns
// all the input, and the length of the header in it.
func readResponseHeader(source io.Reader, buffer []byte, filledBytes int) (received []byte, headerBytes int, err error) {
	for received = buffer[:filledBytes]; ; {
		if index := bytes.Index(received, []byte("\r\n\r\n")); index >= 0 {
			return received, index + len("\r\n\r\n"), nil
		}
		if err != nil {
			return nil, 0, err
		}
		if len(received) == len(buffer) {
			return nil, 0, fmt.Errorf("response header exceeds maxBytes=%d", len(buffer))
		}
		var byteCount int
		byteCount, err = source.Read(buffer[len(received):])
		received = buffer[:len(received)+byteCount]
	}
}

// smallResponse is a response that carries no video bytes.
type smallResponse struct {
	status     int
	body       []byte
	isReusable bool
}

// readSmallResponse leaves everything off the hot path, chunked bodies included, to net/http.
func readSmallResponse(source io.Reader) (smallResponse, error) {
	response, err := http.ReadResponse(bufio.NewReader(source), nil) //nolint:bodyclose // Close would drain an unbounded body; the caller closes the connection
	if err != nil {
		return smallResponse{}, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxSmallBodyBytes))
	return smallResponse{response.StatusCode, body, err == nil && !response.Close && len(body) < maxSmallBodyBytes}, err
}
