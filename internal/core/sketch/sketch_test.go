package sketch

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
)

func buildSketch(cellCount int, sets ...[]uint64) Sketch {
	built := New(cellCount)
	Add(built, slices.Concat(sets...))
	return built
}

func drawElements(random *rand.Rand, count int) []uint64 {
	elements := make([]uint64, count)
	for index := range elements {
		elements[index] = random.Uint64N(1 << 35)
	}
	return elements
}

func haveSameElements(left, right []uint64) bool {
	return slices.Equal(slices.Sorted(slices.Values(left)), slices.Sorted(slices.Values(right)))
}

func TestGetCellCountSufficesForItsDifference(t *testing.T) {
	const trialCount = 500
	random := rand.New(rand.NewPCG(1, 2))
	for _, differenceCount := range []int{0, 1, 2, 10, 40, 100, 300, 1000} {
		failureCount := 0
		for range trialCount {
			common, differing := drawElements(random, 100), drawElements(random, differenceCount)
			leftCount, cellCount := random.IntN(differenceCount+1), GetCellCount(differenceCount)
			leftOnly, rightOnly, isComplete := Decode[uint64](buildSketch(cellCount, common, common[:5], differing[:leftCount]),
				buildSketch(cellCount, differing[leftCount:], common[:5], common))
			if !isComplete {
				failureCount++
			} else if !haveSameElements(leftOnly, differing[:leftCount]) || !haveSameElements(rightOnly, differing[leftCount:]) {
				t.Fatalf("leftOnly=%v rightOnly=%v differing=%v leftCount=%d", leftOnly, rightOnly, differing, leftCount)
			}
		}
		if failureCount > trialCount/100 {
			t.Errorf("differenceCount=%d failureCount=%d trialCount=%d", differenceCount, failureCount, trialCount)
		}
	}
}

func TestDecodeReportsIncompleteDifference(t *testing.T) {
	for name, left := range map[string]Sketch{
		"too many elements": buildSketch(48, drawElements(rand.New(rand.NewPCG(1, 2)), 49)),
		"a repeated one":    buildSketch(48, []uint64{7, 7}),
		"another size":      New(52),
	} {
		if _, _, isComplete := Decode[uint64](left, New(48)); isComplete {
			t.Errorf("%s: the difference is complete", name)
		}
	}
}

// Nodes of different releases must build equal sketches. The checksum of 0 is the first output of SplitMix64.
func TestEncodingIsStable(t *testing.T) {
	const empty, filled = "00000000000000000000000000000000", "0000000000000000afcd1d7b39a820e2"
	expected := empty + filled + empty + filled + filled + empty + empty + filled
	if actual := hex.EncodeToString(buildSketch(8, []uint64{0}).Encode()); actual != expected {
		t.Errorf("actual=%s expected=%s", actual, expected)
	}
}

func FuzzParse(f *testing.F) {
	encoded := buildSketch(8, []uint64{1, 2}).Encode()
	f.Add(encoded)
	f.Add(encoded[1:])
	f.Add(slices.Concat(make([]byte, 2*CellBytes), buildSketch(8, []uint64{1}).Encode()[2*CellBytes:]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := Parse(encoded)
		if err != nil {
			return
		}
		leftOnly, rightOnly, isComplete := Decode[uint64](parsed, New(len(parsed)))
		Add(parsed, rightOnly)
		if isComplete && !slices.Equal(parsed, buildSketch(len(parsed), leftOnly)) {
			t.Errorf("leftOnly=%v and rightOnly=%v do not give the sketch", leftOnly, rightOnly)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	elements, target := drawElements(rand.New(rand.NewPCG(1, 2)), 5000), New(100)
	for b.Loop() {
		Add(target, elements)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(elements)), "ns/element")
}
