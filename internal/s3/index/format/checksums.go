package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// SQLite's pages have no checksum, and PostgreSQL's have none by default. So the index has its own.

// ErrDamagedDatabase means that a stored value differs from the one that the index wrote.
var ErrDamagedDatabase = errors.New("the database is damaged: run `coralreel-s3 rebuild --replace`")

// RowChecksumBytes is the size of the column checksums of s3_rows, which has the CRC-32C of the key, of the key and
// the summary, and of all three fields. A statement that reads only the first fields verifies a prefix of it.
const RowChecksumBytes = 3 * crc32.Size

// ReferenceCountUnit is the value of one reference in s3_videos. It is odd and has many set bits, so a count with
// a flipped bit is no multiple of it, and never reaches the 0 at which collection deletes the video.
const ReferenceCountUnit = 0x5bd1e995

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksums returns the checksum of each prefix of fields.
func ComputeChecksums(fields ...[]byte) []byte {
	checksums := make([]byte, 0, len(fields)*crc32.Size)
	var checksum uint32
	for _, field := range fields {
		checksum = crc32.Update(checksum, checksumTable, field)
		checksums = binary.BigEndian.AppendUint32(checksums, checksum)
	}
	return checksums
}

// VerifyRowFields checks a row's key, and optionally its summary and its content, against the column checksums.
func VerifyRowFields(checksums []byte, fields ...[]byte) error {
	if len(checksums) != RowChecksumBytes || !bytes.HasPrefix(checksums, ComputeChecksums(fields...)) {
		return fmt.Errorf("%w: a row does not match its checksum: rowKey=%.200q", ErrDamagedDatabase, fields[0])
	}
	return nil
}

// ChecksumTag starts the stored form of the head's state, a pending batch, an outcome and forwarded requests.
// The checksum and the MessagePack follow. No MessagePack value starts with it, so a gateway of release 0.5.0 that
// runs during the migration can neither read the head nor become the writer afterwards.
const ChecksumTag = 0xc1

// AddChecksum prepends ChecksumTag and the checksum of encoded.
func AddChecksum(encoded []byte) []byte {
	return slices.Concat([]byte{ChecksumTag}, ComputeChecksums(encoded), encoded)
}

// RemoveChecksum returns the argument of AddChecksum.
func RemoveChecksum(tableName string, stored []byte) ([]byte, error) {
	const headerBytes = 1 + crc32.Size
	if len(stored) < headerBytes || !bytes.Equal(stored[1:headerBytes], ComputeChecksums(stored[headerBytes:])) {
		return nil, fmt.Errorf("%w: a value does not match its checksum: table=%s", ErrDamagedDatabase, tableName)
	}
	return stored[headerBytes:], nil
}

// EncodeStoredValue is EncodeValue and AddChecksum.
func EncodeStoredValue(value msgp.Marshaler) []byte { return AddChecksum(EncodeValue(value)) }

// DecodeStoredValue is the inverse of EncodeStoredValue. Its error names tableName.
func DecodeStoredValue(tableName string, stored []byte, value msgp.Unmarshaler) error {
	encoded, err := RemoveChecksum(tableName, stored)
	if err != nil {
		return err
	}
	return DecodeValue(encoded, value)
}
