package diskstore

import (
	"bytes"
	"errors"
	"io"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const scanWindowBytes = 64 << 10

// scanner iterates over the valid headers of a segment. After invalid bytes it searches for the next
// valid header, so a corrupt record does not hide its neighbours.
type scanner struct {
	codec   *codec
	file    io.ReaderAt
	segment uint32

	offset       int64 // where the next header is expected
	window       []byte
	windowOffset int64
	skippedBytes int64    // those that no valid header covers
	firstGap     position // of the first skipped byte

	// hasLostRecords reports invalid bytes before the start of a later group commit. Those bytes had
	// been fsynced, so they are corruption and not a torn tail.
	hasLostRecords bool
	// hasBadSector reports unreadable pages. The search for headers sees zeros in their place.
	hasBadSector bool
}

func newScanner(codec *codec, file io.ReaderAt, start position) *scanner {
	return &scanner{
		codec: codec, file: file, segment: start.Segment,
		offset: int64(start.Offset), window: make([]byte, 0, scanWindowBytes),
	}
}

// scanRecords calls visit for every valid header up to the end of the file, or until visit fails.
func (scanner *scanner) scanRecords(visit func(record *header, at position) error) error {
	for {
		source, err := scanner.peekBytes(scanner.offset, headerBytes)
		if err != nil || len(source) < headerBytes {
			if scanner.skippedBytes > 0 { // The count must not change when an erasure zeroes these bytes.
				scanner.skippedBytes += int64(len(source))
			}
			return err
		}
		at := position{Segment: scanner.segment, Offset: uint32(scanner.offset)}
		record, isValid := scanner.codec.parseHeader(source, at)
		if !isValid {
			scanner.skipToNextMagic(source)
			continue
		}
		scanner.hasLostRecords = scanner.hasLostRecords || (scanner.skippedBytes > 0 && record.isBatchStart)
		scanner.offset += record.getRecordBytes()
		if err := visit(&record, at); err != nil {
			return err
		}
	}
}

func (scanner *scanner) skipToNextMagic(source []byte) {
	if scanner.skippedBytes == 0 {
		scanner.firstGap = position{Segment: scanner.segment, Offset: uint32(scanner.offset)}
	}
	distance := len(source)
	if magicIndex := bytes.IndexByte(source[1:], headerMagic); magicIndex >= 0 {
		distance = 1 + magicIndex
	}
	scanner.offset += int64(distance)
	scanner.skippedBytes += int64(distance)
}

// peekBytes returns the buffered bytes from offset on: at least minimumBytes, unless the file ends first.
func (scanner *scanner) peekBytes(offset int64, minimumBytes int) ([]byte, error) {
	if offset < scanner.windowOffset || offset+int64(minimumBytes) > scanner.windowOffset+int64(len(scanner.window)) {
		byteCount, err := scanner.file.ReadAt(scanner.window[:scanWindowBytes], offset)
		if errors.Is(err, badsector.ErrBadSector) {
			byteCount, err = scanner.readPages(scanner.window[:scanWindowBytes], offset)
		}
		scanner.window, scanner.windowOffset = scanner.window[:byteCount], offset
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return scanner.window[offset-scanner.windowOffset:], nil
}

// readPages fills buffer one page at a time, with zeros for each unreadable page.
func (scanner *scanner) readPages(buffer []byte, offset int64) (totalBytes int, err error) {
	for totalBytes < len(buffer) && err == nil {
		start := offset + int64(totalBytes)
		page := buffer[totalBytes:min(len(buffer), totalBytes+volumedir.PageBytes-int(start%volumedir.PageBytes))]
		var byteCount int
		if byteCount, err = scanner.file.ReadAt(page, start); errors.Is(err, badsector.ErrBadSector) {
			clear(page)
			byteCount, err, scanner.hasBadSector = len(page), nil, true
		}
		totalBytes += byteCount
	}
	return totalBytes, err
}

// ReadAt serves short reads from the window, so that small payloads cost no system call.
func (scanner *scanner) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > scanWindowBytes {
		return scanner.file.ReadAt(buffer, offset)
	}
	source, err := scanner.peekBytes(offset, len(buffer))
	if scanner.hasBadSector { // The zeros in the window could equal the payload, and pass for readable.
		return scanner.file.ReadAt(buffer, offset)
	}
	if err == nil && len(source) < len(buffer) {
		err = io.EOF
	}
	return copy(buffer, source), err
}
