package latency

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// NoIndex is the index of no source.
const NoIndex = -1

// A cost is 0 for a healthy source, and otherwise the sum of a prediction and of these penalties.
const (
	sameMachinePenalty = time.Hour
	silencePenalty     = 2 * sameMachinePenalty
	failurePenalty     = 2 * silencePenalty
	hangPenalty        = 2 * failurePenalty // A request to a hung source takes longer to fail.
)

// computeCost returns 0 for every source within slowLimit, so that noise does not move load between healthy sources.
func (source *Source) computeCost(slowLimit, now time.Duration) time.Duration {
	source.ProbeIfSilent(now)
	prediction, silence := source.predictLatency(slowLimit, now), source.getLongestSilence(now)
	failureAge := min(source.failedAt.getAge(now, never), AvoidancePeriod) // If all have failed, each gets its turn.
	isSilent := silence >= source.model.getLateLimit()
	switch {
	case silence >= AvoidancePeriod:
		return hangPenalty - failureAge
	case failureAge < AvoidancePeriod && isSilent: // If all have failed, the oldest failure must not attract every request to a hung source.
		return failurePenalty + silencePenalty - failureAge
	case failureAge < AvoidancePeriod:
		return failurePenalty - failureAge
	case isSilent:
		return silencePenalty + prediction
	case prediction > slowLimit || source.isAboveLoadBound():
		return prediction
	}
	return 0
}

// IsHealthy reports whether the source is neither slow, silent, failed nor above the load bound.
func (source *Source) IsHealthy(now time.Duration) bool {
	return source.computeCost(source.model.getSlowLimit(), now) == 0
}

// Rank sorts items, which are in the caller's order of preference. The healthy ones keep that order. The slow ones follow by
// their predicted latency, then the silent ones, those that have failed, and those that have been silent for AvoidancePeriod.
func Rank[Item any](items []Item, getSource func(Item) *Source, now time.Duration) {
	computeCost := func(item Item) time.Duration {
		source := getSource(item)
		return source.computeCost(source.model.getSlowLimit(), now)
	}
	slices.SortStableFunc(items, func(left, right Item) int { return cmp.Compare(computeCost(left), computeCost(right)) })
}

// Choice is the set of sources that can answer a request.
type Choice struct {
	Sources []*Source // of one Model, and not empty
	// Preferred has the indexes in Sources that answer at a lower cost, best first.
	Preferred []int
}

// Select returns the index of the first healthy source of Preferred, or else that of the next healthy one in rotation, or else
// that of the best by Rank. It avoids the machine of excludedIndex, which may be NoIndex, and returns that index only if there is no other.
//
// A source at k times the slow limit keeps 1/k³ of its turns, so a short stall is soon forgotten, and no load moves all at once.
func (choice Choice) Select(excludedIndex int, now time.Duration) int {
	model := choice.Sources[0].model
	drawCount := model.drawCount.Add(1)
	const goldenRatio = 0x9e3779b97f4a7c15 // Its multiples are evenly distributed, also along every stride.
	uniform := float64(drawCount*goldenRatio>>11+1) / (1 << 53)
	slowLimit := time.Duration(float64(model.getSlowLimit()) / math.Cbrt(uniform))

	bestIndex, bestCost := excludedIndex, never
	isAcceptable := func(index int) bool {
		if index == excludedIndex {
			return false
		}
		source := choice.Sources[index]
		cost := source.computeCost(slowLimit, now)
		if excludedIndex != NoIndex && source.machine == choice.Sources[excludedIndex].machine {
			cost += sameMachinePenalty
		}
		if cost < bestCost {
			bestIndex, bestCost = index, cost
		}
		return cost == 0
	}
	if slices.ContainsFunc(choice.Preferred, isAcceptable) {
		return bestIndex
	}
	for distance := range uint64(len(choice.Sources)) {
		if isAcceptable(int((drawCount + distance) % uint64(len(choice.Sources)))) {
			model.drawCount.Add(distance) // Otherwise the successor of a slow source would get its turns too.
			break
		}
	}
	return bestIndex
}
