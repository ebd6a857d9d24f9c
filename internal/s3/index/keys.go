package index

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
	kindAccessKey  = "a"
	kindBucket     = "b"
	kindCompletion = "c"
	kindObject     = "o"
	kindPart       = "p"
	kindUpload     = "u"

	bucketPrefixBytes = 9
	terminator        = "\x00\x01"
)

// keyRange contains the keys from start, inclusive, to end, exclusive.
type keyRange struct{ start, end string }

var (
	allRows           = keyRange{"", "\xff"}
	configurationRows = keyRange{kindAccessKey, getPrefixRange(kindBucket).end}
)

func (r keyRange) containsKey(key string) bool { return r.start <= key && key < r.end }

func getSingleKeyRange(rowKey string) keyRange { return keyRange{rowKey, rowKey + "\x00"} }

// getPrefixRange returns the range of the keys that start with prefix, whose first byte is a kind.
func getPrefixRange(prefix string) keyRange {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return keyRange{prefix, string(end)}
}

func getKind(rowKey string) string { return rowKey[:1] }

func getBucketID(rowKey string) int64 {
	return int64(binary.BigEndian.Uint64([]byte(rowKey[1:bucketPrefixBytes])))
}

func encodeBucketPrefix(kind string, bucketID int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(kind), uint64(bucketID)))
}

func encodeObjectKey(bucketID int64, key string) string {
	return encodeBucketPrefix(kindObject, bucketID) + key
}

func encodeUploadKey(bucketID int64, key, uploadID string) string {
	return encodeBucketPrefix(kindUpload, bucketID) + escapeString(key) + terminator + uploadID
}

// getCompletionKey returns the key to which completion moves an upload, out of the range that listings scan.
func getCompletionKey(uploadKey string) string { return kindCompletion + uploadKey[len(kindUpload):] }

// decodeTerminatedKey returns the terminated string in the key of an upload or a part, and what follows it.
func decodeTerminatedKey(rowKey string) (text, suffix string) {
	escapedText, suffix, _ := strings.Cut(rowKey[bucketPrefixBytes:], terminator)
	return strings.ReplaceAll(escapedText, "\x00\xff", "\x00"), suffix
}

func encodePartPrefix(bucketID int64, uploadID string) string {
	return encodeBucketPrefix(kindPart, bucketID) + escapeString(uploadID) + terminator
}

func encodePartKey(bucketID int64, uploadID string, number int) string {
	return string(binary.BigEndian.AppendUint16([]byte(encodePartPrefix(bucketID, uploadID)), uint16(number)))
}

// getPartPrefix returns the result of encodePartPrefix for the key of a part.
func getPartPrefix(rowKey string) string { return rowKey[:len(rowKey)-2] }

func escapeString(text string) string { return strings.ReplaceAll(text, "\x00", "\x00\xff") }
