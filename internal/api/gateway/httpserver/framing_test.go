package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/textproto"
	"reflect"
	"testing"
)

// FuzzCheckFraming compares CheckFraming with the fields that net/textproto finds in the same input.
func FuzzCheckFraming(f *testing.F) {
	for _, text := range commonRequests {
		f.Add([]byte(text))
	}
	f.Add([]byte("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Add([]byte("POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Add([]byte("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, framingErr := CheckFraming(input)
		request, err := parseGeneralRequest(bufio.NewReader(bytes.NewReader(input)))
		if framingErr != nil || err != nil {
			return
		}
		reader := textproto.NewReader(bufio.NewReader(bytes.NewReader(input)))
		_, _ = reader.ReadLine() // parseGeneralRequest has read the same line and fields.
		fields, _ := reader.ReadMIMEHeader()
		if fields["Transfer-Encoding"] != nil && (fields["Content-Length"] != nil || len(request.TransferEncoding) == 0) {
			t.Errorf("accepted the ambiguous input=%q", input)
		}
	})
}

// FuzzReadTrailer checks that net/textproto finds the same fields and the same end in an accepted trailer.
func FuzzReadTrailer(f *testing.F) {
	for _, text := range []string{"\r\nGET", "\n", "A: b\r\na:\tc \r\n\r\nGET", "A: b\r\n c\r\n\r\n", "A: b\n\r\n"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader, referenceReader, actual := bufio.NewReader(bytes.NewReader(input)), bufio.NewReader(bytes.NewReader(input)), http.Header{}
		if readTrailer(reader, actual) != nil {
			return
		}
		expected, err := textproto.NewReader(referenceReader).ReadMIMEHeader()
		rest, _ := io.ReadAll(reader)
		expectedRest, _ := io.ReadAll(referenceReader)
		consumed := input[:len(input)-len(rest)]
		if err != nil || !reflect.DeepEqual(actual, http.Header(expected)) || !bytes.Equal(rest, expectedRest) ||
			bytes.Count(consumed, []byte("\n")) != bytes.Count(consumed, []byte("\r\n")) {
			t.Errorf("input=%q actual=%v expected=%v err=%v", input, actual, expected, err)
		}
	})
}
