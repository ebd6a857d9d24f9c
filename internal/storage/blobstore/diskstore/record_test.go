package diskstore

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

func appendTestRecord(codec *codec, segment []byte, record *blobstore.Record) []byte {
	at, header := position{Segment: 1, Offset: uint32(len(segment))}, newPutHeader(record)
	return encodeBlocks(codec.appendHeader(segment, &header, at), codec.computeInlineSeed(at, &record.Key, record.Profile), record.Payload)
}

func scanTestSegment(t *testing.T, codec *codec, segment []byte) (offsets []uint32) {
	err := newScanner(codec, bytes.NewReader(segment), position{Segment: 1}).scanRecords(func(_ *header, at position) error {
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
	encoded := appendTestRecord(&codec{secret: [secretBytes]byte{7}}, nil, &record)
	const expected = "c7010509000000030000000102031839f941fbff641c616263c9bfc198"
	if actual := hex.EncodeToString(slices.Concat(encoded[:idOffset+3], encoded[tagOffset:])); actual != expected {
		t.Errorf("actual=%s expected=%s", actual, expected)
	}
}

func TestBlocksAreBoundToKeyAndPosition(t *testing.T) {
	codec, key := &codec{}, blobstore.Key{ID: videoid.ID{1}}
	seed := codec.computeInlineSeed(position{1, 0}, &key, 0)
	stored := encodeBlocks(nil, seed, slices.Concat(bytes.Repeat([]byte{1}, blockBytes), bytes.Repeat([]byte{2}, blockBytes)))
	for name, testCase := range map[string]struct {
		seed   uint32
		stored []byte
	}{
		"other key":      {codec.computeInlineSeed(position{1, 0}, &blobstore.Key{ID: videoid.ID{2}}, 0), stored},
		"other profile":  {codec.computeInlineSeed(position{1, 0}, &key, 1), stored},
		"other offset":   {codec.computeInlineSeed(position{1, 1}, &key, 0), stored},
		"swapped blocks": {seed, slices.Concat(stored[storedBlockBytes:], stored[:storedBlockBytes])},
		"truncated":      {seed, stored[:len(stored)-1]},
	} {
		err := extent{payloadBytes: 2 * blockBytes, seed: testCase.seed}.verifyBlocks(bytes.NewReader(testCase.stored), &buffer.Pool{}, transferBytes)
		if !errors.Is(err, blobstore.ErrCorrupt) {
			t.Errorf("%s: err=%v, expected ErrCorrupt", name, err)
		}
	}
}

func TestPayloadIsNeverAHeader(t *testing.T) {
	secretCodec, tombstone := &codec{secret: [secretBytes]byte{1}}, header{Key: blobstore.Key{ID: videoid.ID{1}, Kind: blobstore.KindTombstone}}
	// The first imitation has the right position and a guessed secret; the second is a copy of a real header.
	payload := (&codec{}).appendHeader(nil, &tombstone, position{Segment: 1, Offset: headerBytes})
	payload = secretCodec.appendHeader(payload, &tombstone, position{Segment: 1})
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
		codec := &codec{secret: [secretBytes]byte{1}}
		var original []byte
		var offsets []uint32
		for range 3 {
			offsets, original = append(offsets, uint32(len(original))), appendTestRecord(codec, original, &blobstore.Record{Payload: payload})
		}
		damaged := slices.Clone(original)
		copy(damaged[int(damageOffset)%len(damaged):], damage)
		for _, offset := range offsets {
			stored := extent{int64(offset) + headerBytes, int64(len(payload)), codec.computeInlineSeed(position{1, offset}, &blobstore.Key{}, 0)}
			actual, _, err := stored.readRange(bytes.NewReader(damaged).ReadAt, &buffer.Pool{}, 0, stored.payloadBytes)
			if err == nil && !bytes.Equal(actual, payload) {
				t.Errorf("offset=%d: wrong bytes passed verification", offset)
			}
		}
		expected := slices.DeleteFunc(offsets, func(offset uint32) bool {
			return !bytes.Equal(damaged[offset:][:headerBytes], original[offset:][:headerBytes])
		})
		if actual := scanTestSegment(t, codec, damaged); !slices.Equal(actual, expected) {
			t.Errorf("actualOffsets=%v expectedOffsets=%v", actual, expected)
		}
	})
}

func FuzzDecodeLocations(f *testing.F) {
	f.Add(locations{{position: position{1, 300}, kind: blobstore.KindFragment, fragment: 63, payloadBytes: 550}}.appendEncoded(nil))
	f.Add([]byte{0, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := locations(nil).appendDecoded(encoded)
		if err != nil {
			return
		}
		if again, err := locations(nil).appendDecoded(entry.appendEncoded(nil)); err != nil || !slices.Equal(again, entry) {
			t.Errorf("actual=%v expected=%v err=%v", again, entry, err)
		}
	})
}

func encodeBlocks(destination []byte, seed uint32, payload []byte) []byte {
	return (&payloadParts{head: payload}).appendBlocks(destination, seed, 0, len(payload))
}
