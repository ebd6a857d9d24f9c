package diskstore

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
//	     1    1  bits 0-1: kind; bits 4-5: action; bit 6: tombstone in place (inplace.go); bit 7: first record of a group commit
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
	headerBytes    = tagOffset + 8
	kindMask       = 0x03
	actionShift    = 4
	actionMask     = 0x03
	inPlaceFlag    = 0x40
	batchStartFlag = 0x80

	blockBytes       = 4096
	checksumBytes    = 4
	storedBlockBytes = blockBytes + checksumBytes
	// transferBytes bounds the buffer with which a long payload is written or verified.
	transferBytes = 64 * blockBytes

	secretBytes = 16
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// action is the effect of a record on the index.
type action uint8

const (
	actionPut  action = iota // stores the payload that follows the header
	actionLink               // stores a replica whose payload is in a blob file
	actionDrop               // removes the record of its key at the target position or before
	actionVoid               // none: overwrites the header of a dropped record, or the first of a recordRun
)

// position is the address of a record in a volume.
type position struct{ Segment, Offset uint32 }

func (position position) isBefore(other position) bool {
	return position.Segment < other.Segment || (position.Segment == other.Segment && position.Offset < other.Offset)
}

type header struct {
	blobstore.Key
	action       action
	isBatchStart bool
	isInPlace    bool
	argument     uint32
	length       uint32
}

func newPutHeader(record *blobstore.Record) header {
	return header{Key: record.Key, action: actionPut, argument: record.Profile, length: uint32(record.GetPayloadBytes())}
}

func newDropHeader(key blobstore.Key, target position) header {
	return header{Key: key, action: actionDrop, argument: target.Segment, length: target.Offset}
}

func (header *header) getDropTarget() position {
	return position{Segment: header.argument, Offset: header.length}
}

// getInlineBytes returns the length of the payload that follows the header.
func (header *header) getInlineBytes() uint32 {
	if header.action == actionPut || header.action == actionVoid {
		return header.length
	}
	return 0
}

// getRecordBytes returns the space that the record takes in its segment.
func (header *header) getRecordBytes() int64 {
	return headerBytes + getStoredBytes(int64(header.getInlineBytes()))
}

// getStoredBytes returns the length of a payload with its block checksums.
func getStoredBytes(payloadBytes int64) int64 {
	return payloadBytes + (payloadBytes+blockBytes-1)/blockBytes*checksumBytes
}

// codec encodes and verifies the records of one volume.
type codec struct{ secret [secretBytes]byte }

func (codec *codec) computeTag(at position, fields []byte) uint64 {
	var buffer [secretBytes + 8 + tagOffset]byte
	input := append(buffer[:0], codec.secret[:]...)
	input = binary.LittleEndian.AppendUint32(input, at.Segment)
	input = binary.LittleEndian.AppendUint32(input, at.Offset)
	return xxhash.Sum64(append(input, fields...))
}

func (codec *codec) computeInlineSeed(at position, key *blobstore.Key, profile uint32) uint32 {
	var buffer [6 + videoid.EncodedBytes]byte
	fields := binary.LittleEndian.AppendUint32(append(buffer[:0], byte(key.Kind), key.Fragment), profile)
	return uint32(codec.computeTag(at, append(fields, key.ID[:]...)))
}

func (codec *codec) computeBlobSeed(blob uint32) uint32 {
	return uint32(codec.computeTag(position{Segment: blob}, nil))
}

func (codec *codec) appendHeader(destination []byte, header *header, at position) []byte {
	flags := byte(header.Kind) | byte(header.action)<<actionShift
	if header.isBatchStart {
		flags |= batchStartFlag
	}
	if header.isInPlace {
		flags |= inPlaceFlag
	}
	start := len(destination)
	destination = append(destination, headerMagic, flags, header.Fragment)
	destination = binary.LittleEndian.AppendUint32(destination, header.argument)
	destination = binary.LittleEndian.AppendUint32(destination, header.length)
	destination = append(destination, header.ID[:]...)
	return binary.LittleEndian.AppendUint64(destination, codec.computeTag(at, destination[start:]))
}

// parseHeader reports whether source starts with a header that was written at this position.
func (codec *codec) parseHeader(source []byte, at position) (header, bool) {
	if len(source) < headerBytes || source[0] != headerMagic ||
		binary.LittleEndian.Uint64(source[tagOffset:]) != codec.computeTag(at, source[:tagOffset]) {
		return header{}, false
	}
	return header{
		Key:          blobstore.Key{ID: videoid.ID(source[idOffset:tagOffset]), Kind: blobstore.Kind(source[1] & kindMask), Fragment: source[2]},
		action:       action(source[1] >> actionShift & actionMask),
		isBatchStart: source[1]&batchStartFlag != 0,
		isInPlace:    source[1]&inPlaceFlag != 0,
		argument:     binary.LittleEndian.Uint32(source[3:]),
		length:       binary.LittleEndian.Uint32(source[7:]),
	}, true
}

