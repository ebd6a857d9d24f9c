package clustermap_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

func areMapsEqual(a, b *clustermap.Map) bool { return reflect.DeepEqual(a.Clone(), b.Clone()) }

// buildHistory returns successive maps that change every kind of field.
func buildHistory(t testing.TB) []*clustermap.Map {
	first := createMap(t, 3, 4)
	second := planChange(t, first, placement.Change{Drain: []string{"east-0"}})
	third := planChange(t, second, placement.Change{Add: []placement.NodeSpec{{Name: "west-é", Region: "west"}}, Grow: true, MarkDown: []string{"east-0"}})
	fourth := third.Clone()
	fourth.Epoch, fourth.IsDemotionPaused, fourth.Controllers = clustermap.NewEpoch(3, 1), true, nil
	unfinalized := first.Clone()
	unfinalized.FormatVersion = clustermap.MinFormatVersion
	withSettings := first.Clone()
	withSettings.PutSetting(clustermap.Setting{Key: "b", Node: 2, Value: "1"})
	withSettings.PutSetting(clustermap.Setting{Key: "b", Node: clustermap.NoNode, Value: "2"})
	withSettings.PutSetting(clustermap.Setting{Key: "a", Node: 0, Value: "3"})
	withWeights := withSettings.Clone()
	withWeights.GatewayWeights = []uint32{7}
	withWeights.PutSetting(clustermap.Setting{Key: "b", Node: clustermap.NoNode})
	return append([]*clustermap.Map{first, second, third, fourth, unfinalized, withSettings, withWeights}, buildExchangeHistory(t)...)
}

func TestEncodingRoundTrips(t *testing.T) {
	history := buildHistory(t)
	for _, from := range history {
		encoded := from.Encode()
		if decoded, err := clustermap.Decode(encoded); err != nil || !areMapsEqual(decoded, from) {
			t.Errorf("epoch=%d: err=%v", from.Epoch, err)
		}
		for _, to := range history {
			if applied, err := from.ApplyDelta(clustermap.EncodeDelta(from, to)); err != nil || !areMapsEqual(applied, to) {
				t.Errorf("delta from epoch %d to %d: err=%v", from.Epoch, to.Epoch, err)
			}
		}
		if !bytes.Equal(from.Encode(), encoded) {
			t.Errorf("ApplyDelta modified its base: epoch=%d", from.Epoch)
		}
	}
}

// Maps are persisted, so every release must read these bytes.
func TestMapOfFormatVersion1IsRaisedOnDecoding(t *testing.T) {
	m := &clustermap.Map{ClusterID: "c", Epoch: 2, UploadWidth: 3, Regions: [3]string{"x", "y", "z"}, IsDemotionPaused: true}
	m.FormatVersion = 1
	m.Controllers = []clustermap.Controller{{Name: "k", Region: 1, PeerURL: "p"}}
	m.Groups = []clustermap.Group{{UploadWeight: 100, Created: 1, Version: 2}}
	for index := range 10 {
		name := string(rune('0' + index))
		m.Machines = append(m.Machines, name)
		m.Nodes = append(m.Nodes, clustermap.Node{Name: name, Region: index / 3 % 3, Machine: index, Weight: 5})
		m.Groups[0].Slots = append(m.Groups[0].Slots, clustermap.Slot{Node: clustermap.NodeIndex(index), Previous: clustermap.NoNode})
	}
	m.Nodes[9].State, m.Nodes[9].Address, m.Nodes[9].URL = clustermap.StateDraining, "a", "u"
	m.Groups[0].Slots, m.Groups[0].Slots[0].Previous = m.Groups[0].Slots[:9], 9
	const expected = "43524d4601000163020301780179017a010a010130010131010132010133010134010135010136010137010138010139000a" +
		"0101300000000500000000000101310001000500000000000101320002000500000000000101330103000500000000000101" +
		"3401040005000000000001013501050005000000000001013602060005000000000001013702070005000000000001013802" +
		"08000500000000000101390009000501016100017500000101016b010000017000010100640102ff030109020406080a0c0e" +
		"1000c036e7e2"
	if actual := hex.EncodeToString(m.Encode()); actual != expected {
		t.Fatalf("actual=%s", actual)
	}
	decoded, err := clustermap.Decode(m.Encode())
	m.FormatVersion = clustermap.MinFormatVersion
	if err != nil || !areMapsEqual(decoded, m) {
		t.Fatalf("decoded=%+v err=%v, expected the same map with formatVersion=%d", decoded, err, m.FormatVersion)
	}
	if actual := hex.EncodeToString(decoded.Encode()); actual != expected || !decoded.WasRaised() {
		t.Errorf("encoded=%s wasRaised=%t, expected the stored bytes", actual, decoded.WasRaised())
	}
	next, err := decoded.ApplyDelta(clustermap.EncodeDelta(decoded, decoded.RaiseFormatVersion(clustermap.MinFormatVersion)))
	if err != nil || next.WasRaised() || next.FormatVersion != clustermap.MinFormatVersion {
		t.Errorf("next=%+v err=%v, expected it to record the raise", next, err)
	}
}

