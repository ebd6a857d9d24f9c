package placement

import (
	"cmp"
	"slices"
)

// computeShares divides total in proportion to positive weights, with no share
// above limit. The shares sum to less than total only if all reach the limit.
func computeShares(weights []float64, total, limit float64) []float64 {
	order := sortIndexesDescending(weights)
	// Summing from the lightest avoids the cancellation that subtraction has.
	remainingWeights := make([]float64, len(order)+1)
	for rank, index := range slices.Backward(order) {
		remainingWeights[rank] = remainingWeights[rank+1] + weights[index]
	}
	shares := make([]float64, len(weights))
	for rank, index := range order {
		shares[index] = min(limit, total*(weights[index]/remainingWeights[rank]))
		total -= shares[index]
	}
	return shares
}

// apportionCount is computeShares in integers, by the largest remainder method.
func apportionCount(weights []float64, total, limit int) []int {
	remainders := computeShares(weights, float64(total), float64(limit))
	counts := make([]int, len(weights))
	for index, share := range remainders {
		counts[index] = int(share)
		remainders[index] -= float64(counts[index])
		total -= counts[index]
	}
	for _, index := range sortIndexesDescending(remainders) {
		if total > 0 && counts[index] < limit {
			counts[index]++
			total--
		}
	}
	return counts
}

func sortIndexesDescending(values []float64) []int {
	indexes := make([]int, len(values))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(values[b], values[a]) })
	return indexes
}
