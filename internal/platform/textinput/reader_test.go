package textinput

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func FuzzReaderEndsLinesWithLF(f *testing.F) {
	f.Add("a\r\nb\rc\n\n\r\r\nd\r")
	f.Fuzz(func(t *testing.T, text string) {
		text = "-" + text // It has no byte order mark.
		expected := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
		for _, reader := range []io.Reader{NewReader(strings.NewReader(text)), iotest.OneByteReader(NewReader(strings.NewReader(text)))} {
			if actual, err := io.ReadAll(reader); err != nil || string(actual) != expected {
				t.Errorf("actual=%q expected=%q err=%v", actual, expected, err)
			}
		}
	})
}
