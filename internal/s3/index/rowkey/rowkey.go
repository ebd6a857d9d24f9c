// Package rowkey encodes the keys of the rows of the S3 index, and the ranges that listings scan.
package rowkey

import (
	"encoding/binary"
	"strings"
)

// All rows are in one table, in the byte order of their keys. The first byte of a key is the row's kind:
//
//	'a' access key ID
//	'b' bucket name
//	'c' the same as 'u', for an upload that is completed
//	'o' bucket ID, object key
//	'p' bucket ID, terminated upload ID, part number (2 bytes)
//	'u' bucket ID, terminated object key, upload ID
//
// A bucket ID has 8 bytes, and integers are big-endian. A terminated string has each 0x00 replaced by
// 0x00 0xFF, and ends with 0x00 0x01, which preserves both the order and the prefixes of strings.
const (
	KindAccessKey  = "a"
	KindBucket     = "b"
	KindCompletion = "c"
	KindObject     = "o"
	KindPart       = "p"
	KindUpload     = "u"

	BucketPrefixBytes = 9
	terminator        = "\x00\x01"
)

// Range contains the keys from start, inclusive, to end, exclusive.
type Range struct{ Start, End string }

var (
	AllRows           = Range{"", "\xff"}
	ConfigurationRows = Range{KindAccessKey, GetPrefixRange(KindBucket).End}
)

// Contains reports whether key is in the range.
func (r Range) Contains(key string) bool { return r.Start <= key && key < r.End }

// GetSingleKeyRange returns the range that contains only rowKey.
func GetSingleKeyRange(rowKey string) Range { return Range{rowKey, rowKey + "\x00"} }

// GetPrefixRange returns the range of the keys that start with prefix, whose first byte is a kind.
func GetPrefixRange(prefix string) Range {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Range{prefix, string(end)}
}

// GetKind returns one of the Kind constants.
func GetKind(rowKey string) string { return rowKey[:1] }

// GetBucketID needs the key of an object, an upload or a part.
func GetBucketID(rowKey string) int64 {
	return int64(binary.BigEndian.Uint64([]byte(rowKey[1:BucketPrefixBytes])))
}

// EncodeBucketPrefix returns the prefix of a bucket's rows of one kind.
func EncodeBucketPrefix(kind string, bucketID int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(kind), uint64(bucketID)))
}

// EncodeObjectKey returns the key of an object's row.
func EncodeObjectKey(bucketID int64, key string) string {
	return EncodeBucketPrefix(KindObject, bucketID) + key
}

// EncodeUploadKey returns the key of the row of an incomplete upload.
func EncodeUploadKey(bucketID int64, key, uploadID string) string {
	return EncodeBucketPrefix(KindUpload, bucketID) + EscapeString(key) + terminator + uploadID
}

// GetCompletionKey returns the key to which completion moves an upload, out of the range that listings scan.
func GetCompletionKey(uploadKey string) string { return KindCompletion + uploadKey[len(KindUpload):] }

// DecodeTerminatedKey returns the terminated string in the key of an upload or a part, and what follows it.
func DecodeTerminatedKey(rowKey string) (text, suffix string) {
	escapedText, suffix, _ := strings.Cut(rowKey[BucketPrefixBytes:], terminator)
	return strings.ReplaceAll(escapedText, "\x00\xff", "\x00"), suffix
}

// EncodePartPrefix returns the prefix of the keys of an upload's parts.
func EncodePartPrefix(bucketID int64, uploadID string) string {
	return EncodeBucketPrefix(KindPart, bucketID) + EscapeString(uploadID) + terminator
}

// EncodePartKey returns the key of a part's row.
func EncodePartKey(bucketID int64, uploadID string, number int) string {
	return string(binary.BigEndian.AppendUint16([]byte(EncodePartPrefix(bucketID, uploadID)), uint16(number)))
}

// GetPartPrefix returns the result of EncodePartPrefix for the key of a part.
func GetPartPrefix(rowKey string) string { return rowKey[:len(rowKey)-2] }

// EscapeString returns the terminated form of text without its terminator.
func EscapeString(text string) string { return strings.ReplaceAll(text, "\x00", "\x00\xff") }
