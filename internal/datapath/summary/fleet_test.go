package summary

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// feedModel sends the standard mix of real-size videos to the best nodes of one region, and feeds the load back into their
// ranking as rounds do. It has no network and no caches.
type feedModel struct {
	nodeCount      int
	readsPerSecond float64
	// viralReadsPerSecond is added for one video, from the middle of the run on.
	viralReadsPerSecond float64
	sessionLength       int // The videos of one viewer, who starts without connections.
	hasViewers          bool
	// prefetchShare is the share of the reads that take only the first chunk.
	prefetchShare float64

	summary wire.RegionSummary
}

type feedResult struct {
	// maxLoadRatio is the bytes of the busiest node over the mean, in the last 10 s.
	maxLoadRatio       float64
	connectionsPerRead float64
	// hotBytesPerNode is the mean size of the hot videos that one node has served in the last 10 s.
	hotBytesPerNode float64
}

func (*feedModel) GetCondition(clustermap.NodeIndex) routing.Condition { return routing.Healthy }

func (model *feedModel) GetSpread(_ int, id videoid.ID) routing.Spread {
	return findSpread(&model.summary, id)
}

func generateVideos(random *rand.Rand, clusterMap *clustermap.Map, count int) (ids []videoid.ID) {
	for range count {
		// A bounded Pareto distribution from 2 to 60 MB, with a mean of about 8.3.
		const shape = 0.76
		sizeBytes := 2e6 * math.Pow(1-random.Float64()*(1-math.Pow(30, -shape)), -1/shape)
		ids = append(ids, issueID(random.Int(), random.IntN(len(clusterMap.Groups)), int64(sizeBytes)))
	}
	return ids
}

func (model *feedModel) run(clusterMap *clustermap.Map, seed uint64) (result feedResult) {
	const hotCount, roundCount, measuredRoundCount = 3000, 60, 20
	random, ranker := rand.New(rand.NewPCG(seed, 0)), routing.NewRanker(clusterMap)
	videos, viral := generateVideos(random, clusterMap, hotCount+50_000), issueID(0, 0, 30e6)
	zipfSums := make([]float64, hotCount+1)
	for rank := range hotCount {
		zipfSums[rank+1] = zipfSums[rank] + 1/float64(rank+1)
	}
	var state popularity
	counters, nodeBytes := make([]loadCounter, model.nodeCount), make([]float64, model.nodeCount)
	servedVideos := map[[2]int]bool{}
	var readCount, connectionCount float64
	for round := range roundCount {
		isMeasured, rate := round >= roundCount-measuredRoundCount, model.readsPerSecond
		if round >= roundCount/2 {
			rate += model.viralReadsPerSecond
		}
		var connected, ranking []clustermap.NodeIndex
		request := routing.Request{IsSeedStable: model.hasViewers}
		for index := range int(rate * roundInterval.Seconds()) {
			if index%model.sessionLength == 0 || !model.hasViewers {
				request.Seed = random.Uint64()
			}
			if index%model.sessionLength == 0 {
				connected = connected[:0]
			}
			rank := hotCount + random.IntN(len(videos)-hotCount)
			if random.Float64() < 0.85 {
				rank = max(sort.SearchFloat64s(zipfSums, random.Float64()*zipfSums[hotCount])-1, 0)
			}
			if request.ID = videos[rank]; random.Float64()*rate > model.readsPerSecond {
				request.ID, rank = viral, -1
			}
			ranking = ranker.AppendRanking(ranking[:0], request, model)
			node := ranking[0]
			readBytes := request.ID.GetSizeBytes()
			if model.prefetchShare > 0 && random.Float64() < model.prefetchShare {
				readBytes = videoid.ChunkBytes
			}
			counters[node].addRead(request.ID, 0, readBytes)
			if !isMeasured {
				continue
			}
			readCount++
			nodeBytes[node] += float64(readBytes)
			if !slices.Contains(connected, node) {
				connected, connectionCount = append(connected, node), connectionCount+1
			}
			if key := [2]int{int(node), rank}; rank < hotCount && !servedVideos[key] {
				servedVideos[key] = true
				result.hotBytesPerNode += float64(request.ID.GetSizeBytes()) / float64(model.nodeCount)
			}
		}
		model.finishRound(clusterMap, &state, counters)
	}
	totalBytes := 0.0
	for _, sizeBytes := range nodeBytes {
		totalBytes += sizeBytes
	}
	result.maxLoadRatio, result.connectionsPerRead = slices.Max(nodeBytes)*float64(model.nodeCount)/totalBytes, connectionCount/readCount
	return result
}

func (model *feedModel) finishRound(clusterMap *clustermap.Map, state *popularity, counters []loadCounter) {
	var samples []wire.LoadSample
	for cell := range clusterMap.GetCellCount() {
		var cellSamples []wire.LoadSample
		for _, node := range clusterMap.GetCellNodes(cell, 0) {
			counters[node].drainedAt = time.Time{}
			cellSamples = append(cellSamples, counters[node].drainSamples(time.Time{}.Add(roundInterval))...)
		}
		samples = append(samples, reduceSamples(cellSamples, maxCellSampleCount)...)
	}
	state.addRound(samples, model.nodeCount)
	model.summary.Videos = state.listPopularVideos(model.nodeCount, 64<<30)
}

func TestSteeringBalancesTheLoadAndSavesConnections(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 48)
	var results []feedResult
	for _, hasViewers := range []bool{false, true} {
		model := feedModel{nodeCount: 48, readsPerSecond: 4000, viralReadsPerSecond: 1000, sessionLength: 20, hasViewers: hasViewers}
		results = append(results, model.run(clusterMap, 1))
	}
	if max(results[0].maxLoadRatio, results[1].maxLoadRatio) > 2 || results[1].connectionsPerRead > 0.8*results[0].connectionsPerRead {
		t.Errorf("withoutViewers=%+v withViewers=%+v", results[0], results[1])
	}
}

// BenchmarkFleet is a simulation of one region of the fleet, and reports no time of interest.
func BenchmarkFleet(b *testing.B) {
	clusterMap := placementtest.CreateMap(b, 12, 800)
	for _, variant := range []struct {
		name  string
		model feedModel
	}{
		{"mix", feedModel{}},
		{"mix/viewers", feedModel{hasViewers: true}},
		{"feed/viewers", feedModel{hasViewers: true, prefetchShare: 10.0 / 11}},
		{"viral", feedModel{viralReadsPerSecond: 67_000}},
		{"viral/viewers", feedModel{viralReadsPerSecond: 67_000, hasViewers: true}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				model := variant.model
				model.nodeCount, model.readsPerSecond, model.sessionLength = 800, 200_000, 50
				b.Logf("seed=%d %+v popularCount=%d", seed, model.run(clusterMap, seed), len(model.summary.Videos))
			}
		})
	}
}
