package indexdb

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

func FuzzDecodeLocations(f *testing.F) {
	f.Add(Locations{{Position: logformat.Position{Segment: 1, Offset: 300}, Kind: blobstore.KindFragment, Fragment: 63, PayloadBytes: 550}}.AppendEncoded(nil))
	f.Add([]byte{0, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := Locations(nil).AppendDecoded(encoded)
		if err != nil {
			return
		}
		if again, err := Locations(nil).AppendDecoded(entry.AppendEncoded(nil)); err != nil || !slices.Equal(again, entry) {
			t.Errorf("actual=%v expected=%v err=%v", again, entry, err)
		}
	})
}
