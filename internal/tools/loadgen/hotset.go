package loadgen

import (
	"math/rand/v2"
	"sort"
)

// hotSet maps Zipf ranks to videos as a pure function of time, so all instances of a run agree on it
// without communicating.
//
// It drifts in steps. Each step gives one rank to the next reserve video; the ranks are replaced in a fixed
// random order, so a cold video can enter at any popularity.
type hotSet struct {
	initial, reserve   []Video
	cumulativeShares   []float64 // by rank; the last is 1
	replacementIndexes []int     // by rank: its position in the replacement order
	reserveOffset      int
	regionRate         float64 // reads per second of the whole set in one region
	stepRate           float64 // drift steps per second
}

func newHotSet(initial, reserve []Video, regionRate, stepRate float64, runSeed uint64) *hotSet {
	random := rand.New(rand.NewPCG(runSeed, 0))
	set := &hotSet{
		initial: initial, reserve: reserve, regionRate: regionRate, stepRate: stepRate,
		cumulativeShares:   make([]float64, len(initial)),
		replacementIndexes: random.Perm(len(initial)),
		reserveOffset:      random.IntN(max(1, len(reserve))),
	}
	var weightSum float64
	for rank := range initial {
		weightSum += 1 / float64(rank+1)
		set.cumulativeShares[rank] = weightSum
	}
	for rank := range initial {
		set.cumulativeShares[rank] /= weightSum
	}
	return set
}

func (set *hotSet) drawRank(random *rand.Rand) int {
	return sort.SearchFloat64s(set.cumulativeShares, random.Float64())
}

// getVideo returns the video that has a rank at a time, in seconds since the start of the warm-up,
// and whether it is hot by the measurement rules in a region that has sustained that share of regionRate.
func (set *hotSet) getVideo(rank int, seconds, sustainedShare float64) (video *Video, isHot bool) {
	video, entrySeconds := &set.initial[rank], 0.0
	if laterStepCount := int(seconds*set.stepRate) - set.replacementIndexes[rank] - 1; laterStepCount >= 0 {
		step := set.replacementIndexes[rank] + laterStepCount/len(set.initial)*len(set.initial)
		video = &set.reserve[(set.reserveOffset+step)%len(set.reserve)]
		entrySeconds = float64(step+1) / set.stepRate
	}
	readRate := sustainedShare * set.regionRate * set.cumulativeShares[0] / float64(rank+1)
	return video, readRate >= hotReadRate && seconds-entrySeconds >= HotAge.Seconds()
}
