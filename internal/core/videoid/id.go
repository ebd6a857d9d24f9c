// Package videoid defines the self-describing, self-verifying video ID.
//
// An ID names the placement group that stores the video and carries the root digest of its bytes,
// so any node can locate and verify a video with no metadata service. A MAC under the cluster key
// proves that the cluster issued it.
//
// Format version 1, 78 bytes, integers big-endian:
//
//	offset size
//	     0    1  format version
//	     1    4  placement group
//	     5   16  random key
//	    21    6  size in bytes
//	    27    6  creation time, Unix milliseconds
//	    33    1  media type
//	    34   32  root digest
//	    66   12  HMAC-SHA256 of bytes 0 to 65, truncated
//
// The text form is unpadded base64url, 104 characters. Byte order sorts IDs by group, then bucket.
package videoid

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	// EncodedBytes is the length of the binary form.
	EncodedBytes = 78
	// TextLength is the length of the text form.
	TextLength = EncodedBytes / 3 * 4
	// KeyBytes is the length of the random key.
	KeyBytes = 16
	// BucketCount is the number of contiguous key ranges into which inventories divide a group.
	BucketCount = 64

	formatVersion   = 1
	groupOffset     = 1
	keyOffset       = 5
	hashOffset      = keyOffset + 8
	sizeOffset      = 21
	createdOffset   = 27
	mediaTypeOffset = 33
	rootOffset      = 34
	macOffset       = 66
)

var (
	// ErrInvalid reports an ID that is malformed or that this cluster never issued.
	ErrInvalid = errors.New("invalid video ID")
	// ErrDeleted reports that a video has a tombstone.
	ErrDeleted = errors.New("video is deleted")
	// ErrRetained reports that a video is deleted with a retention. It has no tombstone, so this does not wrap ErrDeleted.
	ErrRetained = errors.New("video is deleted, and can be restored until its retention ends")
	// ErrBlocked reports that a video is blocked.
	ErrBlocked = errors.New("video is blocked")
)

// ID is the binary form of a video ID. The zero value sorts before every issued ID.
type ID [EncodedBytes]byte

// Parse decodes the text form. It does not check the MAC, which needs the cluster key: see Signer.
func Parse(text string) (ID, error) { return ParseBytes([]byte(text)) }

// ParseBytes is Parse for a byte slice.
func ParseBytes(text []byte) (ID, error) {
	var id ID
	if len(text) != TextLength {
		return ID{}, fmt.Errorf("%w: length=%d expectedLength=%d", ErrInvalid, len(text), TextLength)
	}
	// The decoder skips CR and LF, which the decoded length reveals.
	if byteCount, err := base64.RawURLEncoding.Decode(id[:], text); err != nil || byteCount != EncodedBytes {
		return ID{}, fmt.Errorf("%w: text is not base64url", ErrInvalid)
	}
	if id[0] != formatVersion {
		return ID{}, fmt.Errorf("%w: formatVersion=%d expectedFormatVersion=%d", ErrInvalid, id[0], formatVersion)
	}
	if id.GetSizeBytes() == 0 {
		return ID{}, fmt.Errorf("%w: sizeBytes=0", ErrInvalid)
	}
	return id, nil
}

// PeekHash returns the GetHash of the ID whose text form starts text. It validates nothing else, so it is only a hint.
func PeekHash(text []byte) (hash uint64, isValid bool) {
	const firstGroup, groupCount = hashOffset / 3, 3 // Base64 encodes a group of 3 bytes as 4 characters.
	if len(text) < TextLength {
		return 0, false
	}
	var decoded [3 * groupCount]byte
	_, err := base64.RawURLEncoding.Decode(decoded[:], text[4*firstGroup:][:4*groupCount])
	return binary.BigEndian.Uint64(decoded[hashOffset%3:]), err == nil
}

// String returns the text form. It is the credential for reading the video: logs use GetLabel.
func (id ID) String() string { return base64.RawURLEncoding.EncodeToString(id[:]) }

// GetLabel returns a prefix of the text form that identifies the video but cannot read it.
func (id ID) GetLabel() string { return base64.RawURLEncoding.EncodeToString(id[:keyOffset+10]) }

// GetGroup returns the placement group.
func (id ID) GetGroup() uint32 { return binary.BigEndian.Uint32(id[groupOffset:]) }

// GetKey returns the random key, which also names the upload that produced the ID.
func (id ID) GetKey() [KeyBytes]byte { return [KeyBytes]byte(id[keyOffset:]) }

// GetBucket returns the inventory bucket, in [0, BucketCount).
func (id ID) GetBucket() int { return int(id[keyOffset]) / (256 / BucketCount) }

// GetHash returns 64 uniformly random bits that are independent of the bucket.
func (id ID) GetHash() uint64 { return binary.BigEndian.Uint64(id[hashOffset:]) }

// GetSizeBytes returns the size of the video.
func (id ID) GetSizeBytes() int64 { return readUint48(id[sizeOffset:]) }

// GetCreatedAt returns the time of the upload on the clock of its gateway.
func (id ID) GetCreatedAt() time.Time { return time.UnixMilli(readUint48(id[createdOffset:])) }

// GetMediaType returns the media type.
func (id ID) GetMediaType() MediaType { return MediaType(id[mediaTypeOffset]) }

// GetRootDigest returns the digest that covers every byte of the video.
func (id ID) GetRootDigest() Digest { return Digest(id[rootOffset:macOffset]) }

// GetBucketStart returns a value that sorts after every ID of earlier buckets and before every ID
// of the given bucket. A bucket of BucketCount gives the start of the next group.
func GetBucketStart(group uint32, bucket int) ID {
	id := ID{formatVersion}
	binary.BigEndian.PutUint32(id[groupOffset:], group+uint32(bucket/BucketCount))
	id[keyOffset] = byte(bucket % BucketCount * (256 / BucketCount))
	return id
}

func readUint48(source []byte) int64 {
	return int64(binary.BigEndian.Uint16(source))<<32 | int64(binary.BigEndian.Uint32(source[2:]))
}

func writeUint48(destination []byte, value int64) {
	binary.BigEndian.PutUint16(destination, uint16(value>>32))
	binary.BigEndian.PutUint32(destination[2:], uint32(value))
}

// Compare orders IDs by their bytes, which is the order of every listing.
func Compare(left, right ID) int { return bytes.Compare(left[:], right[:]) }