// readHeader returns ErrCorrupt unless the segment file has a valid header at the position.
func (codec *codec) readHeader(file io.ReaderAt, at position) (header, error) {
	buffer := make([]byte, headerBytes)
	if err := readFull(file.ReadAt, buffer, int64(at.Offset)); err != nil {
		return header{}, err
	}
	parsed, isValid := codec.parseHeader(buffer, at)
	if !isValid {
		return header{}, fmt.Errorf("invalid header: segment=%d offset=%d: %w", at.Segment, at.Offset, blobstore.ErrCorrupt)
	}
	return parsed, nil
}

// payloadParts is the concatenation of head and the elements of trailer.
type payloadParts struct {
	head    []byte
	trailer [][]byte
}

// appendRange appends the bytes from start to end.
func (parts *payloadParts) appendRange(destination []byte, start, end int) []byte {
	for index, part := 0, parts.head; ; index, part = index+1, parts.trailer[index] {
		destination = append(destination, part[min(start, len(part)):min(end, len(part))]...)
		if start, end = max(0, start-len(part)), end-len(part); end <= 0 {
			return destination
		}
	}
}

// appendBlocks encodes the bytes from start, a multiple of blockBytes, to end. seed is that of the first block of parts.
func (parts *payloadParts) appendBlocks(destination []byte, seed uint32, start, end int) []byte {
	for ; start < end; start += blockBytes {
		blockOffset := len(destination)
		destination = parts.appendRange(destination, start, min(start+blockBytes, end))
		checksum := crc32.Update(seed+uint32(start/blockBytes), castagnoliTable, destination[blockOffset:])
		destination = binary.LittleEndian.AppendUint32(destination, checksum)
	}
	return destination
}

// extent describes a payload within a file.
type extent struct {
	fileOffset   int64
	payloadBytes int64
	seed         uint32
}

// readRange returns verified payload bytes, and their buffer, with one ReadAt. The range must be inside the payload.
func (extent extent) readRange(readAt readAtFunc, buffers *buffer.Pool, offset, length int64) ([]byte, *buffer.Buffer, error) {
	firstBlock := offset / blockBytes
	blockAlignedEnd := min((offset+length+blockBytes-1)/blockBytes*blockBytes, extent.payloadBytes)
	owner := buffers.Get(int(getStoredBytes(blockAlignedEnd) - firstBlock*storedBlockBytes))
	stored := owner.Bytes()
	err := readFull(readAt, stored, extent.fileOffset+firstBlock*storedBlockBytes)
	// Each block moves left over the checksums while it is in the processor's cache. A scattering read is no faster.
	for index := 0; index*storedBlockBytes < len(stored) && err == nil; index++ {
		block := stored[index*storedBlockBytes : min((index+1)*storedBlockBytes, len(stored))]
		if err = extent.checkBlocks(block, firstBlock+int64(index)); index > 0 {
			copy(stored[index*blockBytes:], block[:len(block)-checksumBytes])
		}
	}
	if err != nil {
		releaseUnlessAbandoned(owner, err)
		return nil, nil, err
	}
	return stored[offset%blockBytes:][:length:length], owner, nil
}

// checkBlocks verifies stored, which holds blocks with their checksums from firstBlock on.
func (extent extent) checkBlocks(stored []byte, firstBlock int64) error {
	for blockIndex := uint32(firstBlock); len(stored) > 0; blockIndex++ {
		end := min(storedBlockBytes, len(stored)) - checksumBytes
		if err := extent.checkBlock(blockIndex, stored[:end], stored[end:]); err != nil {
			return err
		}
		stored = stored[end+checksumBytes:]
	}
	return nil
}

func (extent extent) checkBlock(blockIndex uint32, block, storedChecksum []byte) error {
	expectedChecksum := binary.LittleEndian.Uint32(storedChecksum)
	if actualChecksum := crc32.Update(extent.seed+blockIndex, castagnoliTable, block); actualChecksum != expectedChecksum {
		return fmt.Errorf("blockIndex=%d expectedChecksum=%08x actualChecksum=%08x: %w",
			blockIndex, expectedChecksum, actualChecksum, blobstore.ErrCorrupt)
	}
	return nil
}

// verifyBlocks checks the whole payload. maxReadBytes is a multiple of blockBytes.
func (extent extent) verifyBlocks(file io.ReaderAt, buffers *buffer.Pool, maxReadBytes int64) (err error) {
	owner := buffers.Get(int(getStoredBytes(min(maxReadBytes, extent.payloadBytes))))
	for offset := int64(0); offset < extent.payloadBytes && err == nil; offset += maxReadBytes {
		stored := owner.Bytes()[:getStoredBytes(min(maxReadBytes, extent.payloadBytes-offset))]
		if err = readFull(file.ReadAt, stored, extent.fileOffset+getStoredBytes(offset)); err == nil {
			err = extent.checkBlocks(stored, offset/blockBytes)
		}
	}
	releaseUnlessAbandoned(owner, err)
	return err
}

// readAtFunc is io.ReaderAt.ReadAt. Unlike the interface, it moves no receiver to the heap.
type readAtFunc func(buffer []byte, offset int64) (int, error)

func readFull(readAt readAtFunc, buffer []byte, offset int64) error {
	byteCount, err := readAt(buffer, offset)
	if byteCount == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("offset=%d expectedBytes=%d actualBytes=%d: %w", offset, len(buffer), byteCount, volumedir.ErrFileDamaged)
	}
	return err
}
