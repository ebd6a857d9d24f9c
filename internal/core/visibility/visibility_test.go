package visibility

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// drawRecord gives each ballot one value, as the register does.
func drawRecord(t *rapid.T) Record {
	accepted := Ballot(rapid.IntRange(0, 4).Draw(t, "acceptedBallot"))
	record := NewProposal(videoid.ID{1}, accepted, Value{IsBlocked: accepted%2 == 1, RetainedUntilUnixMillis: int64(accepted / 2)})
	record.PromisedBallot += Ballot(rapid.IntRange(0, 3).Draw(t, "promiseOffset"))
	record.SuspendedUntilUnixMillis = rapid.Int64Range(0, 3).Draw(t, "suspendedUntil")
	return record
}

func TestMergeIgnoresOrderAndRepetition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second, third := drawRecord(t), drawRecord(t), drawRecord(t)
		merged := MergeRecords(MergeRecords(first, second), third)
		if reordered := MergeRecords(MergeRecords(third, MergeRecords(Record{}, second)), MergeRecords(first, third)); reordered != merged {
			t.Fatalf("merged=%+v reordered=%+v", merged, reordered)
		}
		if merged.CanPromise(first.PromisedBallot) || merged.AcceptedBallot < first.AcceptedBallot || merged.GetDueUnixMillis() < first.GetDueUnixMillis() {
			t.Fatalf("merged=%+v has lost a part of record=%+v", merged, first)
		}
	})
}

func TestApplyChange(t *testing.T) {
	const ballot = 9
	clocks := Clocks{LatestUnixMillis: 5000, AgreedUnixMillis: 4000}
	due := Value{IsBlocked: true, DeletedAtUnixMillis: 1000, RetainedUntilUnixMillis: 4000, BlockBallot: 2, DeletionBallot: 5}
	modify := func(value Value, change func(*Value)) Value {
		change(&value)
		return value
	}
	expired := modify(due, func(value *Value) { value.IsExpired = true })
	retained := modify(due, func(value *Value) { value.RetainedUntilUnixMillis++ })
	redeleted := modify(due, func(value *Value) { value.DeletionBallot = ballot })
	restored := Value{IsBlocked: true, BlockBallot: 2, DeletionBallot: ballot}
	for name, testCase := range map[string]struct {
		prepared    Record
		change      Change
		expected    Value
		expectedErr error
	}{
		"block": {change: Change{Operation: Block}, expected: Value{IsBlocked: true, BlockBallot: ballot}},
		"delete": {
			change:   Change{Operation: Delete, Retention: time.Second},
			expected: Value{DeletedAtUnixMillis: 5000, RetainedUntilUnixMillis: 6000, DeletionBallot: ballot},
		},
		"repeated delete":         {prepared: Record{Value: due}, change: Change{Operation: Delete, Retention: time.Hour}, expected: redeleted},
		"restore of a due video":  {prepared: Record{Value: due}, change: Change{Operation: Restore}, expected: restored},
		"restore after expiry":    {prepared: Record{Value: expired}, change: Change{Operation: Restore}, expected: expired},
		"expiry":                  {prepared: Record{Value: due}, change: Change{Operation: Expire}, expected: expired},
		"early expiry":            {prepared: Record{Value: retained}, change: Change{Operation: Expire}, expected: retained},
		"suspended expiry":        {prepared: Record{Value: due, SuspendedUntilUnixMillis: 4001}, change: Change{Operation: Expire}, expected: due},
		"expiry without deletion": {change: Change{Operation: Expire}},
		"true precondition": {
			prepared: Record{Value: due}, change: Change{Operation: Restore, HasPrecondition: true, ReadBallot: 5}, expected: restored,
		},
		"false precondition": {
			prepared: Record{Value: due}, change: Change{Operation: Restore, HasPrecondition: true, ReadBallot: 4}, expected: due, expectedErr: ErrSuperseded,
		},
		"false precondition of a repetition": {
			prepared: Record{Value: due}, change: Change{Operation: Delete, HasPrecondition: true}, expected: redeleted,
		},
		"later change of the other field": {
			prepared: Record{Value: due}, change: Change{Operation: Unblock, HasPrecondition: true, ReadBallot: 2},
			expected: modify(due, func(value *Value) { value.IsBlocked, value.BlockBallot = false, ballot }),
		},
	} {
		if actual, err := ApplyChange(testCase.prepared, testCase.change, ballot, clocks); actual != testCase.expected || !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%s: value=%+v err=%v, expected %+v and %v", name, actual, err, testCase.expected, testCase.expectedErr)
		}
	}
}

