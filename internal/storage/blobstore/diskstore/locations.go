package diskstore

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// location describes one live record.
type location struct {
	logformat.Position
	payloadBytes uint32
	profile      uint32
	blob         uint32 // number of the blob file that holds the payload; 0 if it follows the header
	kind         blobstore.Kind
	fragment     uint8
}

func (location location) getKey(id videoid.ID) blobstore.Key {
	return blobstore.Key{ID: id, Kind: location.kind, Fragment: location.fragment}
}

// getHeader returns the header that stores this record.
func (location location) getHeader(id videoid.ID) logformat.Header {
	if location.blob != 0 {
		return logformat.Header{Key: location.getKey(id), Action: logformat.ActionLink, Argument: location.blob, Length: location.payloadBytes}
	}
	return logformat.Header{Key: location.getKey(id), Action: logformat.ActionPut, Argument: location.profile, Length: location.payloadBytes}
}

// getSegmentBytes returns the space that the record takes in its segment.
func (location location) getSegmentBytes() int64 {
	return logformat.HeaderBytes + logformat.GetStoredBytes(int64(location.payloadBytes)) - location.getBlobBytes()
}

func (location location) getBlobBytes() int64 {
	if location.blob == 0 {
		return 0
	}
	return logformat.GetStoredBytes(int64(location.payloadBytes))
}

// locations is the index entry of one video on one volume. A published slice is never modified.
type locations []location

func (entry locations) findRecord(kind blobstore.Kind, fragment uint8) (location, bool) {
	for _, candidate := range entry {
		if candidate.kind == kind && candidate.fragment == fragment {
			return candidate, true
		}
	}
	return location{}, false
}

// findLiveBytes returns the space that the record at a position takes in its segment, or 0 if entry has none there.
func (entry locations) findLiveBytes(at logformat.Position) int64 {
	for _, candidate := range entry {
		if candidate.Position == at {
			return candidate.getSegmentBytes()
		}
	}
	return 0
}

func (entry locations) hasKind(kind blobstore.Kind) bool {
	return slices.ContainsFunc(entry, func(candidate location) bool { return candidate.kind == kind })
}

// applyRecord returns the entry after a log record. Commit and replay share it, so they cannot disagree.
func (entry locations) applyRecord(record *logformat.Header, at logformat.Position) locations {
	added := location{Position: at, kind: record.Kind, fragment: record.Fragment, payloadBytes: record.Length}
	switch {
	case record.Action == logformat.ActionDrop && record.Kind == blobstore.KindTombstone && entry.findLiveBytes(record.GetDropTarget()) > 0:
		return nil // In a replay, entry may still have the records that a tombstone in place has superseded.
	case record.Action == logformat.ActionDrop:
		// A drop removes the key's record at its target position or at any earlier one. Replay skips a target whose
		// bytes were reclaimed, and the older record that the target had replaced would otherwise stay in entry.
		return slices.DeleteFunc(slices.Clone(entry), func(old location) bool {
			return old.kind == record.Kind && old.fragment == record.Fragment && !record.GetDropTarget().IsBefore(old.Position)
		})
	case record.Action == logformat.ActionVoid, record.Kind != blobstore.KindTombstone && entry.hasKind(blobstore.KindTombstone):
		return entry
	case record.IsInPlace:
		added.payloadBytes = 0
	case record.Action == logformat.ActionLink:
		added.blob = record.Argument
	default:
		added.profile = record.Argument
	}
	updated := make(locations, 0, len(entry)+1)
	for _, old := range entry {
		if added.kind != blobstore.KindTombstone && (old.kind != added.kind || old.fragment != added.fragment) {
			updated = append(updated, old)
		}
	}
	return append(updated, added)
}

// addFlags merges the records into result.
func (entry locations) addFlags(result *blobstore.Entry) {
	for _, record := range entry {
		switch record.kind {
		case blobstore.KindReplica:
			result.HasReplica = true
		case blobstore.KindFragment:
			result.Fragments |= 1 << record.fragment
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

// appendEncoded writes, per record, one byte (kind<<6 | fragment index) and five unsigned varints:
// segment, offset, payload bytes, profile, blob number.
func (entry locations) appendEncoded(destination []byte) []byte {
	for _, record := range entry {
		destination = append(destination, byte(record.kind)<<6|record.fragment)
		for _, field := range [...]uint32{record.Segment, record.Offset, record.payloadBytes, record.profile, record.blob} {
			destination = binary.AppendUvarint(destination, uint64(field))
		}
	}
	return destination
}

// appendDecoded is the inverse of appendEncoded.
func (entry locations) appendDecoded(source []byte) (locations, error) {
	for len(source) > 0 {
		record := location{kind: blobstore.Kind(source[0] >> 6), fragment: source[0] % blobstore.MaxFragmentCount}
		source = source[1:]
		for _, field := range [...]*uint32{&record.Segment, &record.Offset, &record.payloadBytes, &record.profile, &record.blob} {
			value, byteCount := binary.Uvarint(source)
			if byteCount <= 0 || value > math.MaxUint32 {
				return nil, fmt.Errorf("decode entry: remainingBytes=%d: %w", len(source), errIndexCorrupt)
			}
			*field, source = uint32(value), source[byteCount:]
		}
		entry = append(entry, record)
	}
	return entry, nil
}
