package partialfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

type memoryFile []byte

func (file *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	*file = append(*file, make([]byte, max(0, int(offset)+len(data)-len(*file)))...)
	return copy((*file)[offset:], data), nil
}

func readContent(file []byte) ([]byte, Position) {
	reader := NewReader(bytes.NewReader(file))
	content, _ := io.ReadAll(reader) // A bytes.Reader never fails.
	return content, reader.GetPosition()
}

func TestDamageOnlyShortensTheContent(t *testing.T) {
	source := make([]byte, 4*contentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	sizes := rapid.OneOf(rapid.IntRange(1, 3), rapid.IntRange(contentBytes-1, contentBytes+1), rapid.IntRange(1, contentBytes))
	rapid.Check(t, func(t *rapid.T) {
		var file memoryFile
		var end Position
		for _, sizeBytes := range rapid.SliceOfN(sizes, 1, 3).Draw(t, "sizes") {
			end, _ = Append(&file, end, source[end.Offset:][:sizeBytes])
		}
		if content, position := readContent(file); !bytes.Equal(content, source[:end.Offset]) || position != end || int64(len(file)) != GetFileBytes(end.Offset) {
			t.Fatalf("position=%v end=%v fileBytes=%d", position, end, len(file))
		}
		index := rapid.IntRange(0, len(file)-1).Draw(t, "index")
		if file[index] ^= 1; rapid.Bool().Draw(t, "isTruncated") {
			file = file[:index]
		}
		content, position := readContent(file)
		if !bytes.Equal(content, source[:index/(headerBytes+contentBytes)*contentBytes]) {
			t.Fatalf("contentBytes=%d, expected the blocks before index=%d", len(content), index)
		}
		// The blocks behind the damage must not follow other content.
		_, _ = Append(&file, position, make([]byte, contentBytes))
		if rewritten, _ := readContent(file); !bytes.Equal(rewritten, append(content, make([]byte, contentBytes)...)) {
			t.Fatalf("rewrittenBytes=%d contentBytes=%d", len(rewritten), len(content))
		}
	})
}

func FuzzReader(f *testing.F) {
	var seed memoryFile
	_, _ = Append(&seed, Position{}, []byte("content"))
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, file []byte) {
		content, _ := readContent(file)
		var encoded memoryFile
		if _, _ = Append(&encoded, Position{}, content); !bytes.HasPrefix(file, encoded) {
			t.Errorf("content=%q is not that of the file", content)
		}
	})
}
