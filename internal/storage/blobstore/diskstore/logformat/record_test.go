package logformat

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func appendTestRecord(codec *Codec, segment []byte, record *blobstore.Record) []byte {
	at, header := Position{Segment: 1, Offset: uint32(len(segment))}, NewPutHeader(record)
	return encodeBlocks(codec.AppendHeader(segment, &header, at), codec.ComputeInlineSeed(at, &record.Key, record.Profile), record.Payload)
}

func scanTestSegment(t *testing.T, codec *Codec, segment []byte) (offsets []uint32) {
	err := NewScanner(codec, bytes.NewReader(segment), Position{Segment: 1}).ScanRecords(func(_ *Header, at Position) error {
		offsets = append(offsets, at.Offset)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return offsets
}

func TestRecordFormatIsStable(t *testing.T) {
	record := blobstore.Record{Key: blobstore.Key{ID: videoid.ID{1, 2, 3}, Kind: blobstore.KindFragment, Fragment: 5}, Profile: 9, Payload: []byte("abc")}
	encoded := appendTestRecord(&Codec{Secret: [SecretBytes]byte{7}}, nil, &record)
	const expected = "c7010509000000030000000102031839f941fbff641c616263c9bfc198"
	if actual := hex.EncodeToString(slices.Concat(encoded[:idOffset+3], encoded[tagOffset:])); actual != expected {
		t.Errorf("actual=%s expected=%s", actual, expected)
	}
}

func TestBlocksAreBoundToKeyAndPosition(t *testing.T) {
	codec, key := &Codec{}, blobstore.Key{ID: videoid.ID{1}}
	seed := codec.ComputeInlineSeed(Position{1, 0}, &key, 0)
	stored := encodeBlocks(nil, seed, slices.Concat(bytes.Repeat([]byte{1}, BlockBytes), bytes.Repeat([]byte{2}, BlockBytes)))
	for name, testCase := range map[string]struct {
		seed   uint32
		stored []byte
	}{
		"other key":      {codec.ComputeInlineSeed(Position{1, 0}, &blobstore.Key{ID: videoid.ID{2}}, 0), stored},
		"other profile":  {codec.ComputeInlineSeed(Position{1, 0}, &key, 1), stored},
		"other offset":   {codec.ComputeInlineSeed(Position{1, 1}, &key, 0), stored},
		"swapped blocks": {seed, slices.Concat(stored[StoredBlockBytes:], stored[:StoredBlockBytes])},
		"truncated":      {seed, stored[:len(stored)-1]},
	} {
		err := Extent{PayloadBytes: 2 * BlockBytes, Seed: testCase.seed}.VerifyBlocks(bytes.NewReader(testCase.stored), &buffer.Pool{}, TransferBytes)
		if !errors.Is(err, blobstore.ErrCorrupt) {
			t.Errorf("%s: err=%v, expected ErrCorrupt", name, err)
		}
	}
}

func TestPayloadIsNeverAHeader(t *testing.T) {
	secretCodec, tombstone := &Codec{Secret: [SecretBytes]byte{1}}, Header{Key: blobstore.Key{ID: videoid.ID{1}, Kind: blobstore.KindTombstone}}
	// The first imitation has the right position and a guessed secret; the second is a copy of a real header.
	payload := (&Codec{}).AppendHeader(nil, &tombstone, Position{Segment: 1, Offset: HeaderBytes})
	payload = secretCodec.AppendHeader(payload, &tombstone, Position{Segment: 1})
	segment := appendTestRecord(secretCodec, nil, &blobstore.Record{Payload: payload})
	neighbourOffset := uint32(len(segment))
	segment = appendTestRecord(secretCodec, segment, &blobstore.Record{Payload: []byte("neighbour")})
	segment[idOffset] ^= 1
	if offsets := scanTestSegment(t, secretCodec, segment); !slices.Equal(offsets, []uint32{neighbourOffset}) {
		t.Errorf("actualOffsets=%v expectedOffset=%d", offsets, neighbourOffset)
	}
}

// FuzzScanSegment overwrites part of a segment, and expects every untouched header and no new one.
func FuzzScanSegment(f *testing.F) {
	f.Add([]byte("payload"), []byte{0}, uint16(3))
	f.Add(bytes.Repeat([]byte{headerMagic}, 40_000), bytes.Repeat([]byte{headerMagic}, 300), uint16(40_100))
	f.Fuzz(func(t *testing.T, payload, damage []byte, damageOffset uint16) {
		codec := &Codec{Secret: [SecretBytes]byte{1}}
		var original []byte
		var offsets []uint32
		for range 3 {
			offsets, original = append(offsets, uint32(len(original))), appendTestRecord(codec, original, &blobstore.Record{Payload: payload})
		}
		damaged := slices.Clone(original)
		copy(damaged[int(damageOffset)%len(damaged):], damage)
		for _, offset := range offsets {
			stored := Extent{int64(offset) + HeaderBytes, int64(len(payload)), codec.ComputeInlineSeed(Position{1, offset}, &blobstore.Key{}, 0)}
			actual, _, err := stored.ReadRange(bytes.NewReader(damaged).ReadAt, &buffer.Pool{}, 0, stored.PayloadBytes)
			if err == nil && !bytes.Equal(actual, payload) {
				t.Errorf("offset=%d: wrong bytes passed verification", offset)
			}
		}
		expected := slices.DeleteFunc(offsets, func(offset uint32) bool {
			return !bytes.Equal(damaged[offset:][:HeaderBytes], original[offset:][:HeaderBytes])
		})
		if actual := scanTestSegment(t, codec, damaged); !slices.Equal(actual, expected) {
			t.Errorf("actualOffsets=%v expectedOffsets=%v", actual, expected)
		}
	})
}

func encodeBlocks(destination []byte, seed uint32, payload []byte) []byte {
	return (&PayloadParts{Head: payload}).AppendBlocks(destination, seed, 0, len(payload))
}
