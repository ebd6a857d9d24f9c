package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const maxTrailerBytes = inputBufferBytes

// chunkedBody replaces the chunked body of net/http, whose trailer may have a bare LF or a folded line. A proxy could
// locate the end of such a request elsewhere. It must not be read again after an error.
type chunkedBody struct {
	input   *bufio.Reader
	chunks  io.Reader
	trailer http.Header
}

func newChunkedBody(input *bufio.Reader, trailer http.Header) chunkedBody {
	return chunkedBody{input: input, chunks: httputil.NewChunkedReader(input), trailer: trailer}
}

func (body chunkedBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.chunks.Read(buffer)
	if err == io.EOF {
		if trailerErr := readTrailer(body.input, body.trailer); trailerErr != nil {
			return byteCount, trailerErr
		}
	}
	return byteCount, err
}

// readTrailer adds the fields up to the empty line to trailer.
func readTrailer(input *bufio.Reader, trailer http.Header) error {
	for sizeBytes := 0; ; {
		line, err := input.ReadSlice('\n')
		field, hasCRLF := strings.CutSuffix(string(line), "\r\n")
		name, value, hasColon := strings.Cut(field, ":")
		switch sizeBytes += len(line); {
		case sizeBytes > maxTrailerBytes || errors.Is(err, bufio.ErrBufferFull):
			return fmt.Errorf("the trailer is too large: maxBytes=%d", maxTrailerBytes)
		case errors.Is(err, io.EOF):
			return fmt.Errorf("read the trailer: %w", io.ErrUnexpectedEOF)
		case err != nil:
			return fmt.Errorf("read the trailer: %w", err)
		case !hasCRLF:
			return errors.New("a chunked request must end each trailer line with CRLF")
		case field == "":
			return nil
		case !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value):
			return fmt.Errorf("invalid trailer field: line=%.80q", field)
		}
		trailer.Add(name, strings.Trim(value, " \t"))
	}
}
