package visibility

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// RecordBytes is the length of an encoded record, which is little-endian, on disk and in messages:
//
//	ID                       78 bytes
//	flags                    uint8: 1 is IsBlocked, and 2 is IsExpired
//	PromisedBallot           int64
//	AcceptedBallot           int64
//	DeletedAtUnixMillis      int64
//	RetainedUntilUnixMillis  int64
//	BlockBallot              int64
//	DeletionBallot           int64
//	SuspendedUntilUnixMillis int64
const RecordBytes = videoid.EncodedBytes + 1 + 7*8

const (
	blockedFlag = 1 << iota
	expiredFlag
)

// ErrInvalidRecords is wrapped by every error of a decoder.
var ErrInvalidRecords = errors.New("invalid visibility records")

func (record *Record) listIntegers() [7]*int64 {
	return [...]*int64{
		(*int64)(&record.PromisedBallot), (*int64)(&record.AcceptedBallot), &record.DeletedAtUnixMillis,
		&record.RetainedUntilUnixMillis, (*int64)(&record.BlockBallot), (*int64)(&record.DeletionBallot), &record.SuspendedUntilUnixMillis,
	}
}

// AppendRecord appends the RecordBytes bytes of record to data.
func AppendRecord(data []byte, record Record) []byte {
	var flags byte
	if record.IsBlocked {
		flags |= blockedFlag
	}
	if record.IsExpired {
		flags |= expiredFlag
	}
	data = append(append(data, record.ID[:]...), flags)
	for _, field := range record.listIntegers() {
		data = binary.LittleEndian.AppendUint64(data, uint64(*field))
	}
	return data
}

// DecodeRecord reverses AppendRecord. It ignores the bytes after the record, which a later release may append to a message.
func DecodeRecord(data []byte) (Record, error) {
	if len(data) < RecordBytes {
		return Record{}, fmt.Errorf("%w: length=%d recordBytes=%d", ErrInvalidRecords, len(data), RecordBytes)
	}
	flags := data[videoid.EncodedBytes]
	record := Record{ID: videoid.ID(data), Value: Value{IsBlocked: flags&blockedFlag != 0, IsExpired: flags&expiredFlag != 0}}
	for index, field := range record.listIntegers() {
		*field = int64(binary.LittleEndian.Uint64(data[videoid.EncodedBytes+1+8*index:]))
	}
	return record, nil
}

// A stored list of records is:
//
//	format      uint8, 1
//	generation  uint64
//	records     RecordBytes each
//
// Its file has a checksum.
const (
	listFormat      = 1
	listHeaderBytes = 1 + 8
)

// EncodeList returns the stored form of records. generation tells a later list from an earlier one.
func EncodeList(generation uint64, records []Record) []byte {
	data := append(make([]byte, 0, listHeaderBytes+len(records)*RecordBytes), listFormat)
	data = binary.LittleEndian.AppendUint64(data, generation)
	for _, record := range records {
		data = AppendRecord(data, record)
	}
	return data
}

// DecodeList reverses EncodeList.
func DecodeList(data []byte) (generation uint64, records []Record, err error) {
	if len(data) < listHeaderBytes || (len(data)-listHeaderBytes)%RecordBytes != 0 {
		return 0, nil, fmt.Errorf("%w: length=%d headerBytes=%d recordBytes=%d", ErrInvalidRecords, len(data), listHeaderBytes, RecordBytes)
	}
	if data[0] != listFormat {
		return 0, nil, fmt.Errorf("%w: format=%d expectedFormat=%d", ErrInvalidRecords, data[0], listFormat)
	}
	for encoded := range slices.Chunk(data[listHeaderBytes:], RecordBytes) {
		record, _ := DecodeRecord(encoded) // It has RecordBytes.
		records = append(records, record)
	}
	return binary.LittleEndian.Uint64(data[1:]), records, nil
}
