package policy

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPinTablesConvergeInAnyOrder(t *testing.T) {
	drawRecord := rapid.Custom(func(t *rapid.T) PinRecord {
		return PinRecord{
			Key: rapid.Uint64Range(1, 2).Draw(t, "key"), Version: rapid.Int64Range(0, 3).Draw(t, "version"),
			UntilUnixMillis: rapid.Int64Range(0, 3).Draw(t, "until"), ExpiryUnixSeconds: rapid.Uint32Range(1, 3).Draw(t, "expiry"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		records, expected, actual := rapid.SliceOf(drawRecord).Draw(t, "records"), PinTable{}, PinTable{}
		for index, record := range rapid.Permutation(records).Draw(t, "permutation") {
			expected.MergeRecord(records[index], time.Unix(0, 0))
			actual.MergeRecord(record, time.Unix(0, 0))
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("actual=%v expected=%v", actual, expected)
		}
	})
}

func TestFullPinTableEvictsOnlyDemotions(t *testing.T) {
	table, now := PinTable{}, time.Unix(0, 0)
	for key := range uint64(MaxPinCount + 1) {
		table.MergeRecord(PinRecord{Key: key, UntilUnixMillis: int64(key), ExpiryUnixSeconds: 1}, now)
	}
	table.RemoveExpired(2, now)
	if _, hasDemotion := table[0]; hasDemotion || len(table) != MaxPinCount-1 {
		t.Errorf("hasDemotion=%t recordCount=%d, expected %d pins", hasDemotion, len(table), MaxPinCount-1)
	}
}

func FuzzDecodePinRecords(f *testing.F) {
	encoded := EncodePinRecords([]PinRecord{{Key: 2, Group: 3, Bucket: 4, Version: 5, UntilUnixMillis: 6, ExpiryUnixSeconds: 7}, {Key: 1}})
	f.Add(encoded[:len(encoded)-4])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		data := binary.LittleEndian.AppendUint32(slices.Clone(body), computeChecksum(body))
		records, err := DecodePinRecords(data)
		if err == nil && !slices.Equal(appendFixedSize([]byte{pinRecordsVersion}, records), body) {
			t.Fatalf("records=%v do not encode to body=%x", records, body)
		}
		data[len(data)/2] ^= 1
		if _, err := DecodePinRecords(data); !errors.Is(err, ErrInvalidPinRecords) {
			t.Fatalf("damaged data=%x: err=%v", data, err)
		}
	})
}
