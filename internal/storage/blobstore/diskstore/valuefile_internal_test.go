package diskstore

import (
	"bytes"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func FuzzValueFile(f *testing.F) {
	f.Add(valueFile{name: blobstore.HeatValueName, generation: 7, value: []byte("value")}.encodeContent())
	f.Add(valueFile{name: blobstore.ScrubValueName, generation: 7}.encodeContent())
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := decodeValueFile(blobstore.HeatValueName, content); err == nil && !bytes.Equal(file.encodeContent(), content) {
			t.Fatalf("content=%x decodes as file=%+v, which has another encoding", content, file)
		}
	})
}
