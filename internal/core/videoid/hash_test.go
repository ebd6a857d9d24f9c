package videoid

import (
	"testing"

	"pgregory.net/rapid"
)

func TestPeekHashMatchesGetHash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := ID(rapid.SliceOfN(rapid.Byte(), EncodedBytes, EncodedBytes).Draw(t, "id"))
		text := []byte(id.String() + ".mp4 HTTP/1.1")
		length := rapid.IntRange(0, len(text)).Draw(t, "length")
		hash, isValid := PeekHash(text[:length])
		if isValid != (length >= TextLength) || isValid && hash != id.GetHash() {
			t.Fatalf("hash=%x expectedHash=%x isValid=%t", hash, id.GetHash(), isValid)
		}
	})
}
