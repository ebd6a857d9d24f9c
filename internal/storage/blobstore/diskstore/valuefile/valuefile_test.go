package valuefile

import (
	"bytes"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func FuzzValueFile(f *testing.F) {
	f.Add(File{Name: blobstore.HeatValueName, Generation: 7, Value: []byte("value")}.EncodeContent())
	f.Add(File{Name: blobstore.ScrubValueName, Generation: 7}.EncodeContent())
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := decodeValueFile(blobstore.HeatValueName, content); err == nil && !bytes.Equal(file.EncodeContent(), content) {
			t.Fatalf("content=%x decodes as file=%+v, which has another encoding", content, file)
		}
	})
}
