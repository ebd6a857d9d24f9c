package diskstore

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

func FuzzDecodeLocations(f *testing.F) {
	f.Add(locations{{Position: logformat.Position{Segment: 1, Offset: 300}, kind: blobstore.KindFragment, fragment: 63, payloadBytes: 550}}.appendEncoded(nil))
	f.Add([]byte{0, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := locations(nil).appendDecoded(encoded)
		if err != nil {
			return
		}
		if again, err := locations(nil).appendDecoded(entry.appendEncoded(nil)); err != nil || !slices.Equal(again, entry) {
			t.Errorf("actual=%v expected=%v err=%v", again, entry, err)
		}
	})
}
