package indexdb

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// Location describes one live record.
type Location struct {
	logformat.Position
	PayloadBytes uint32
	Profile      uint32
	Blob         uint32 // number of the blob file that holds the payload; 0 if it follows the header
	Kind         blobstore.Kind
	Fragment     uint8
}

// GetKey returns the key of the record, which belongs to the video id.
func (location Location) GetKey(id videoid.ID) blobstore.Key {
	return blobstore.Key{ID: id, Kind: location.Kind, Fragment: location.Fragment}
}

// GetHeader returns the header that stores this record.
func (location Location) GetHeader(id videoid.ID) logformat.Header {
	if location.Blob != 0 {
		return logformat.Header{Key: location.GetKey(id), Action: logformat.ActionLink, Argument: location.Blob, Length: location.PayloadBytes}
	}
	return logformat.Header{Key: location.GetKey(id), Action: logformat.ActionPut, Argument: location.Profile, Length: location.PayloadBytes}
}

// GetSegmentBytes returns the space that the record takes in its segment.
func (location Location) GetSegmentBytes() int64 {
	return logformat.HeaderBytes + logformat.GetStoredBytes(int64(location.PayloadBytes)) - location.GetBlobBytes()
}

// GetBlobBytes returns the size of the record's blob file, or 0.
func (location Location) GetBlobBytes() int64 {
	if location.Blob == 0 {
		return 0
	}
	return logformat.GetStoredBytes(int64(location.PayloadBytes))
}

// Locations is the index entry of one video on one volume. A published slice is never modified.
type Locations []Location

// FindRecord reports false if entry has no such record.
func (entry Locations) FindRecord(kind blobstore.Kind, fragment uint8) (Location, bool) {
	for _, candidate := range entry {
		if candidate.Kind == kind && candidate.Fragment == fragment {
			return candidate, true
		}
	}
	return Location{}, false
}

// FindLiveBytes returns the space that the record at a position takes in its segment, or 0 if entry has none there.
func (entry Locations) FindLiveBytes(at logformat.Position) int64 {
	for _, candidate := range entry {
		if candidate.Position == at {
			return candidate.GetSegmentBytes()
		}
	}
	return 0
}

// HasKind reports whether entry has a record of kind.
func (entry Locations) HasKind(kind blobstore.Kind) bool {
	return slices.ContainsFunc(entry, func(candidate Location) bool { return candidate.Kind == kind })
}

// ApplyRecord returns the entry after a log record. Commit and replay share it, so they cannot disagree.
func (entry Locations) ApplyRecord(record *logformat.Header, at logformat.Position) Locations {
	added := Location{Position: at, Kind: record.Kind, Fragment: record.Fragment, PayloadBytes: record.Length}
	switch {
	case record.Action == logformat.ActionDrop && record.Kind == blobstore.KindTombstone && entry.FindLiveBytes(record.GetDropTarget()) > 0:
		return nil // In a replay, entry may still have the records that a tombstone in place has superseded.
	case record.Action == logformat.ActionDrop:
		// A drop removes the key's record at its target position or at any earlier one. Replay skips a target whose
		// bytes were reclaimed, and the older record that the target had replaced would otherwise stay in entry.
		return slices.DeleteFunc(slices.Clone(entry), func(old Location) bool {
			return old.Kind == record.Kind && old.Fragment == record.Fragment && !record.GetDropTarget().IsBefore(old.Position)
		})
	case record.Action == logformat.ActionVoid, record.Kind != blobstore.KindTombstone && entry.HasKind(blobstore.KindTombstone):
		return entry
	case record.IsInPlace:
		added.PayloadBytes = 0
	case record.Action == logformat.ActionLink:
		added.Blob = record.Argument
	default:
		added.Profile = record.Argument
	}
	updated := make(Locations, 0, len(entry)+1)
	for _, old := range entry {
		if added.Kind != blobstore.KindTombstone && (old.Kind != added.Kind || old.Fragment != added.Fragment) {
			updated = append(updated, old)
		}
	}
	return append(updated, added)
}

// AddFlags merges the records into result.
func (entry Locations) AddFlags(result *blobstore.Entry) {
	for _, record := range entry {
		switch record.Kind {
		case blobstore.KindReplica:
			result.HasReplica = true
		case blobstore.KindFragment:
			result.Fragments |= 1 << record.Fragment
		case blobstore.KindCommitMarker:
			result.IsCommitted = true
		case blobstore.KindTombstone:
			result.IsDeleted = true
		}
	}
	if result.IsDeleted {
		*result = blobstore.Entry{ID: result.ID, IsDeleted: true}
	}
}

// AppendEncoded writes, per record, one byte (kind<<6 | fragment index) and five unsigned varints:
// segment, offset, payload bytes, profile, blob number.
func (entry Locations) AppendEncoded(destination []byte) []byte {
	for _, record := range entry {
		destination = append(destination, byte(record.Kind)<<6|record.Fragment)
		for _, field := range [...]uint32{record.Segment, record.Offset, record.PayloadBytes, record.Profile, record.Blob} {
			destination = binary.AppendUvarint(destination, uint64(field))
		}
	}
	return destination
}

// AppendDecoded is the inverse of AppendEncoded.
func (entry Locations) AppendDecoded(source []byte) (Locations, error) {
	for len(source) > 0 {
		record := Location{Kind: blobstore.Kind(source[0] >> 6), Fragment: source[0] % blobstore.MaxFragmentCount}
		source = source[1:]
		for _, field := range [...]*uint32{&record.Segment, &record.Offset, &record.PayloadBytes, &record.Profile, &record.Blob} {
			value, byteCount := binary.Uvarint(source)
			if byteCount <= 0 || value > math.MaxUint32 {
				return nil, fmt.Errorf("decode entry: remainingBytes=%d: %w", len(source), ErrIndexCorrupt)
			}
			*field, source = uint32(value), source[byteCount:]
		}
		entry = append(entry, record)
	}
	return entry, nil
}

// MatchesHeader reports whether actual is the header of this record.
func (location Location) MatchesHeader(id *videoid.ID, actual *logformat.Header) bool {
	expected := location.GetHeader(*id)
	expected.IsBatchStart = actual.IsBatchStart
	if actual.IsInPlace {
		expected.IsInPlace, expected.Length = true, actual.Length
	}
	return *actual == expected
}
