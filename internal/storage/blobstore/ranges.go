package blobstore

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// ResolveRange returns the number of bytes that Store.ReadRange returns for a range, or ErrInvalid.
func ResolveRange(payloadBytes, offset, length int64) (int64, error) {
	if offset < 0 || offset > payloadBytes || length > payloadBytes-offset {
		return 0, fmt.Errorf("%w: offset=%d length=%d payloadBytes=%d", ErrInvalid, offset, length, payloadBytes)
	}
	if length < 0 {
		return payloadBytes - offset, nil
	}
	return length, nil
}

// CheckStagedPieces returns ErrInvalid unless the writes of a Staged, given as lengths by offset, cover
// exactly the video, and the payload with its trailer is within MaxPayloadBytes.
func CheckStagedPieces(pieceBytes map[int64]int64, id videoid.ID, trailerBytes int) error {
	end := int64(0)
	for _, offset := range slices.Sorted(maps.Keys(pieceBytes)) {
		if offset != end {
			return fmt.Errorf("%w: writes leave a gap or overlap: offset=%d expectedOffset=%d", ErrInvalid, offset, end)
		}
		end += pieceBytes[offset]
	}
	if end != id.GetSizeBytes() || end+int64(trailerBytes) > MaxPayloadBytes {
		return fmt.Errorf("%w: writtenBytes=%d expectedBytes=%d trailerBytes=%d", ErrInvalid, end, id.GetSizeBytes(), trailerBytes)
	}
	return nil
}

// CompareLogOrder orders videos by group, bucket and upload time. Neighbors in that order are usually on one volume, and
// adjacent once its log is ordered (diskstore/ordering.go).
func CompareLogOrder(left, right videoid.ID) int {
	return cmp.Or(cmp.Compare(left.GetGroup(), right.GetGroup()), cmp.Compare(left.GetBucket(), right.GetBucket()),
		left.GetCreatedAt().Compare(right.GetCreatedAt()), bytes.Compare(left[:], right[:]))
}
