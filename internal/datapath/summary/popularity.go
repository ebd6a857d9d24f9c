package summary

import (
	"cmp"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// roundWeight is the weight of one round in a video's mean load, which so covers about 8 s.
	roundWeight = 1.0 / 16
	// A further node has to fetch and cache the video, so it must get at least this much of it.
	minNodeViewsPerSecond = 0.5
	minNodeBytesPerSecond = 2 << 20
	// A video is shared once each node that would cache it gets this many starts, and the region minSharedStartsPerSecond.
	// A prefetch counts like a view, because either saves a connection at a home node.
	minSharedNodeStartsPerSecond = 0.1
	minSharedStartsPerSecond     = 10
	// maxSharedCacheShare bounds the part of each cache that shared videos take.
	maxSharedCacheShare = 0.5

	maxEstimateCount = 4096
	maxPopularCount  = 1024
)

// popularity estimates the load of a region's busiest videos. Its zero value knows of none.
type popularity struct {
	estimates []wire.LoadSample // In descending order of load.
	// totalBytesPerSecond includes the videos without an estimate.
	totalBytesPerSecond float64
}

// addRound takes over the samples of one round, in a region of nodeCount nodes.
func (state *popularity) addRound(samples []wire.LoadSample, nodeCount int) {
	samples = reduceSamples(samples, len(samples))
	roundTotal := 0.0
	for _, sample := range samples {
		roundTotal += float64(sample.BytesPerSecond)
	}
	// A sudden load counts by half at once, which getMaxNodeShare allows for.
	state.totalBytesPerSecond = max(state.totalBytesPerSecond*(1-roundWeight)+roundTotal*roundWeight, roundTotal/2)
	previous := make(map[uint64]int, len(state.estimates))
	for index := range state.estimates {
		scaleSample(&state.estimates[index], 1-roundWeight)
		previous[state.estimates[index].Hash] = index
	}
	for _, sample := range samples {
		index, isKnown := previous[sample.Hash]
		if !isKnown {
			index = len(state.estimates)
			state.estimates = append(state.estimates, wire.LoadSample{Hash: sample.Hash, SizeBytes: sample.SizeBytes})
		}
		estimate := &state.estimates[index]
		estimate.BytesPerSecond += sample.BytesPerSecond * roundWeight
		estimate.StartsPerSecond += sample.StartsPerSecond * roundWeight
		if float64(sample.BytesPerSecond) >= roundTotal/float64(2*nodeCount) { // A smaller sample is mostly noise.
			estimate.BytesPerSecond = max(estimate.BytesPerSecond, sample.BytesPerSecond/2)
			estimate.StartsPerSecond = max(estimate.StartsPerSecond, sample.StartsPerSecond/2)
		}
	}
	state.estimates = slices.DeleteFunc(state.estimates, func(estimate wire.LoadSample) bool {
		return estimate.BytesPerSecond < samplingBytes*roundWeight/2
	})
	slices.SortFunc(state.estimates, func(left, right wire.LoadSample) int { return cmp.Compare(right.BytesPerSecond, left.BytesPerSecond) })
	state.estimates = state.estimates[:min(len(state.estimates), maxEstimateCount)]
}

// getMaxNodeShare returns the most of a node's mean load that one video may give it. Videos overlap at random, so the excess
// of the busiest node grows with this share, and with the logarithm of nodeCount.
func getMaxNodeShare(nodeCount int) float64 { return 1 / (1 + math.Log(float64(nodeCount))) }

// listPopularVideos returns the videos that need more than their preferred holder, in a region of nodeCount nodes
// that have cacheBytes each.
func (state *popularity) listPopularVideos(nodeCount int, cacheBytes int64) (videos []wire.PopularVideo) {
	nodeLoadLimit := max(getMaxNodeShare(nodeCount)*state.totalBytesPerSecond/float64(nodeCount), minNodeBytesPerSecond)
	sharingThreshold := max(minSharedNodeStartsPerSecond*float64(nodeCount)/routing.HomeNodeCount, minSharedStartsPerSecond)
	freeSharedBytes := int64(maxSharedCacheShare * routing.HomeNodeCount * float64(cacheBytes))
	for _, estimate := range state.estimates {
		load := float64(estimate.BytesPerSecond)
		viewsPerSecond := load/float64(estimate.SizeBytes+requestLoadBytes) - 1 // A single view counts as up to one a second.
		video := wire.PopularVideo{
			Hash:      estimate.Hash,
			NodeCount: int(max(min(load/nodeLoadLimit+1, viewsPerSecond/minNodeViewsPerSecond, float64(nodeCount)), 1)),
			IsShared:  float64(estimate.StartsPerSecond)-1 >= sharingThreshold && estimate.SizeBytes <= freeSharedBytes,
		}
		if video.IsShared {
			freeSharedBytes -= estimate.SizeBytes
		}
		if (video.NodeCount > 1 || video.IsShared) && len(videos) < maxPopularCount {
			videos = append(videos, video)
		}
	}
	slices.SortFunc(videos, func(left, right wire.PopularVideo) int { return cmp.Compare(left.Hash, right.Hash) })
	return videos
}
