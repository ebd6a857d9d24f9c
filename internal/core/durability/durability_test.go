package durability

import (
	"math/bits"
	"testing"

	"pgregory.net/rapid"
)

const regionCount = 3

// countRemainingByBruteForce is the reference: it tries every region and every
// pair of machines numbered below machineCount.
func countRemainingByBruteForce(holders []Holder, machineCount int) int {
	worstCount := MaxFragmentCount
	for region := range regionCount {
		for first := range machineCount {
			for second := range first {
				var fragments uint64
				for _, holder := range holders {
					if holder.Region != region && holder.Machine != first && holder.Machine != second {
						fragments |= 1 << holder.Fragment
					}
				}
				worstCount = min(worstCount, bits.OnesCount64(fragments))
			}
		}
	}
	return worstCount
}

func findReferenceMismatch(holders []Holder, machineCount int) (remainingCount int, isMismatch bool) {
	remainingCount = countRemainingByBruteForce(holders, machineCount)
	// The missing holders fit the budget exactly if some fault removes them all.
	return remainingCount, !IsDurable(holders, remainingCount) || IsDurable(holders, remainingCount+1) ||
		IsWithinFaultBudget(holders) != (remainingCount == 0)
}

// buildStripe returns one fragment per machine, with counts[region] machines per region.
func buildStripe(counts ...int) []Holder {
	var holders []Holder
	for region, count := range counts {
		for range count {
			holders = append(holders, Holder{Region: region, Machine: len(holders), Fragment: len(holders)})
		}
	}
	return holders
}

func buildReplicas(counts ...int) []Holder {
	holders := buildStripe(counts...)
	for index := range holders {
		holders[index].Fragment = 0
	}
	return holders
}

func TestDocumentedLayouts(t *testing.T) {
	for name, testCase := range map[string]struct {
		holders  []Holder
		k        int
		expected bool
	}{
		"none":              {nil, 1, false},
		"1+1+1":             {buildReplicas(1, 1, 1), 1, false},
		"2+1+1":             {buildReplicas(2, 1, 1), 1, false},
		"2+2+1":             {buildReplicas(2, 2, 1), 1, true},
		"3+2+0":             {buildReplicas(3, 2, 0), 1, false},
		"3+3+0":             {buildReplicas(3, 3, 0), 1, true},
		"9+0+0":             {buildReplicas(9), 1, false},
		"15 of 9+9+8":       {buildStripe(9, 9, 8), 15, true},
		"15 of 9+8+8":       {buildStripe(9, 8, 8), 15, false},
		"15 of 9+9+0":       {buildStripe(9, 9, 0), 15, false},
		"39 of 21+21+20":    {buildStripe(21, 21, 20), 39, true},
		"two on a machine":  {append(buildReplicas(2, 1, 1), Holder{Region: 1, Machine: 2}), 1, false},
		"fragment index 64": {append(buildReplicas(2, 1, 1), Holder{Region: 1, Machine: 9, Fragment: 64}), 1, false},
		"fragment index -1": {append(buildReplicas(2, 1, 1), Holder{Region: 1, Machine: 9, Fragment: -1}), 1, false},
	} {
		if actual := IsDurable(testCase.holders, testCase.k); actual != testCase.expected {
			t.Errorf("%s: actual=%t expected=%t", name, actual, testCase.expected)
		}
	}
}

// Every assignment of fragments to machines, with duplicates and shared machines.
func TestSmallLayoutsMatchTheReferenceExhaustively(t *testing.T) {
	for _, shape := range []struct{ machineCount, fragmentCount int }{{15, 1}, {9, 2}, {6, 3}} {
		var holders []Holder
		for assignment := range 1 << (shape.machineCount * shape.fragmentCount) {
			holders = holders[:0]
			for remaining := uint(assignment); remaining != 0; remaining &= remaining - 1 {
				bit := bits.TrailingZeros(remaining)
				machine := bit % shape.machineCount
				holders = append(holders, Holder{Region: machine % regionCount, Machine: machine, Fragment: bit / shape.machineCount})
			}
			if remainingCount, isMismatch := findReferenceMismatch(holders, shape.machineCount); isMismatch {
				t.Fatalf("holders=%v: expected remainingCount=%d", holders, remainingCount)
			}
		}
	}
}

func TestLargeLayoutsMatchTheReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machineCount := rapid.IntRange(2, 100).Draw(t, "machineCount")
		fragmentCount := rapid.IntRange(1, MaxFragmentCount).Draw(t, "fragmentCount")
		holders := make([]Holder, rapid.IntRange(0, 200).Draw(t, "holderCount"))
		for index := range holders {
			machine := rapid.IntRange(0, machineCount-1).Draw(t, "machine")
			holders[index] = Holder{Region: machine % regionCount, Machine: machine, Fragment: rapid.IntRange(0, fragmentCount-1).Draw(t, "fragment")}
		}
		if remainingCount, isMismatch := findReferenceMismatch(holders, machineCount); isMismatch {
			t.Fatalf("holders=%v: expected remainingCount=%d", holders, remainingCount)
		}
	})
}

func TestChecksDoNotAllocate(t *testing.T) {
	holders := buildStripe(21, 21, 21)
	if count := testing.AllocsPerRun(10, func() { _, _ = IsDurable(holders, 39), IsWithinFaultBudget(holders) }); count > 0 {
		t.Errorf("allocationCount=%v", count)
	}
}

func BenchmarkIsDurable(b *testing.B) {
	for _, layout := range []struct {
		name    string
		holders []Holder
		k       int
	}{{"replicas", buildReplicas(2, 2, 2), 1}, {"stripe", buildStripe(9, 9, 9), 15}} {
		b.Run(layout.name, func(b *testing.B) {
			for b.Loop() {
				IsDurable(layout.holders, layout.k)
			}
		})
		b.Run(layout.name+"-reference", func(b *testing.B) {
			for b.Loop() {
				countRemainingByBruteForce(layout.holders, len(layout.holders))
			}
		})
	}
}
