// Package valuefile encodes the file of one large or frequently saved value of a store.
package valuefile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A value file, NAME.value, is replaced atomically. Its numbers are little-endian:
//
//	format version(4) generation(8) value checksum(4)
//
// The checksum is the CRC-32C of NAME and the preceding bytes. An empty value records a removal.
const (
	Suffix                 = ".value"
	valueFileVersion       = 1
	valueFileHeaderBytes   = 12
	valueFileOverheadBytes = valueFileHeaderBytes + crc32.Size
	MaxValueBytes          = 64 << 20
)

var valueChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// File is one version of a value. The highest generation is the current one.
type File struct {
	Name       string
	Generation uint64
	Value      []byte
}

func computeValueChecksum(name string, content []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), valueChecksumTable), valueChecksumTable, content)
}

// EncodeContent returns the bytes of the file.
func (file File) EncodeContent() []byte {
	content := make([]byte, 0, valueFileOverheadBytes+len(file.Value))
	content = binary.LittleEndian.AppendUint32(content, valueFileVersion)
	content = binary.LittleEndian.AppendUint64(content, file.Generation)
	content = append(content, file.Value...)
	return binary.LittleEndian.AppendUint32(content, computeValueChecksum(file.Name, content))
}

func decodeValueFile(name string, content []byte) (File, error) {
	if len(content) < valueFileOverheadBytes {
		return File{}, fmt.Errorf("sizeBytes=%d minSizeBytes=%d: %w", len(content), valueFileOverheadBytes, blobstore.ErrCorrupt)
	}
	checksumOffset := len(content) - crc32.Size
	expected := binary.LittleEndian.Uint32(content[checksumOffset:])
	if actual := computeValueChecksum(name, content[:checksumOffset]); actual != expected {
		return File{}, fmt.Errorf("actualChecksum=%08x expectedChecksum=%08x: %w", actual, expected, blobstore.ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(content); version != valueFileVersion {
		return File{}, fmt.Errorf("formatVersion=%d expectedFormatVersion=%d: %w", version, valueFileVersion, blobstore.ErrForeign)
	}
	return File{name, binary.LittleEndian.Uint64(content[4:]), content[valueFileHeaderBytes:checksumOffset]}, nil
}

// Read returns blobstore.ErrCorrupt for a damaged file, and blobstore.ErrForeign for another format version.
func Read(directory volumedir.Directory, name string) (File, error) {
	content, err := directory.ReadFile(name+Suffix, MaxValueBytes+valueFileOverheadBytes)
	if err != nil {
		return File{}, err
	}
	return decodeValueFile(name, content)
}
