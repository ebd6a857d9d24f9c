package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

// CheckFraming refuses a request whose end a proxy could locate elsewhere than this server does
// (RFC 9112, sections 2.2, 5.2 and 6.1). It needs the received bytes, from the request line on, because
// http.ReadRequest unfolds lines and discards the fields that it does not use for framing.
//
// A line may end in a bare LF only if the request declares no body. Its connection is not reusable.
func CheckFraming(input []byte) (isReusable bool, err error) {
	var transferCodings []string
	var isHTTP10, hasContentLength, hasBareLF bool
	isRequestLine := true
	for line := range bytes.Lines(input) {
		line, hasCR := bytes.CutSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
		hasBareLF = hasBareLF || !hasCR
		if len(line) == 0 {
			break
		}
		switch name, value, _ := bytes.Cut(line, []byte(":")); {
		case isRequestLine:
			isRequestLine, isHTTP10 = false, bytes.HasSuffix(line, []byte(" HTTP/1.0"))
		case line[0] == ' ' || line[0] == '\t':
			return false, errors.New("a header line starts with white space: line folding is not supported")
		case isFieldName(name, "content-length"):
			hasContentLength = true
		case isFieldName(name, "transfer-encoding"):
			transferCodings = append(transferCodings, string(bytes.Trim(value, " \t")))
		}
	}
	hasTransferCoding, codingList := len(transferCodings) > 0, strings.Join(transferCodings, ", ")
	switch {
	case hasTransferCoding && isHTTP10:
		return false, errors.New("HTTP/1.0 has no Transfer-Encoding: send Content-Length, or use HTTP/1.1")
	case hasTransferCoding && hasContentLength:
		return false, errors.New("both Content-Length and Transfer-Encoding are present: send one of them")
	case hasTransferCoding && !strings.EqualFold(codingList, "chunked"):
		return false, fmt.Errorf("the only supported transfer encoding is chunked: Transfer-Encoding=%q", codingList)
	case hasBareLF && (hasTransferCoding || hasContentLength):
		return false, errors.New("a request with Content-Length or Transfer-Encoding must end each header line with CRLF")
	}
	return !hasBareLF, nil
}
