package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// fixedObservations gives every video the same spread.
type fixedObservations struct {
	conditions map[clustermap.NodeIndex]Condition
	spread     Spread
}

func (observed fixedObservations) GetCondition(node clustermap.NodeIndex) Condition {
	return observed.conditions[node]
}

func (observed fixedObservations) GetSpread(int, videoid.ID) Spread { return observed.spread }

func generateID(clusterMap *clustermap.Map, seed int) videoid.ID {
	id, _ := videotest.GenerateVideo(uint64(seed), uint32(seed%len(clusterMap.Groups)), 1)
	return id
}

// listHolders returns the region's holders in the expected order of preference.
func listHolders(clusterMap *clustermap.Map, id videoid.ID, region int) (holders []clustermap.NodeIndex) {
	for _, slot := range clusterMap.Groups[id.GetGroup()].GetSlotsInRegion(region) {
		holders = append(holders, slot.Node)
	}
	holders[0], holders[head.GetPosition(id)] = holders[head.GetPosition(id)], holders[0]
	return holders
}

func TestRankingPrefersHealthyHolders(t *testing.T) {
	const region = 1
	for name, testCase := range map[string]struct {
		change        func(clusterMap *clustermap.Map, id videoid.ID, preferred clustermap.NodeIndex)
		condition     Condition // Of the preferred holder.
		expectedRanks []int
	}{
		"healthy":     {expectedRanks: []int{0, 1, 2}},
		"slow":        {condition: Slow, expectedRanks: []int{1, 2, 3}},
		"stopping":    {condition: Draining, expectedRanks: []int{1, 2, 3}},
		"unreachable": {condition: Unreachable, expectedRanks: []int{1, 2, 3}},
		"draining in the map": {expectedRanks: []int{1, 2, 3}, change: func(clusterMap *clustermap.Map, _ videoid.ID, node clustermap.NodeIndex) {
			clusterMap.Nodes[node].State = clustermap.StateDraining
		}},
		"down in the map": {expectedRanks: []int{1, 2, 3}, change: func(clusterMap *clustermap.Map, _ videoid.ID, node clustermap.NodeIndex) {
			clusterMap.Nodes[node].State = clustermap.StateDown
		}},
		"moving slot": {expectedRanks: []int{1, 2, 0}, change: func(clusterMap *clustermap.Map, id videoid.ID, _ clustermap.NodeIndex) {
			clusterMap.Groups[id.GetGroup()].GetSlotsInRegion(region)[head.GetPosition(id)].Previous = 0
		}},
	} {
		for seed := range 20 {
			clusterMap := placementtest.CreateMap(t, 9, 10).Clone()
			id := generateID(clusterMap, seed)
			holders := listHolders(clusterMap, id, region)
			if testCase.change != nil {
				testCase.change(clusterMap, id, holders[0])
			}
			observed := fixedObservations{conditions: map[clustermap.NodeIndex]Condition{holders[0]: testCase.condition}}
			ranker := NewRanker(clusterMap)
			for index, node := range ranker.AppendRanking(nil, Request{ID: id, Region: region}, observed) {
				if expected := holders[testCase.expectedRanks[index]]; node != expected || ranker.IsPreferredSource(node, id, observed) != (index == 0) {
					t.Fatalf("%s: seed=%d index=%d node=%d expectedNode=%d", name, seed, index, node, expected)
				}
			}
		}
	}
}

