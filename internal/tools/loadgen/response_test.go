package loadgen

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
)

// The minimal parser must agree with net/http on every video response that both accept.
func FuzzParseResponseHeader(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello")
	f.Add("HTTP/1.1 206 Partial Content\r\nX-Content-Length: 9\r\ncontent-length:  12 \r\nConnection: Close\r\n\r\n")
	f.Add("HTTP/1.0 200 OK\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		received, headerBytes, err := readResponseHeader(iotest.OneByteReader(strings.NewReader(text)), make([]byte, 256), 0)
		if err != nil {
			return
		}
		actual, err := parseResponseHeader(received[:headerBytes])
		if err != nil || actual.status != http.StatusOK && actual.status != http.StatusPartialContent {
			return
		}
		expected, err := http.ReadResponse(bufio.NewReader(strings.NewReader(text)), nil)
		header := text[:headerBytes]
		isPlain := strings.Count(header, "\n") == strings.Count(header, "\r\n") && !strings.Contains(header, "\n ") && !strings.Contains(header, "\n\t")
		if err == nil && isPlain && expected.TransferEncoding == nil && (actual.status != expected.StatusCode || actual.contentLength != expected.ContentLength) {
			t.Fatalf("actual=%+v expectedStatus=%d expectedContentLength=%d", actual, expected.StatusCode, expected.ContentLength)
		}
	})
}
