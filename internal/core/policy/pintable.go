package policy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

// A list of pin records is little-endian:
//
//	version    uint8
//	PinRecord  33 bytes each
//	checksum   uint32, CRC-32C of everything before it
const pinRecordsVersion = 1

// ErrInvalidPinRecords is wrapped by every error of DecodePinRecords.
var ErrInvalidPinRecords = errors.New("invalid pin records")

// PinRecord is an operator's latest promotion or demotion of one video in one region.
type PinRecord struct {
	Key    uint64 // Video.Key
	Group  uint32
	Bucket uint8 // With Group and Key, it finds the video's ID in a store.
	// Version is the Unix time in nanoseconds at which the coordinator took the request, or more if its clock is behind an earlier version.
	Version         int64
	UntilUnixMillis int64 // The end of the pin, or 0 for a demotion.
	// ExpiryUnixSeconds is when neither this record nor any that it supersedes has an effect.
	ExpiryUnixSeconds uint32
}

// IsDemotion reports whether the record ends the pin and resets the heat.
func (record PinRecord) IsDemotion() bool { return record.UntilUnixMillis == 0 }

// IsActive reports whether the record pins its video at now.
func (record PinRecord) IsActive(now time.Time) bool { return now.UnixMilli() < record.UntilUnixMillis }

func (record PinRecord) isExpired(now time.Time) bool {
	return now.Unix() > int64(record.ExpiryUnixSeconds)
}

// PinTable holds at most MaxPinCount records, by key. Tables that have merged the same records, in any order, are equal.
type PinTable map[uint64]PinRecord

// MergeRecord keeps the newer of record and the stored one, with the later expiry, and reports whether the table changed.
// It ignores a record that has expired, and a new key in a full table.
func (table PinTable) MergeRecord(record PinRecord, now time.Time) (isChanged bool) {
	stored, isKnown := table[record.Key]
	if record.isExpired(now) || !isKnown && len(table) >= MaxPinCount {
		return false
	}
	merged := record
	if isKnown && cmp.Or(cmp.Compare(stored.Version, record.Version), cmp.Compare(record.UntilUnixMillis, stored.UntilUnixMillis)) > 0 {
		merged = stored
	}
	merged.ExpiryUnixSeconds = max(stored.ExpiryUnixSeconds, record.ExpiryUnixSeconds)
	table[record.Key] = merged
	return merged != stored
}

// RemoveExpired removes the records that have expired. If fewer than freeCount new ones would fit, it also removes
// records that pin nothing.
func (table PinTable) RemoveExpired(freeCount int, now time.Time) {
	maps.DeleteFunc(table, func(_ uint64, record PinRecord) bool {
		return record.isExpired(now) || len(table)+freeCount > MaxPinCount && !record.IsActive(now)
	})
}

// EncodePinRecords sorts records by key, and returns their encoding.
func EncodePinRecords(records []PinRecord) []byte {
	slices.SortFunc(records, func(left, right PinRecord) int { return cmp.Compare(left.Key, right.Key) })
	data := appendFixedSize([]byte{pinRecordsVersion}, records)
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// DecodePinRecords reverses EncodePinRecords. Empty data has no records.
func DecodePinRecords(data []byte) ([]PinRecord, error) {
	if len(data) == 0 {
		return nil, nil
	}
	recordBytes, bodyBytes := binary.Size(PinRecord{}), len(data)-crc32.Size
	if data[0] != pinRecordsVersion || bodyBytes < 1 || (bodyBytes-1)%recordBytes != 0 {
		return nil, fmt.Errorf("%w: version=%d expectedVersion=%d length=%d", ErrInvalidPinRecords, data[0], pinRecordsVersion, len(data))
	}
	if expected, actual := binary.LittleEndian.Uint32(data[bodyBytes:]), computeChecksum(data[:bodyBytes]); expected != actual {
		return nil, fmt.Errorf("%w: expectedChecksum=%08x actualChecksum=%08x", ErrInvalidPinRecords, expected, actual)
	}
	records := make([]PinRecord, (bodyBytes-1)/recordBytes)
	if _, err := binary.Decode(data[1:bodyBytes], binary.LittleEndian, records); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidPinRecords, err)
	}
	return records, nil
}