// Every durable set has one of these numbers of voters in its three regions, or more.
func TestWrongClocksOfOneMachineOrRegionShortenNoRetention(t *testing.T) {
	const now = 1 << 40
	rapid.Check(t, func(t *rapid.T) {
		voterCounts := rapid.SampledFrom([][]int{{3, 3, 0}, {2, 2, 1}, {3, 2, 1}, {2, 2, 2}, {3, 3, 3}}).Draw(t, "voterCounts")
		wrongRegion, isWholeRegion := rapid.IntRange(0, 2).Draw(t, "wrongRegion"), rapid.Bool().Draw(t, "isWholeRegion")
		offset := rapid.Int64Range(-now, now).Draw(t, "offset")
		var samples ClockSamples
		for region, voterCount := range voterCounts {
			for voter := range voterCount {
				samples[region] = append(samples[region], now)
				if region == wrongRegion && (isWholeRegion || voter == 0) {
					samples[region][voter] += offset
				}
			}
		}
		if clocks := samples.ComputeClocks(); clocks.LatestUnixMillis < now || clocks.AgreedUnixMillis > now ||
			!isWholeRegion && clocks.LatestUnixMillis != now || offset == 0 && clocks.AgreedUnixMillis != now {
			t.Fatalf("samples=%v clocks=%+v now=%d", samples, clocks, now)
		}
	})
}

func TestHiddenVideoIsNoTombstone(t *testing.T) {
	for value, expected := range map[Value]error{
		{}: nil, {IsBlocked: true}: videoid.ErrBlocked, {IsBlocked: true, RetainedUntilUnixMillis: 1}: videoid.ErrRetained,
		{IsExpired: true, RetainedUntilUnixMillis: 1}: videoid.ErrRetained,
	} {
		if err := value.GetError(); !errors.Is(err, expected) || errors.Is(err, videoid.ErrDeleted) || value.IsHidden() != (expected != nil) {
			t.Errorf("value=%+v err=%v, expected %v", value, err, expected)
		}
	}
}

func newEncodedExample() (Record, []byte) {
	record := Record{ID: videoid.ID{0: 1, 77: 2}, PromisedBallot: 3, AcceptedBallot: 4, SuspendedUntilUnixMillis: 9, Value: Value{
		IsExpired: true, DeletedAtUnixMillis: 5, RetainedUntilUnixMillis: 6, BlockBallot: 7, DeletionBallot: 8,
	}}
	encoded := append(append([]byte{1, 10, 0, 0, 0, 0, 0, 0, 0}, record.ID[:]...), 2)
	for field := range byte(7) {
		encoded = append(encoded, 3+field, 0, 0, 0, 0, 0, 0, 0)
	}
	return record, encoded
}

func TestStoredFormatIsStable(t *testing.T) {
	record, expected := newEncodedExample()
	if actual := EncodeList(10, []Record{record}); !bytes.Equal(actual, expected) {
		t.Errorf("actual=%x expected=%x", actual, expected)
	}
	if generation, records, err := DecodeList(expected); err != nil || generation != 10 || len(records) != 1 || records[0] != record {
		t.Errorf("generation=%d records=%+v err=%v", generation, records, err)
	}
	for _, invalid := range [][]byte{nil, expected[:len(expected)-1], append([]byte{2}, expected[1:]...)} {
		if _, _, err := DecodeList(invalid); !errors.Is(err, ErrInvalidRecords) {
			t.Errorf("data=%x err=%v, expected ErrInvalidRecords", invalid, err)
		}
	}
}

func FuzzDecodeList(f *testing.F) {
	_, seed := newEncodedExample()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		generation, records, err := DecodeList(data)
		if err != nil {
			return
		}
		encoded := EncodeList(generation, records)
		generation, records, err = DecodeList(encoded)
		if err != nil || len(encoded) != len(data) || !bytes.Equal(EncodeList(generation, records), encoded) {
			t.Fatalf("the encoding is not stable: err=%v", err)
		}
	})
}
