package httpserver

import (
	"bufio"
	"bytes"
	"net/textproto"
	"testing"
)

// FuzzCheckFraming compares checkFraming with the fields that net/textproto finds in the same input.
func FuzzCheckFraming(f *testing.F) {
	for _, text := range commonRequests {
		f.Add([]byte(text))
	}
	f.Add([]byte("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Add([]byte("POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Add([]byte("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, framingErr := checkFraming(input)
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
