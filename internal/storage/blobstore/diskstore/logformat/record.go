// Package logformat encodes and verifies the records in a volume's segments and blob files (record.go), and finds the
// valid ones in a damaged segment (scanner.go). The caller opens the files.
package logformat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A segment is a sequence of records without padding. Integers are little-endian.
//
//	offset size
//	     0    1  magic, 0xC7
//	     1    1  bits 0-1: kind; bits 4-5: action; bit 6: tombstone in place (../inplace.go); bit 7: first record of a group commit
//	     2    1  fragment index
//	     3    4  argument: profile (put), blob number (link), target segment (drop)
//	     7    4  length: payload bytes (put, link, void), target offset (drop). Those of a tombstone in place are garbage
//	    11   78  video ID
//	    89    8  tag: XXH64 of the volume secret, the segment number, the offset and bytes 0 to 88
//	    97       payload (put and void): blocks of up to 4096 bytes, each followed by its CRC-32C
//
// Clients never see the secret or a tag, so a payload cannot imitate a header, and a header that is
// copied elsewhere is invalid there. The CRC of block i starts from seed+i, where the seed is derived
// from the secret, the position, the key and the profile. A blob file holds blocks only, and its seed
// is derived from its number, which its link record binds to the key.
const (
	headerMagic    = 0xC7
	idOffset       = 11
	tagOffset      = idOffset + videoid.EncodedBytes
	HeaderBytes    = tagOffset + 8
	kindMask       = 0x03
	actionShift    = 4
	actionMask     = 0x03
	inPlaceFlag    = 0x40
	batchStartFlag = 0x80

	BlockBytes       = 4096
	ChecksumBytes    = 4
	StoredBlockBytes = BlockBytes + ChecksumBytes
	// TransferBytes bounds the buffer with which a long payload is written or verified.
	TransferBytes = 64 * BlockBytes

	SecretBytes = 16
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Action is the effect of a record on the index.
type action uint8

const (
	ActionPut  action = iota // stores the payload that follows the header
	ActionLink               // stores a replica whose payload is in a blob file
	ActionDrop               // removes the record of its key at the target position or before
	ActionVoid               // none: overwrites the header of a dropped record, or the first of a recordRun
)

// Position is the address of a record in a volume.
type Position struct{ Segment, Offset uint32 }

// IsBefore reports whether position precedes other in the log.
func (position Position) IsBefore(other Position) bool {
	return position.Segment < other.Segment || (position.Segment == other.Segment && position.Offset < other.Offset)
}

// Header is the decoded header of a record.
type Header struct {
	blobstore.Key
	Action       action
	IsBatchStart bool
	IsInPlace    bool
	Argument     uint32
	Length       uint32
}

// NewPutHeader returns the header that precedes the payload of record.
func NewPutHeader(record *blobstore.Record) Header {
	return Header{Key: record.Key, Action: ActionPut, Argument: record.Profile, Length: uint32(record.GetPayloadBytes())}
}

// NewDropHeader returns the header that drops the record of key at target.
func NewDropHeader(key blobstore.Key, target Position) Header {
	return Header{Key: key, Action: ActionDrop, Argument: target.Segment, Length: target.Offset}
}

// GetDropTarget needs a header with ActionDrop.
func (header *Header) GetDropTarget() Position {
	return Position{Segment: header.Argument, Offset: header.Length}
}

// GetInlineBytes returns the length of the payload that follows the header.
func (header *Header) GetInlineBytes() uint32 {
	if header.Action == ActionPut || header.Action == ActionVoid {
		return header.Length
	}
	return 0
}

// GetRecordBytes returns the space that the record takes in its segment.
func (header *Header) GetRecordBytes() int64 {
	return HeaderBytes + GetStoredBytes(int64(header.GetInlineBytes()))
}

// GetStoredBytes returns the length of a payload with its block checksums.
func GetStoredBytes(payloadBytes int64) int64 {
	return payloadBytes + (payloadBytes+BlockBytes-1)/BlockBytes*ChecksumBytes
}

// Codec encodes and verifies the records of one volume.
type Codec struct{ Secret [SecretBytes]byte }

func (codec *Codec) computeTag(at Position, fields []byte) uint64 {
	var buffer [SecretBytes + 8 + tagOffset]byte
	input := append(buffer[:0], codec.Secret[:]...)
	input = binary.LittleEndian.AppendUint32(input, at.Segment)
	input = binary.LittleEndian.AppendUint32(input, at.Offset)
	return xxhash.Sum64(append(input, fields...))
}

// ComputeInlineSeed returns the checksum seed of a payload that follows its header.
func (codec *Codec) ComputeInlineSeed(at Position, key *blobstore.Key, profile uint32) uint32 {
	var buffer [6 + videoid.EncodedBytes]byte
	fields := binary.LittleEndian.AppendUint32(append(buffer[:0], byte(key.Kind), key.Fragment), profile)
	return uint32(codec.computeTag(at, append(fields, key.ID[:]...)))
}

// ComputeBlobSeed returns the checksum seed of the blob file with that number.
func (codec *Codec) ComputeBlobSeed(blob uint32) uint32 {
	return uint32(codec.computeTag(Position{Segment: blob}, nil))
}

// AppendHeader encodes header for the position at, where alone it is valid.
func (codec *Codec) AppendHeader(destination []byte, header *Header, at Position) []byte {
	flags := byte(header.Kind) | byte(header.Action)<<actionShift
	if header.IsBatchStart {
		flags |= batchStartFlag
	}
	if header.IsInPlace {
		flags |= inPlaceFlag
	}
	start := len(destination)
	destination = append(destination, headerMagic, flags, header.Fragment)
	destination = binary.LittleEndian.AppendUint32(destination, header.Argument)
	destination = binary.LittleEndian.AppendUint32(destination, header.Length)
	destination = append(destination, header.ID[:]...)
	return binary.LittleEndian.AppendUint64(destination, codec.computeTag(at, destination[start:]))
}

// ParseHeader reports whether source starts with a header that was written at this position.
func (codec *Codec) ParseHeader(source []byte, at Position) (Header, bool) {
	if len(source) < HeaderBytes || source[0] != headerMagic ||
		binary.LittleEndian.Uint64(source[tagOffset:]) != codec.computeTag(at, source[:tagOffset]) {
		return Header{}, false
	}
	return Header{
		Key:          blobstore.Key{ID: videoid.ID(source[idOffset:tagOffset]), Kind: blobstore.Kind(source[1] & kindMask), Fragment: source[2]},
		Action:       action(source[1] >> actionShift & actionMask),
		IsBatchStart: source[1]&batchStartFlag != 0,
		IsInPlace:    source[1]&inPlaceFlag != 0,
		Argument:     binary.LittleEndian.Uint32(source[3:]),
		Length:       binary.LittleEndian.Uint32(source[7:]),
	}, true
}

// ReadHeader returns ErrCorrupt unless the segment file has a valid header at the position.
func (codec *Codec) ReadHeader(file io.ReaderAt, at Position) (Header, error) {
	buffer := make([]byte, HeaderBytes)
	if err := ReadFull(file.ReadAt, buffer, int64(at.Offset)); err != nil {
		return Header{}, err
	}
	parsed, isValid := codec.ParseHeader(buffer, at)
	if !isValid {
		return Header{}, fmt.Errorf("invalid header: segment=%d offset=%d: %w", at.Segment, at.Offset, blobstore.ErrCorrupt)
	}
	return parsed, nil
}

// PayloadParts is the concatenation of head and the elements of trailer.
type PayloadParts struct {
	Head    []byte
	Trailer [][]byte
}

// AppendRange appends the bytes from start to end.
func (parts *PayloadParts) AppendRange(destination []byte, start, end int) []byte {
	for index, part := 0, parts.Head; ; index, part = index+1, parts.Trailer[index] {
		destination = append(destination, part[min(start, len(part)):min(end, len(part))]...)
		if start, end = max(0, start-len(part)), end-len(part); end <= 0 {
			return destination
		}
	}
}

// AppendBlocks encodes the bytes from start, a multiple of BlockBytes, to end. seed is that of the first block of parts.
func (parts *PayloadParts) AppendBlocks(destination []byte, seed uint32, start, end int) []byte {
	for ; start < end; start += BlockBytes {
		blockOffset := len(destination)
		destination = parts.AppendRange(destination, start, min(start+BlockBytes, end))
		checksum := crc32.Update(seed+uint32(start/BlockBytes), castagnoliTable, destination[blockOffset:])
		destination = binary.LittleEndian.AppendUint32(destination, checksum)
	}
	return destination
}

// Extent describes a payload within a file.
type Extent struct {
	FileOffset   int64
	PayloadBytes int64
	Seed         uint32
}

// ReadRange returns verified payload bytes, and their buffer, with one ReadAt. The range must be inside the payload.
func (extent Extent) ReadRange(readAt readAtFunc, buffers *buffer.Pool, offset, length int64) ([]byte, *buffer.Buffer, error) {
	firstBlock := offset / BlockBytes
	blockAlignedEnd := min((offset+length+BlockBytes-1)/BlockBytes*BlockBytes, extent.PayloadBytes)
	owner := buffers.Get(int(GetStoredBytes(blockAlignedEnd) - firstBlock*StoredBlockBytes))
	stored := owner.Bytes()
	err := ReadFull(readAt, stored, extent.FileOffset+firstBlock*StoredBlockBytes)
	// Each block moves left over the checksums while it is in the processor's cache. A scattering read is no faster.
	for index := 0; index*StoredBlockBytes < len(stored) && err == nil; index++ {
		block := stored[index*StoredBlockBytes : min((index+1)*StoredBlockBytes, len(stored))]
		if err = extent.CheckBlocks(block, firstBlock+int64(index)); index > 0 {
			copy(stored[index*BlockBytes:], block[:len(block)-ChecksumBytes])
		}
	}
	if err != nil {
		ReleaseUnlessAbandoned(owner, err)
		return nil, nil, err
	}
	return stored[offset%BlockBytes:][:length:length], owner, nil
}

// CheckBlocks verifies stored, which holds blocks with their checksums from firstBlock on.
func (extent Extent) CheckBlocks(stored []byte, firstBlock int64) error {
	for blockIndex := uint32(firstBlock); len(stored) > 0; blockIndex++ {
		end := min(StoredBlockBytes, len(stored)) - ChecksumBytes
		if err := extent.CheckBlock(blockIndex, stored[:end], stored[end:]); err != nil {
			return err
		}
		stored = stored[end+ChecksumBytes:]
	}
	return nil
}

// CheckBlock returns blobstore.ErrCorrupt unless block matches storedChecksum.
func (extent Extent) CheckBlock(blockIndex uint32, block, storedChecksum []byte) error {
	expectedChecksum := binary.LittleEndian.Uint32(storedChecksum)
	if actualChecksum := crc32.Update(extent.Seed+blockIndex, castagnoliTable, block); actualChecksum != expectedChecksum {
		return fmt.Errorf("blockIndex=%d expectedChecksum=%08x actualChecksum=%08x: %w",
			blockIndex, expectedChecksum, actualChecksum, blobstore.ErrCorrupt)
	}
	return nil
}

// VerifyBlocks checks the whole payload. maxReadBytes is a multiple of BlockBytes.
func (extent Extent) VerifyBlocks(file io.ReaderAt, buffers *buffer.Pool, maxReadBytes int64) (err error) {
	owner := buffers.Get(int(GetStoredBytes(min(maxReadBytes, extent.PayloadBytes))))
	for offset := int64(0); offset < extent.PayloadBytes && err == nil; offset += maxReadBytes {
		stored := owner.Bytes()[:GetStoredBytes(min(maxReadBytes, extent.PayloadBytes-offset))]
		if err = ReadFull(file.ReadAt, stored, extent.FileOffset+GetStoredBytes(offset)); err == nil {
			err = extent.CheckBlocks(stored, offset/BlockBytes)
		}
	}
	ReleaseUnlessAbandoned(owner, err)
	return err
}

// readAtFunc is io.ReaderAt.ReadAt. Unlike the interface, it moves no receiver to the heap.
type readAtFunc func(buffer []byte, offset int64) (int, error)

// ReadFull fills buffer. An early end of the file is volumedir.ErrFileDamaged.
func ReadFull(readAt readAtFunc, buffer []byte, offset int64) error {
	byteCount, err := readAt(buffer, offset)
	if byteCount == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("offset=%d expectedBytes=%d actualBytes=%d: %w", offset, len(buffer), byteCount, volumedir.ErrFileDamaged)
	}
	return err
}

// ReleaseUnlessAbandoned releases the buffer of a file operation that returned err.
func ReleaseUnlessAbandoned(used *buffer.Buffer, err error) {
	if !errors.Is(err, blobstore.ErrUnavailable) {
		used.Release()
	}
}