// TestRankingTakesTheBestClasses compares the classes of a ranking with those of all machines, sorted.
func TestRankingTakesTheBestClasses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	clusterMap := placementtest.CreateMap(t, 3, 8).Clone()
	for index := range clusterMap.Nodes {
		clusterMap.Nodes[index].Machine = index / 2
	}
	ranker := NewRanker(clusterMap)
	for seed := range 5000 {
		request := Request{ID: generateID(clusterMap, seed), Region: seed % 3, Seed: random.Uint64(), IsSeedStable: seed%2 == 0}
		if seed%10 == 0 {
			request.ID, _ = videotest.GenerateVideo(uint64(seed), 1<<32-1, 1) // A group of a newer map.
		}
		observed := fixedObservations{map[clustermap.NodeIndex]Condition{}, Spread{random.IntN(12), random.IntN(2) == 0}}
		minCondition := random.IntN(4)
		for index := range clusterMap.Nodes {
			observed.conditions[clustermap.NodeIndex(index)] = min(Condition(minCondition+random.IntN(8)), Unreachable)
		}
		getClass := func(node clustermap.NodeIndex) int {
			classes := [...]int{0, 1, 3, 4}
			if clusterMap.Nodes[node].Region != request.Region {
				classes = [...]int{2, 3, 3, 4}
			}
			return classes[observed.conditions[node]]
		}
		var expectedClasses, actualClasses []int
		for machine := range clustermap.NodeIndex(len(clusterMap.Nodes) / 2) {
			expectedClasses = append(expectedClasses, min(getClass(2*machine), getClass(2*machine+1)))
		}
		slices.Sort(expectedClasses)
		machines := map[int]bool{}
		for _, node := range ranker.AppendRanking(nil, request, observed) {
			actualClasses, machines[clusterMap.Nodes[node].Machine] = append(actualClasses, getClass(node)), true
		}
		if len(machines) != RankedNodeCount || !slices.Equal(actualClasses, expectedClasses[:RankedNodeCount]) {
			t.Fatalf("seed=%d: machines=%v actualClasses=%v expectedClasses=%v", seed, machines, actualClasses, expectedClasses)
		}
	}
}

func TestPopularVideoIsSpreadEvenlyOverItsNodes(t *testing.T) {
	const requestCount = 20_000
	for _, regionNodeCount := range []int{3, 10, 37} {
		clusterMap := placementtest.CreateMap(t, 3, regionNodeCount)
		ranker, random := NewRanker(clusterMap), rand.New(rand.NewPCG(3, 4))
		for seed, spread := range []Spread{{2, false}, {6, false}, {1000, false}, {1, true}, {6, true}, {7, true}, {30, true}, {1000, true}} {
			id, observed := generateID(clusterMap, seed), fixedObservations{spread: spread}
			name := fmt.Sprintf("regionNodeCount=%d spread=%+v", regionNodeCount, spread)
			requestCounts := map[clustermap.NodeIndex]int{}
			for range requestCount {
				requestCounts[ranker.AppendRanking(nil, Request{ID: id, Seed: random.Uint64(), IsSeedStable: spread.IsShared}, observed)[0]]++
			}
			for _, node := range ranker.GetRegionNodes(0) {
				if !spread.IsShared && ranker.IsPreferredSource(node, id, observed) != (requestCounts[node] > 0) {
					t.Errorf("%s: node=%d requestCount=%d contradicts IsPreferredSource", name, node, requestCounts[node])
				}
				// A primary can be on the arc too, and then has two shares.
				if maxCount := 2.1 * requestCount / float64(min(spread.NodeCount, regionNodeCount)); float64(requestCounts[node]) > maxCount {
					t.Errorf("%s: node=%d requestCount=%d maxCount=%.0f", name, node, requestCounts[node], maxCount)
				}
			}
		}
	}
}

func TestViewerReadsSharedVideosFromItsHomeNodes(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 100)
	ranker := NewRanker(clusterMap)
	for viewer := range uint64(20) {
		nodes := map[clustermap.NodeIndex]bool{}
		for seed := range 300 {
			request := Request{ID: generateID(clusterMap, seed), Seed: mixBits(viewer), IsSeedStable: true}
			nodes[ranker.AppendRanking(nil, request, fixedObservations{spread: Spread{seed, true}})[0]] = true
		}
		if len(nodes) != HomeNodeCount {
			t.Errorf("viewer=%d nodes=%v", viewer, nodes)
		}
	}
}

func TestRouterAndRankerPreferTheHolderOfTheHead(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 12)
	var urls []string
	for index := range clusterMap.Nodes {
		clusterMap.Nodes[index].URL = "http://" + clusterMap.Nodes[index].Name
		urls = append(urls, clusterMap.Nodes[index].URL)
	}
	router, ranker := NewRouter(BuildTable(clusterMap), urls), NewRanker(clusterMap)
	for seed := range 100 {
		id := generateID(clusterMap, seed)
		routed := clustermap.NodeIndex(router.FindEndpoints(id)[0])
		ranked := ranker.AppendRanking(nil, Request{ID: id, Region: clusterMap.Nodes[routed].Region}, fixedObservations{})[0]
		if slot, _ := clusterMap.FindSlot(id.GetGroup(), routed); slot%9 != head.GetPosition(id) || ranked != routed {
			t.Errorf("seed=%d: slot=%d headPosition=%d routedNode=%d rankedNode=%d", seed, slot, head.GetPosition(id), routed, ranked)
		}
	}
}
