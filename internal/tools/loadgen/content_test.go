package loadgen

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

var wholeJob = Shard{Index: 0, Count: 1}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s: actual=%g expected=%g tolerance=%g", name, actual, expected, tolerance)
	}
}

func TestSizesFollowTheStandardDistribution(t *testing.T) {
	for size, unitBytes := range map[SizeClass]int64{SizeSmall: 1e3, SizeReal: 1e6} {
		content := NewContent(7, size)
		var totalBytes int64
		for index := range uint64(3000) {
			sizeBytes := content.GetSizeBytes(sectionCold | index)
			if totalBytes += sizeBytes; sizeBytes < 2*unitBytes || sizeBytes > 60*unitBytes {
				t.Fatalf("size=%s index=%d sizeBytes=%d", size, index, sizeBytes)
			}
		}
		checkNear(t, "mean size", float64(totalBytes)/3000/float64(unitBytes), 8.3, 0.05)
	}
}

func TestContentIsIncompressible(t *testing.T) {
	data := make([]byte, 8<<20)
	NewContent(1, SizeReal).Fill(data, 5, 0)
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	if compressedBytes := len(encoder.EncodeAll(data, nil)); compressedBytes < len(data)*999/1000 {
		t.Errorf("compressedBytes=%d sizeBytes=%d", compressedBytes, len(data))
	}
}

func TestComparisonDetectsAnyDifference(t *testing.T) {
	content := NewContent(1, SizeSmall)
	scratch := make([]byte, contentBlockBytes)
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.Uint64().Draw(t, "index")
		video := make([]byte, 40_000)
		content.Fill(video, index, 0)
		offset := rapid.IntRange(0, len(video)-16).Draw(t, "offset")
		part := video[offset:rapid.IntRange(offset+16, len(video)).Draw(t, "endOffset")]
		if !content.isEqual(part, index, int64(offset), scratch) {
			t.Fatal("a correct range differs")
		}
		if content.isEqual(part, index+1, int64(offset), scratch) || content.isEqual(part, index, int64(offset)+contentBlockBytes, scratch) {
			t.Fatal("a range equals that of another video or block")
		}
		part[rapid.IntRange(0, len(part)-1).Draw(t, "position")] ^= 1
		if content.isEqual(part, index, int64(offset), scratch) {
			t.Fatal("a flipped bit was not detected")
		}
	})
}

func TestLibraryShardsCombine(t *testing.T) {
	shape := LibraryShape{HotCount: 10, ReserveCount: 2, ColdCount: 50}
	createLibrary := func(seed uint64, shard Shard) *Library {
		library := NewLibrary(seed, SizeReal, shape, shard)
		for position, video := range library.Videos {
			library.Videos[position].ID[77] = byte(mixBits(video.Index))
		}
		return library
	}
	saveLibrary := func(library *Library) string {
		path := filepath.Join(t.TempDir(), "library")
		if err := library.Save(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	var paths []string
	for _, index := range []int{2, 0, 1, 0} {
		paths = append(paths, saveLibrary(createLibrary(9, Shard{index, 3})))
	}
	actual, err := LoadLibrary(paths...)
	if err != nil || !reflect.DeepEqual(actual, createLibrary(9, wholeJob)) || actual.GetShape() != shape {
		t.Fatalf("the combined shards differ from the whole library: err=%v", err)
	}
	if _, err := LoadLibrary(paths[0], saveLibrary(createLibrary(10, wholeJob))); err == nil || !strings.Contains(err.Error(), "seed=10") {
		t.Errorf("different seeds: err=%v", err)
	}
	if err := os.Truncate(paths[0], 200); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadLibrary(paths[0]); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("truncated file: err=%v", err)
	}
}

func TestParseShard(t *testing.T) {
	for text, expected := range map[string]Shard{"0/1": {0, 1}, " 3 / 12 ": {3, 12}, "1/1": {}, "-1/2": {}, "2": {}, "0/0": {}, "1/2x": {}} {
		if actual, err := ParseShard(text); actual != expected || (err == nil) != (expected.Count > 0) {
			t.Errorf("text=%q actual=%v expected=%v err=%v", text, actual, expected, err)
		}
	}
}

func FuzzDecodeLibrary(f *testing.F) {
	var valid bytes.Buffer
	_ = NewLibrary(1, SizeSmall, LibraryShape{1, 1, 1}, wholeJob).encode(&valid)
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		library, err := decodeLibrary(data)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		if err := library.encode(&encoded); err != nil || !bytes.Equal(encoded.Bytes(), data) {
			t.Fatalf("the encoding does not round-trip: err=%v", err)
		}
	})
}

func BenchmarkComparison(b *testing.B) {
	content := NewContent(1, SizeReal)
	var memory buffers
	content.Fill(memory.transfer[:], 1, 0)
	b.SetBytes(int64(len(memory.transfer)))
	for b.Loop() {
		content.isEqual(memory.transfer[:], 1, 0, memory.scratch[:])
	}
}
