package policy

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"testing"
	"time"
)

// newBusyEngine returns an engine under pressure at half-life 50, with heat for keys 1 to 20.
func newBusyEngine() *Engine {
	engine := NewEngine(Config{}, testStart)
	for poll := range 201 {
		for key := range uint32(20) {
			engine.RecordViews(newOldVideo(uint64(key+1)), float64(key+1), getTestTime(float64(poll)/4))
		}
		engine.ObservePressure(98, 100, getTestTime(float64(poll)/4))
	}
	return engine
}

// encodeSnapshotWithPin returns the snapshot of newBusyEngine with a pin for key 99, as releases up to 0.4.0 write it.
func encodeSnapshotWithPin() []byte {
	snapshot, headerBytes := newBusyEngine().EncodeSnapshot(), binary.Size(snapshotHeader{})
	binary.LittleEndian.PutUint32(snapshot[headerBytes-4:], 1)
	storedPin := appendFixedSize(nil, snapshotPin{Key: 99, UntilUnixMillis: getTestTime(1000).UnixMilli()})
	body := slices.Insert(snapshot[:len(snapshot)-4], headerBytes, storedPin...)
	return binary.LittleEndian.AppendUint32(body, computeChecksum(body))
}

func TestSnapshotPreservesRatesAcrossDowntime(t *testing.T) {
	original, restartTime := newBusyEngine(), getTestTime(55)
	restored := NewEngine(Config{}, restartTime)
	if _, err := restored.RestoreSnapshot(original.EncodeSnapshot(), restartTime); err != nil {
		t.Fatal(err)
	}
	for key := range uint64(22) {
		expected, actual := original.Explain(newOldVideo(key), nil, getTestTime(50)), restored.Explain(newOldVideo(key), nil, restartTime)
		if math.Abs(actual.ViewRate-expected.ViewRate) > 1e-4*expected.ViewRate || actual.ReleaseThreshold != expected.ReleaseThreshold {
			t.Errorf("key=%d actual=%+v expected=%+v", key, actual, expected)
		}
	}
}

func TestOutdatedSnapshotRestoresOnlyPins(t *testing.T) {
	snapshot := encodeSnapshotWithPin()
	for halfLife, now := range map[time.Duration]time.Time{DefaultHalfLife: getTestTime(70), time.Hour: getTestTime(50)} {
		engine := NewEngine(Config{HalfLife: halfLife}, now)
		info, err := engine.RestoreSnapshot(snapshot, now)
		if err != nil {
			t.Fatal(err)
		}
		if rate := engine.Explain(newOldVideo(20), nil, now).ViewRate; rate != 0 || !info.Pins[99].Equal(getTestTime(1000)) {
			t.Errorf("halfLife=%s viewRate=%g pins=%v", halfLife, rate, info.Pins)
		}
	}
}

func TestDamagedSnapshotIsRejected(t *testing.T) {
	snapshot, engine := encodeSnapshotWithPin(), NewEngine(Config{}, testStart)
	for index := range snapshot {
		flipped := slices.Clone(snapshot)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, snapshot[:index]} {
			if _, err := engine.RestoreSnapshot(damaged, testStart); !errors.Is(err, ErrInvalidSnapshot) {
				t.Fatalf("index=%d length=%d err=%v", index, len(damaged), err)
			}
		}
	}
	if engine.table.GetEntryCount() != 0 {
		t.Error("a rejected snapshot changed the engine")
	}
}

func FuzzRestoreSnapshot(f *testing.F) {
	snapshot := encodeSnapshotWithPin()
	f.Add(snapshot[:len(snapshot)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		engine, now := NewEngine(Config{}, testStart), getTestTime(50)
		if _, err := engine.RestoreSnapshot(binary.LittleEndian.AppendUint32(slices.Clone(body), computeChecksum(body)), now); err != nil {
			return
		}
		// Marshal fails on NaN and infinity.
		explanation := engine.Explain(newOldVideo(1), nil, now)
		explanation.PinnedUntil = time.Time{}
		if _, err := json.Marshal(explanation); err != nil {
			t.Fatal(err)
		}
		if _, err := NewEngine(Config{}, now).RestoreSnapshot(engine.EncodeSnapshot(), now); err != nil {
			t.Fatal(err)
		}
	})
}
