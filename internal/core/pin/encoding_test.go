package pin

import (
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Release 0.4.0 has encoded these two records. The second has version 0.
const releasedRecordsHex = "01010000000000000002000000030400000000000000881300000000000006000000" +
	"07000000000000000800000009000000000000000010270000000000000b0000007c151321"

func TestRecordsOfRelease040LoadAsOneRegion(t *testing.T) {
	data, _ := hex.DecodeString(releasedRecordsHex)
	expected := []Record{
		{Key{1, 2, 3}, [3]Entry{1: {4, 5000}}, 6, 6},
		{Key{7, 8, 9}, [3]Entry{1: {LowestVersion, 10_000}}, 11, 11},
	}
	if list, err := DecodeList(data, 1); err != nil || !slices.Equal(list.Records, expected) {
		t.Fatalf("records=%v err=%v, expected %v", list.Records, err, expected)
	}
	expected[1].Regions[1].Version = 0
	otherRegion := Record{Key: Key{Hash: 5}, Regions: [3]Entry{{1, 1}}}
	if actual := EncodeRegionalList(append(expected, otherRegion), 1); !slices.Equal(actual, data) {
		t.Errorf("actual=%x expected=%x", actual, data)
	}
}

func TestListIsDecodedUnlessDamaged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := List{rapid.Int64Min(0).Draw(t, "floor"), rapid.SliceOf(rapid.Custom(drawRecord)).Draw(t, "records")}
		data := EncodeList(expected)
		actual, err := DecodeList(data, 0)
		if err != nil || actual.VersionFloor != expected.VersionFloor || !slices.Equal(actual.Records, expected.Records) {
			t.Fatalf("actual=%v err=%v, expected %v", actual, err, expected)
		}
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "flippedBits")
		if _, err := DecodeList(data, 0); !errors.Is(err, ErrInvalidRecords) {
			t.Fatalf("damaged data=%x: err=%v", data, err)
		}
	})
}

func FuzzDecodeList(f *testing.F) {
	records := []Record{{Key{1, 2, 3}, [3]Entry{{4, 5}}, 6, 7}}
	for _, data := range [][]byte{EncodeList(List{8, records}), EncodeRegionalList(records, 0)} {
		f.Add(data[:len(data)-crc32.Size])
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		list, err := DecodeList(appendChecksum(slices.Clone(body)), 0)
		if err != nil && !errors.Is(err, ErrInvalidRecords) {
			t.Fatalf("err=%v, expected ErrInvalidRecords", err)
		}
		if decoded, err := DecodeList(EncodeList(list), 0); err != nil || !slices.Equal(decoded.Records, list.Records) {
			t.Fatalf("records=%v err=%v, expected %v", decoded.Records, err, list.Records)
		}
	})
}
