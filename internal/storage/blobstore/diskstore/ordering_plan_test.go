package diskstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

// simulateOrdering appends fragments of sizeBytes in the order of arrivals, far apart, and surveys as a volume does.
func simulateOrdering(arrivals []int, sizeBytes int64) (copyCount, runCount int) {
	var fragments []storedFragment
	var logEnd int64
	var progress bucketProgress
	getRank := func(fragment storedFragment) int { return int(fragment.ID[0])<<8 | int(fragment.ID[1]) }
	for _, rank := range arrivals {
		logEnd += 2*maxLoadGapBytes + sizeBytes
		added := storedFragment{segmentRange: segmentRange{byteRange: byteRange{logEnd - sizeBytes, logEnd}}}
		added.ID[0], added.ID[1] = byte(rank>>8), byte(rank)
		index, _ := slices.BinarySearchFunc(fragments, rank, func(fragment storedFragment, rank int) int { return cmp.Compare(getRank(fragment), rank) })
		fragments = slices.Insert(fragments, index, added)
		if progress.currentCount, progress.previousCount = uint32(len(fragments)), uint32(len(fragments)); !progress.needsSurvey() {
			continue
		}
		progress.orderedCount, logEnd = progress.currentCount, logEnd+2*maxLoadGapBytes
		for _, step := range planOrderingSteps(fragments) {
			for index := range step {
				step[index].byteRange = byteRange{logEnd, logEnd + sizeBytes}
				logEnd, copyCount = logEnd+sizeBytes, copyCount+1
			}
		}
	}
	for ; len(fragments) > 0; runCount++ {
		length, _ := measureRun(fragments)
		fragments = fragments[length:]
	}
	return copyCount, runCount
}

func TestOrderingCopiesFewTimes(t *testing.T) {
	const fragmentCount = 4000
	for _, sizeBytes := range []int64{66 << 10, 200 << 10, 570_000} {
		for _, latePercent := range []int{0, 5, 100} {
			// A late fragment arrives after up to 1000 of its successors.
			random, arrivals, arrivalTimes := rand.New(rand.NewPCG(1, 0)), make([]int, fragmentCount), make([]int, fragmentCount)
			for rank := range arrivals {
				if arrivals[rank], arrivalTimes[rank] = rank, rank; random.IntN(100) < latePercent {
					arrivalTimes[rank] += random.IntN(1000)
				}
			}
			slices.SortStableFunc(arrivals, func(left, right int) int { return cmp.Compare(arrivalTimes[left], arrivalTimes[right]) })
			copyCount, runCount := simulateOrdering(arrivals, sizeBytes)
			maxCopyCount := map[int]int{0: 1.2 * fragmentCount, 5: 2 * fragmentCount, 100: 8 * fragmentCount}[latePercent]
			t.Logf("sizeBytes=%d latePercent=%d copiesPerFragment=%.2f fragmentsPerRun=%.1f", sizeBytes, latePercent,
				float64(copyCount)/fragmentCount, fragmentCount/float64(runCount))
			if copyCount > maxCopyCount || runCount > fragmentCount/4 {
				t.Errorf("copyCount=%d maxCopyCount=%d runCount=%d maxRunCount=%d", copyCount, maxCopyCount, runCount, fragmentCount/4)
			}
		}
	}
}
