// Package partialfile stores the bytes of an unfinished upload, so that a crash or a damaged disk can shorten them, but
// never change them.
//
// A file is a sequence of blocks, each with up to 256 KiB of content, of which only the last may be short. Integers are big-endian.
//
//	offset size
//	     0    4  the offset in the content at which this block ends
//	     4    4  CRC-32C of all content up to there, that of the earlier blocks included
//	     8       content
//
// An append writes a block's content before its header, so a killed process loses no earlier byte. A power loss can also
// invalidate the last block that was synced. Because the checksum covers the earlier blocks, a block that was left behind
// an invalid one counts again only after the same content.
package partialfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	headerBytes  = 8
	contentBytes = 256 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Position is the end of the valid content. The zero value is that of an empty file.
type Position struct {
	Offset   int64
	checksum uint32
}

// GetFileBytes returns the size of a file that has sizeBytes of content.
func GetFileBytes(sizeBytes int64) int64 {
	return sizeBytes + (sizeBytes+contentBytes-1)/contentBytes*headerBytes
}

func (position Position) getBlockStart() int64 {
	return position.Offset / contentBytes * (headerBytes + contentBytes)
}

func (position Position) advance(data []byte) Position {
	return Position{position.Offset + int64(len(data)), crc32.Update(position.checksum, castagnoliTable, data)}
}

// Append writes data at position, and returns the new end, also with an error. The content must stay below 4 GiB.
func Append(file io.WriterAt, position Position, data []byte) (Position, error) {
	for len(data) > 0 {
		blockStart, usedBytes := position.getBlockStart(), position.Offset%contentBytes
		part := data[:min(int64(len(data)), contentBytes-usedBytes)]
		next := position.advance(part)
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(next.Offset)), next.checksum)
		_, err := file.WriteAt(part, blockStart+headerBytes+usedBytes)
		if err == nil {
			_, err = file.WriteAt(header, blockStart)
		}
		if err != nil {
			return position, fmt.Errorf("append: offset=%d: %w", position.Offset, err)
		}
		position, data = next, data[len(part):]
	}
	return position, nil
}

// Reader returns the valid content of a file, and then io.EOF.
type Reader struct {
	file     io.ReaderAt
	position Position
	block    []byte
	unread   []byte
}

// NewReader returns a Reader at the start of file.
func NewReader(file io.ReaderAt) *Reader {
	return &Reader{file: file, block: make([]byte, headerBytes+contentBytes)}
}

// GetPosition returns the end of the blocks that were verified.
func (reader *Reader) GetPosition() Position { return reader.position }

// Read implements io.Reader.
func (reader *Reader) Read(buffer []byte) (int, error) {
	if len(reader.unread) == 0 {
		if err := reader.readBlock(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, reader.unread)
	reader.unread = reader.unread[byteCount:]
	return byteCount, nil
}

func (reader *Reader) readBlock() error {
	if reader.position.Offset%contentBytes != 0 {
		return io.EOF
	}
	readBytes, err := reader.file.ReadAt(reader.block, reader.position.getBlockStart())
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read block: offset=%d: %w", reader.position.Offset, err)
	}
	usedBytes := int64(binary.BigEndian.Uint32(reader.block)) - reader.position.Offset
	if usedBytes <= 0 || headerBytes+usedBytes > int64(readBytes) {
		return io.EOF
	}
	content := reader.block[headerBytes:][:usedBytes]
	next := reader.position.advance(content)
	if next.checksum != binary.BigEndian.Uint32(reader.block[4:]) {
		return io.EOF
	}
	reader.position, reader.unread = next, content
	return nil
}
