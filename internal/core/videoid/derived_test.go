package videoid

import (
	"encoding/hex"
	"testing"
	"time"
)

func TestDerivedIDsAreDistinctAndStable(t *testing.T) {
	signer := NewSigner(make([]byte, 32))
	id := signer.Issue(Fields{Group: 7, SizeBytes: 135, CreatedAt: time.UnixMilli(1), MediaType: MediaTypeS3Journal})
	derivedIDs := signer.DeriveIDs(id)
	keys := map[[KeyBytes]byte]bool{id.GetKey(): true}
	for _, derivedID := range derivedIDs {
		keys[derivedID.GetKey()] = true
		if _, err := signer.Authenticate([]byte(derivedID.String())); err != nil || derivedID.GetGroup() != 7 ||
			derivedID.GetMediaType() != MediaTypeS3Journal || derivedID.GetSizeBytes() != 135 {
			t.Fatalf("derivedID=%s err=%v", derivedID, err)
		}
	}
	if len(keys) != DerivedIDCount+1 {
		t.Fatalf("keyCount=%d", len(keys))
	}
	// Nodes of different releases must derive the same IDs.
	const expectedMAC = "c04e6d74f7d952ebb825d4b7"
	if mac := hex.EncodeToString(derivedIDs[DerivedIDCount-1][macOffset:]); mac != expectedMAC {
		t.Fatalf("mac=%s expectedMAC=%s", mac, expectedMAC)
	}
}
