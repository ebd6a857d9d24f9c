package diskstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A value file, NAME.value, is replaced atomically. Its numbers are little-endian:
//
//	format version(4) generation(8) value checksum(4)
//
// The checksum is the CRC-32C of NAME and the preceding bytes. An empty value records a removal.
const (
	valueFileSuffix        = ".value"
	valueFileVersion       = 1
	valueFileHeaderBytes   = 12
	valueFileOverheadBytes = valueFileHeaderBytes + crc32.Size
	maxFileValueBytes      = 64 << 20
)

var valueChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// valueFile is one version of a value. The highest generation is the current one.
type valueFile struct {
	name       string
	generation uint64
	value      []byte
}

func computeValueChecksum(name string, content []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), valueChecksumTable), valueChecksumTable, content)
}

func (file valueFile) encodeContent() []byte {
	content := make([]byte, 0, valueFileOverheadBytes+len(file.value))
	content = binary.LittleEndian.AppendUint32(content, valueFileVersion)
	content = binary.LittleEndian.AppendUint64(content, file.generation)
	content = append(content, file.value...)
	return binary.LittleEndian.AppendUint32(content, computeValueChecksum(file.name, content))
}

func decodeValueFile(name string, content []byte) (valueFile, error) {
	if len(content) < valueFileOverheadBytes {
		return valueFile{}, fmt.Errorf("sizeBytes=%d minSizeBytes=%d: %w", len(content), valueFileOverheadBytes, blobstore.ErrCorrupt)
	}
	checksumOffset := len(content) - crc32.Size
	expected := binary.LittleEndian.Uint32(content[checksumOffset:])
	if actual := computeValueChecksum(name, content[:checksumOffset]); actual != expected {
		return valueFile{}, fmt.Errorf("actualChecksum=%08x expectedChecksum=%08x: %w", actual, expected, blobstore.ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(content); version != valueFileVersion {
		return valueFile{}, fmt.Errorf("formatVersion=%d expectedFormatVersion=%d: %w", version, valueFileVersion, blobstore.ErrForeign)
	}
	return valueFile{name, binary.LittleEndian.Uint64(content[4:]), content[valueFileHeaderBytes:checksumOffset]}, nil
}

func readValueFile(directory volumedir.Directory, name string) (valueFile, error) {
	content, err := directory.ReadFile(name+valueFileSuffix, maxFileValueBytes+valueFileOverheadBytes)
	if err != nil {
		return valueFile{}, err
	}
	return decodeValueFile(name, content)
}

// writeValueFile returns the errors of Store. Values can wait, so they leave the last space of a disk to deletes.
func (volume *volume) writeValueFile(name string, content []byte) error {
	return volume.handleError(volume.runInterruptibly(func() error {
		if err := volume.CheckAvailableBytes(int64(len(content)) + volume.getTombstoneHeadroomBytes()); err != nil {
			return fmt.Errorf("directory=%q: %w: %w", volume.Path, blobstore.ErrFull, err)
		}
		if err := volume.CheckExists(volumedir.IdentityFileName); err != nil { // A wiped directory stays untouched.
			return err
		}
		return volume.ReplaceFile(name+valueFileSuffix, func(writer io.Writer) error {
			// vfs.File.Write may modify its argument, and the volumes share content.
			_, err := io.CopyN(writer, bytes.NewReader(content), int64(len(content)))
			return err
		})
	}))
}
