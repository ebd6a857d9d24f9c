package textinput

import (
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns the text of input in UTF-8, with each line ended by LF. It honors a byte order mark, and accepts CR and CRLF.
func NewReader(input io.Reader) io.Reader {
	return &lineEndReader{input: transform.NewReader(input, unicode.BOMOverride(transform.Nop))}
}

type lineEndReader struct {
	input     io.Reader
	isAfterCR bool
}

func (reader *lineEndReader) Read(buffer []byte) (int, error) {
	readCount, err := reader.input.Read(buffer)
	converted := buffer[:0]
	for _, character := range buffer[:readCount] {
		switch {
		case character == '\r':
			converted = append(converted, '\n')
		case character != '\n' || !reader.isAfterCR:
			converted = append(converted, character)
		}
		reader.isAfterCR = character == '\r'
	}
	return len(converted), err
}
