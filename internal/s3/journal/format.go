// Package journal defines the videos in which the S3 index stores its changes, and selects the ones
// that a rebuild replays. It performs no I/O.
//
// A journal video of format version 3 has these fields. Integers are big-endian.
//
//	bytes  field
//	4      magic "CRNJ"
//	2      format version
//	32     random salt
//	65+16  header, encrypted with nonce 0
//	n+16   payload, compressed with Zstandard and encrypted with nonce 1
//
// Both ciphertexts use AES-256-GCM, with the first 38 bytes as additional data. The key is
// HKDF-SHA256 of names.key and the salt, so it encrypts only this video. The header has the fields
// of Header in their order: 1 byte for Kind, 8 for each integer and 16 for each BatchID.
// An empty payload has no Zstandard frame. Version 2 has the same layout, but its segments have no Lineage,
// and its only markers are of KindMarker. In version 1, no payload is compressed either.
package journal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"
)

const (
	magic         = "CRNJ"
	formatVersion = 3
	saltOffset    = len(magic) + 2
	preambleBytes = saltOffset + 32
	headerBytes   = 65
	tagBytes      = 16

	// PrefixBytes is the length of the prefix of a video that DecodeHeader needs.
	PrefixBytes = preambleBytes + headerBytes + tagBytes
	// MarkerBytes is the length of a marker. Every other journal video is longer.
	MarkerBytes = PrefixBytes + tagBytes
)

var (
	headerNonce  = []byte{11: 0}
	payloadNonce = []byte{11: 1}
)

var (
	// ErrForeign means that the bytes were not encrypted under this names.key, or were modified.
	ErrForeign = errors.New("data is not authenticated by names.key")
	// ErrUnknownVersion means that a later release wrote the video.
	ErrUnknownVersion = errors.New("unknown journal format version")
)

// Kind is the type of a journal video.
type Kind uint8

// The values of Kind are part of the stored format.
const (
	// KindSegment has the changes of one batch.
	KindSegment Kind = iota + 1
	// KindPage has rows of a checkpoint.
	KindPage
	// KindCheckpoint lists the pages of a checkpoint.
	KindCheckpoint
	// KindMarker is deleted by a batch. Its deletion invalidates every database that names it.
	KindMarker
	// KindOwnerMarker is the same, but only a takeover deletes it.
	KindOwnerMarker
	// KindTiebreaker belongs to a set with the same Epoch, which decides between concurrent takeovers.
	KindTiebreaker
)

// IsMarker reports whether a video of this kind has no payload, and matters only through its deletion.
func (k Kind) IsMarker() bool { return k >= KindMarker }

// BatchID is the random identifier of a batch. The zero value is the parent of the first batch.
type BatchID = [16]byte

// Header describes a journal video. Epoch, Sequence, BatchID and ParentID are those of a batch:
// a segment's own, the one beside which a marker was uploaded, or the last that a checkpoint may contain.
type Header struct {
	Kind    Kind
	IndexID int64
	// Epoch increases with each election of a writer.
	Epoch int64
	// Sequence is 1 for the first batch, and exceeds that of the parent by 1.
	Sequence   int64
	UnixMillis int64
	BatchID    BatchID
	ParentID   BatchID
}

// Encode returns the bytes of a journal video.
func (k *Key) Encode(header Header, payload []byte) []byte {
	preamble := make([]byte, preambleBytes)
	copy(preamble, magic)
	binary.BigEndian.PutUint16(preamble[len(magic):], formatVersion)
	rand.Read(preamble[saltOffset:])
	plainHeader := requireValue(binary.Append(nil, binary.BigEndian, header))

	payload = compressPayload(payload)
	videoCipher := k.deriveVideoCipher(preamble[saltOffset:])
	video := make([]byte, 0, PrefixBytes+len(payload)+tagBytes)
	video = append(video, preamble...)
	video = videoCipher.Seal(video, headerNonce, plainHeader, preamble)
	return videoCipher.Seal(video, payloadNonce, payload, preamble)
}

// DecodeHeader authenticates and returns the header in the first PrefixBytes of a journal video.
func (k *Key) DecodeHeader(video []byte) (Header, error) {
	if len(video) < PrefixBytes || !bytes.HasPrefix(video, []byte(magic)) {
		return Header{}, fmt.Errorf("decode journal header: sizeBytes=%d: %w", len(video), ErrForeign)
	}
	if version := getVersion(video); version < 1 || version > formatVersion {
		return Header{}, fmt.Errorf("%w: version=%d supportedVersion=%d", ErrUnknownVersion, version, formatVersion)
	}
	plainHeader, err := k.decryptField(video, headerNonce, video[preambleBytes:PrefixBytes])
	if err != nil {
		return Header{}, err
	}
	var header Header
	_, err = binary.Decode(plainHeader, binary.BigEndian, &header)
	return header, err
}

// Decode authenticates a whole journal video, and returns its header and its payload.
func (k *Key) Decode(video []byte) (Header, []byte, error) {
	header, err := k.DecodeHeader(video)
	if err != nil {
		return Header{}, nil, err
	}
	payload, err := k.decryptField(video, payloadNonce, video[PrefixBytes:])
	if err == nil && getVersion(video) > 1 {
		payload, err = decompressPayload(payload)
	}
	return header, payload, err
}

func getVersion(video []byte) uint16 { return binary.BigEndian.Uint16(video[len(magic):]) }

func compressPayload(payload []byte) []byte {
	if len(payload) == 0 {
		return nil
	}
	encoder := requireValue(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true)))
	return encoder.EncodeAll(payload, nil)
}

func decompressPayload(compressed []byte) ([]byte, error) {
	decoder := requireValue(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	return decoder.DecodeAll(compressed, nil)
}

func (k *Key) decryptField(video, nonce, ciphertext []byte) ([]byte, error) {
	preamble := video[:preambleBytes]
	plaintext, err := k.deriveVideoCipher(preamble[saltOffset:]).Open(nil, nonce, ciphertext, preamble)
	if err != nil {
		return nil, fmt.Errorf("decrypt journal video: sizeBytes=%d: %w", len(video), ErrForeign)
	}
	return plaintext, nil
}
