package pin

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A list of records is little-endian, on disk and in messages:
//
//	format        uint8, 2
//	versionFloor  int64
//	Record        69 bytes each
//	checksum      uint32, CRC-32C of everything before it
//
// Format 1 is that of a handoff, and of the disks of release 0.4.0.
// It has no versionFloor, and a regionalRecord of 33 bytes in place of each Record.
const (
	regionalFormat = 1
	currentFormat  = 2
)

// ErrInvalidRecords is wrapped by every error of DecodeList.
var ErrInvalidRecords = errors.New("invalid pin records")

// List is a part of a Table.
type List struct {
	VersionFloor int64
	Records      []Record
}

// regionalRecord is the entry of the region whose node stores or sends it.
type regionalRecord struct {
	Key               Key
	Entry             Entry // Its version is 0 for a pin of release 0.3.0 or older.
	PinEndUnixSeconds uint32
}

// EncodeList returns the encoding of list.
func EncodeList(list List) []byte {
	data := appendFixedSize([]byte{currentFormat}, list.VersionFloor)
	return appendChecksum(appendFixedSize(data, list.Records))
}

// EncodeRegionalList sorts records, and returns their entries of one region in format 1.
// It returns nil if there is none.
func EncodeRegionalList(records []Record, region int) []byte {
	slices.SortFunc(records, func(left, right Record) int { return cmp.Compare(left.Key.Hash, right.Key.Hash) })
	var regionalRecords []regionalRecord
	for _, record := range records {
		if entry := record.Regions[region]; entry != (Entry{}) {
			regionalRecords = append(regionalRecords, regionalRecord{record.Key, entry, record.PinEndUnixSeconds})
		}
	}
	if len(regionalRecords) == 0 {
		return nil
	}
	return appendChecksum(appendFixedSize([]byte{regionalFormat}, regionalRecords))
}

// DecodeList reverses EncodeList, and EncodeRegionalList for region. Empty data has no records.
func DecodeList(data []byte, region int) (List, error) {
	if len(data) == 0 {
		return List{}, nil
	}
	list, err := decodeList(data, region)
	if err != nil {
		return List{}, fmt.Errorf("%w: format=%d length=%d: %w", ErrInvalidRecords, data[0], len(data), err)
	}
	return list, nil
}

func decodeList(data []byte, region int) (list List, err error) {
	if len(data) <= crc32.Size {
		return List{}, errors.New("the checksum is missing")
	}
	body, trailer := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	if expected, actual := binary.LittleEndian.Uint32(trailer), computeChecksum(body); expected != actual {
		return List{}, fmt.Errorf("expectedChecksum=%08x actualChecksum=%08x", expected, actual)
	}
	switch body[0] {
	case regionalFormat:
		list.Records, err = decodeRegionalRecords(body[1:], region)
	case currentFormat:
		var floorBytes int
		floorBytes, err = binary.Decode(body[1:], binary.LittleEndian, &list.VersionFloor)
		if err == nil {
			list.Records, err = decodeArray[Record](body[1+floorBytes:])
		}
	default:
		err = fmt.Errorf("newestFormat=%d", currentFormat)
	}
	if slices.ContainsFunc(list.Records, func(record Record) bool { return record.Key.Bucket >= videoid.BucketCount }) {
		err = fmt.Errorf("a bucket is not below bucketCount=%d", videoid.BucketCount)
	}
	return list, err
}

func decodeRegionalRecords(data []byte, region int) ([]Record, error) {
	regionalRecords, err := decodeArray[regionalRecord](data)
	records := make([]Record, len(regionalRecords))
	for index, stored := range regionalRecords {
		end := stored.PinEndUnixSeconds
		records[index] = Record{Key: stored.Key, PinEndUnixSeconds: end, ExpiryUnixSeconds: end}
		records[index].Regions[region] = Entry{max(stored.Entry.Version, LowestVersion), stored.Entry.UntilUnixMillis}
	}
	return records, err
}

func decodeArray[Element any](data []byte) ([]Element, error) {
	elementBytes := binary.Size(*new(Element))
	if len(data)%elementBytes != 0 {
		return nil, fmt.Errorf("arrayBytes=%d is no multiple of recordBytes=%d", len(data), elementBytes)
	}
	elements := make([]Element, len(data)/elementBytes)
	_, err := binary.Decode(data, binary.LittleEndian, elements)
	return elements, err
}

func appendFixedSize[Value int64 | Record | []Record | []regionalRecord](data []byte, value Value) []byte {
	data, _ = binary.Append(data, binary.LittleEndian, value) // It fails only for a type without a fixed size.
	return data
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}