func TestDamagedBytesAreRejected(t *testing.T) {
	encoded := createMap(t, 3, 3).Encode()
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, encoded[:offset], appendChecksum(encoded[:min(offset, len(encoded)-5)])} {
			if _, err := clustermap.Decode(damaged); !errors.Is(err, clustermap.ErrCorrupt) {
				t.Fatalf("offset=%d: err=%v", offset, err)
			}
		}
	}
}

func TestLaterFormatVersionIsUnsupportedAndNotCorrupt(t *testing.T) {
	later := createMap(t, 3, 3).Clone()
	later.FormatVersion++
	_, err := clustermap.Decode(later.Encode())
	if !errors.Is(err, clustermap.ErrUnsupportedFormat) || errors.Is(err, clustermap.ErrCorrupt) {
		t.Errorf("formatVersion=%d: err=%v", later.FormatVersion, err)
	}
}

func TestDeltaNeedsItsOwnBase(t *testing.T) {
	history := buildHistory(t)
	foreign := history[0].Clone()
	foreign.ClusterID = "other"
	diverged := history[0].Clone()
	diverged.Groups[0].Slots[0], diverged.Groups[0].Slots[1] = diverged.Groups[0].Slots[1], diverged.Groups[0].Slots[0]
	for _, base := range []*clustermap.Map{history[1], foreign, diverged} {
		if _, err := base.ApplyDelta(clustermap.EncodeDelta(history[0], history[2])); !errors.Is(err, clustermap.ErrBaseMismatch) {
			t.Errorf("clusterID=%s epoch=%d: err=%v", base.ClusterID, base.Epoch, err)
		}
	}
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(data), crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

// checkUsable verifies that an accepted map round-trips and answers every query.
func checkUsable(t *testing.T, m *clustermap.Map) {
	if again, err := clustermap.Decode(m.Encode()); err != nil || !areMapsEqual(again, m) {
		t.Fatalf("accepted map does not round-trip: err=%v", err)
	}
	for node := range clustermap.NodeIndex(len(m.Nodes)) {
		for _, group := range append(m.GetNodeGroups(node), m.SampleUploadGroup(node, rand.New(rand.NewPCG(1, 2)))) {
			if !m.IsStripeDurable(group, m.GetAllSlots(0)) {
				t.Fatalf("accepted map has a group that is not durable: group=%d", group)
			}
		}
	}
}

// The fuzz targets add the checksum themselves, so that mutations reach the parser.
func FuzzDecode(f *testing.F) {
	for _, m := range buildHistory(f) {
		encoded := m.Encode()
		f.Add(encoded[:len(encoded)-4])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := clustermap.Decode(appendChecksum(data)); err == nil {
			checkUsable(t, m)
		}
	})
}

func FuzzApplyDelta(f *testing.F) {
	history := buildHistory(f)
	for _, m := range history {
		encoded := clustermap.EncodeDelta(history[1], m)
		f.Add(encoded[:len(encoded)-4])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := history[1].ApplyDelta(appendChecksum(data)); err == nil {
			checkUsable(t, m)
		}
	})
}

func BenchmarkMapOf2400Nodes(b *testing.B) {
	m := createMap(b, 9, 800)
	encoded, delta := m.Encode(), clustermap.EncodeDelta(m, planChange(b, m, placement.Change{MarkDown: []string{"east-0"}}))
	runDecoder := func(name string, data []byte, decode func([]byte) (*clustermap.Map, error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decode(data); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data)), "encoded-bytes")
		})
	}
	runDecoder("Decode", encoded, clustermap.Decode)
	runDecoder("ApplyDelta", delta, m.ApplyDelta)
	b.Run("SampleUploadGroup", func(b *testing.B) {
		for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
			m.SampleUploadGroup(0, random)
		}
	})
	b.Run("IsStripeDurable", func(b *testing.B) {
		for b.Loop() {
			m.IsStripeDurable(0, m.GetAllSlots(0))
		}
	})
}
