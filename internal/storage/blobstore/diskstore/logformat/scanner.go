package logformat

import (
	"bytes"
	"errors"
	"io"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const scanWindowBytes = 64 << 10

// Scanner iterates over the valid headers of a segment. After invalid bytes it searches for the next
// valid header, so a corrupt record does not hide its neighbours.
type Scanner struct {
	codec   *Codec
	file    io.ReaderAt
	Segment uint32

	offset       int64 // where the next header is expected
	window       []byte
	windowOffset int64
	SkippedBytes int64    // those that no valid header covers
	FirstGap     Position // of the first skipped byte

	// HasLostRecords reports invalid bytes before the start of a later group commit. Those bytes had
	// been fsynced, so they are corruption and not a torn tail.
	HasLostRecords bool
	// HasBadSector reports unreadable pages. The search for headers sees zeros in their place.
	HasBadSector bool
}

// NewScanner returns a scanner of the segment in file, from start on.
func NewScanner(codec *Codec, file io.ReaderAt, start Position) *Scanner {
	return &Scanner{
		codec: codec, file: file, Segment: start.Segment,
		offset: int64(start.Offset), window: make([]byte, 0, scanWindowBytes),
	}
}

// ScanRecords calls visit for every valid header up to the end of the file, or until visit fails.
func (scanner *Scanner) ScanRecords(visit func(record *Header, at Position) error) error {
	for {
		source, err := scanner.peekBytes(scanner.offset, HeaderBytes)
		if err != nil || len(source) < HeaderBytes {
			if scanner.SkippedBytes > 0 { // The count must not change when an erasure zeroes these bytes.
				scanner.SkippedBytes += int64(len(source))
			}
			return err
		}
		at := Position{Segment: scanner.Segment, Offset: uint32(scanner.offset)}
		record, isValid := scanner.codec.ParseHeader(source, at)
		if !isValid {
			scanner.skipToNextMagic(source)
			continue
		}
		scanner.HasLostRecords = scanner.HasLostRecords || (scanner.SkippedBytes > 0 && record.IsBatchStart)
		scanner.offset += record.GetRecordBytes()
		if err := visit(&record, at); err != nil {
			return err
		}
	}
}

func (scanner *Scanner) skipToNextMagic(source []byte) {
	if scanner.SkippedBytes == 0 {
		scanner.FirstGap = Position{Segment: scanner.Segment, Offset: uint32(scanner.offset)}
	}
	distance := len(source)
	if magicIndex := bytes.IndexByte(source[1:], headerMagic); magicIndex >= 0 {
		distance = 1 + magicIndex
	}
	scanner.offset += int64(distance)
	scanner.SkippedBytes += int64(distance)
}

// peekBytes returns the buffered bytes from offset on: at least minimumBytes, unless the file ends first.
func (scanner *Scanner) peekBytes(offset int64, minimumBytes int) ([]byte, error) {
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
func (scanner *Scanner) readPages(buffer []byte, offset int64) (totalBytes int, err error) {
	for totalBytes < len(buffer) && err == nil {
		start := offset + int64(totalBytes)
		page := buffer[totalBytes:min(len(buffer), totalBytes+volumedir.PageBytes-int(start%volumedir.PageBytes))]
		var byteCount int
		if byteCount, err = scanner.file.ReadAt(page, start); errors.Is(err, badsector.ErrBadSector) {
			clear(page)
			byteCount, err, scanner.HasBadSector = len(page), nil, true
		}
		totalBytes += byteCount
	}
	return totalBytes, err
}

// ReadAt serves short reads from the window, so that small payloads cost no system call.
func (scanner *Scanner) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > scanWindowBytes {
		return scanner.file.ReadAt(buffer, offset)
	}
	source, err := scanner.peekBytes(offset, len(buffer))
	if scanner.HasBadSector { // The zeros in the window could equal the payload, and pass for readable.
		return scanner.file.ReadAt(buffer, offset)
	}
	if err == nil && len(source) < len(buffer) {
		err = io.EOF
	}
	return copy(buffer, source), err
}
