package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// divideIntoCells makes cells that are smaller than any which the planner creates. Group i is in cell i%cellCount.
func divideIntoCells(created *clustermap.Map, cellCount int) {
	members := make([][clustermap.RegionCount][]clustermap.NodeIndex, cellCount)
	for index := range created.Nodes {
		node := &created.Nodes[index]
		node.Cell = node.Machine % cellCount
		members[node.Cell][node.Region] = append(members[node.Cell][node.Region], clustermap.NodeIndex(index))
	}
	for index := range created.Groups {
		group := &created.Groups[index]
		group.Cell = index % cellCount
		for region, nodes := range members[group.Cell] {
			for position := range group.GetWidth() {
				group.GetSlotsInRegion(region)[position].Node = nodes[(index/cellCount*group.GetWidth()+position)%len(nodes)]
			}
		}
	}
}

// startRebalance plans as if the cell receiver were empty, and the others 90% full.
func (cluster *cluster) startRebalance(receiver int) error {
	return cluster.replaceMap(func(current *clustermap.Map) (*clustermap.Map, error) {
		space := placement.Change{FreeBytes: map[clustermap.NodeIndex]int64{}, StoredBytes: map[clustermap.NodeIndex]int64{}}
		for index := range clustermap.NodeIndex(len(current.Nodes)) {
			if space.FreeBytes[index] = 10 << 30; current.Nodes[index].Cell != receiver {
				space.FreeBytes[index], space.StoredBytes[index] = 1<<30, 9<<30
			}
		}
		return placement.PlanRebalance(current, placement.DefaultDonorCount, space)
	})
}

func (cluster *cluster) replaceMap(plan func(current *clustermap.Map) (*clustermap.Map, error)) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	next, err := plan(cluster.currentMap)
	if err == nil && next != cluster.currentMap {
		cluster.publishMapLocked(next)
	}
	return err
}

// exchangeScenario has a rebalance that has just been queued. Its first exchange moves group, and a second one follows.
type exchangeScenario struct {
	*cluster
	group           uint32
	donor, receiver int
	// hot and cold are in group. The scenario deletes them. Another two stay.
	hot, cold *video
}

func simulateExchange(t *testing.T, run func(scenario exchangeScenario)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.cellCount, settings.machinesPerRegion, settings.groupCount = 3, 12, 9
	runSimulation(t, settings, func(cluster *cluster) {
		const receiver, videosPerGroup = 0, 4
		videosByGroup, seed := make([][]*video, settings.groupCount), uint64(0)
		for slices.ContainsFunc(videosByGroup, func(videos []*video) bool { return len(videos) < videosPerGroup }) {
			seed++
			gateway := cluster.listNodes()[seed%uint64(settings.cellCount)]
			subject, err := cluster.uploadVideo(gateway, seed, 100)
			cluster.requireSuccess(err)
			videos := &videosByGroup[subject.id.GetGroup()]
			if *videos = append(*videos, subject); len(*videos)%2 == 0 {
				cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
			}
		}
		cluster.requireSuccess(cluster.startRebalance(receiver))
		exchanges := cluster.getMap().Exchanges
		if len(exchanges) != 2 {
			t.Fatalf("exchanges=%+v, expected one for each other cell", exchanges)
		}
		group := exchanges[0].Groups[0]
		run(exchangeScenario{cluster, group, exchanges[0].Donor, receiver, videosByGroup[group][0], videosByGroup[group][1]})
	})
}

func (scenario exchangeScenario) listCellNodes(cell int) []*node {
	return scenario.selectNodes(func(member *node) bool { return scenario.currentMap.GetNodeSide(member.index) == cell })
}

func (scenario exchangeScenario) getGroupHolder(slot int) *node {
	holder := scenario.getMap().Groups[scenario.group].Slots[slot].Node
	return scenario.selectNodes(func(member *node) bool { return member.index == holder })[0]
}

func (scenario exchangeScenario) waitForMap(isReached func(*clustermap.Map) bool) *clustermap.Map {
	scenario.t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < convergenceTimeout; time.Sleep(10 * time.Millisecond) {
		if current := scenario.getMap(); isReached(current) {
			return current
		}
	}
	scenario.t.Fatalf("the map has exchanges=%+v after timeout=%v", scenario.getMap().Exchanges, convergenceTimeout)
	return nil
}

func hasNoExchange(current *clustermap.Map) bool { return len(current.Exchanges) == 0 }

func isMerged(current *clustermap.Map) bool { return current.GetActiveExchange() != nil }

func (scenario exchangeScenario) isHalfMoved(current *clustermap.Map) bool {
	slotCount := current.CountCrossingSlots(scenario.group)
	return slotCount > 0 && slotCount < len(current.Groups[scenario.group].Slots)
}

// finishIn expects that the rebalance ends with the group in expectedCell, and with every record on its target node only.
func (scenario exchangeScenario) finishIn(expectedCell int) {
	scenario.finishScenario()
	if cell := scenario.getMap().Groups[scenario.group].Cell; cell != expectedCell {
		scenario.t.Errorf("group=%d is in cell=%d, expected %d", scenario.group, cell, expectedCell)
	}
	scenario.waitForConvergence(2 * time.Second)
	scenario.checkReads(scenario.listCellNodes(scenario.donor)[0])
	scenario.checkStatus(scenario.listCellNodes(scenario.receiver)[0])
}

// restartWithoutNews starts nodes that can fetch neither a map nor the log of deletions, and expects that they serve no deleted video.
func (scenario exchangeScenario) restartWithoutNews(restarted []*node, deleted ...*video) {
	scenario.failSteps(func(current step) bool {
		return current.method == methodFetchMap && slices.Contains(restarted, current.process.node) ||
			isRequest(current, wire.PullDeletions) || isRequest(current, wire.Announce)
	})
	scenario.startNodes(restarted...)
	time.Sleep(10 * time.Second)
	for _, subject := range deleted {
		for _, gateway := range restarted {
			expectNoBytes(scenario.cluster, gateway, subject)
		}
	}
}

func TestHolderReturnsWithTheMapOfEachExchangeStep(t *testing.T) {
	for name, isReached := range map[string]func(exchangeScenario, *clustermap.Map) bool{
		"queued": func(exchangeScenario, *clustermap.Map) bool { return true },
		"merged": func(_ exchangeScenario, current *clustermap.Map) bool { return isMerged(current) },
		"released": func(scenario exchangeScenario, current *clustermap.Map) bool {
			return current.GetGroupSide(scenario.group) == scenario.receiver
		},
		"half moved": exchangeScenario.isHalfMoved,
		"split":      func(_ exchangeScenario, current *clustermap.Map) bool { return len(current.Exchanges) == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			simulateExchange(t, func(scenario exchangeScenario) {
				current := scenario.waitForMap(func(current *clustermap.Map) bool { return isReached(scenario, current) })
				absent := scenario.getGroupHolder(1)
				scenario.getProcess(absent).maps.install(current)
				scenario.crashNodes(absent)
				scenario.requireSuccess(scenario.changeMap(placement.Change{MarkDown: listNames(absent)}))
				scenario.waitForMap(hasNoExchange)
				gateway := scenario.listRegionNodes(1)[0]
				scenario.requireSuccess(scenario.deleteVideo(gateway, scenario.hot))
				scenario.requireSuccess(scenario.deleteVideo(gateway, scenario.cold))
				scenario.restartWithoutNews([]*node{absent}, scenario.hot, scenario.cold)
				scenario.finishIn(scenario.receiver)
			})
		})
	}
}

// checkDeleteWithoutDonors stops donors, lets the slots move if they may, and restarts them after a delete.
func (scenario exchangeScenario) checkDeleteWithoutDonors(donors []*node) (isDeleted bool) {
	scenario.crashNodes(donors...)
	time.Sleep(5 * time.Second)
	scenario.requireSuccess(scenario.changeMap(placement.Change{MarkDown: listNames(donors...)}))
	time.Sleep(10 * time.Second)
	if isDeleted = scenario.deleteVideo(scenario.listCellNodes(scenario.receiver)[0], scenario.hot) == nil; isDeleted {
		scenario.restartWithoutNews(donors, scenario.hot)
	}
	return isDeleted
}

// The donor's nodes would ask only each other for a newer map.
func TestNoSlotLeavesDonorThatMissedTheMerge(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		scenario.checkDeleteWithoutDonors(scenario.listCellNodes(scenario.donor))
		scenario.finishIn(scenario.receiver)
	})
}

func TestNoSlotLeavesDrainedCellThatMissedTheMerge(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		donors := scenario.listCellNodes(scenario.donor)
		scenario.requireSuccess(scenario.replaceMap(placement.CancelRebalance))
		scenario.drainNodes(donors...)
		scenario.checkDeleteWithoutDonors(donors)
		scenario.finishScenario()
	})
}

// The holder asks nodes whose newest map is that of the merge, in which the group has the same holders as in its own.
func TestDonorWithMergedMapStopsHolderWithEarlierOne(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		scenario.crashNodes(scenario.getGroupHolder(0))
		scenario.waitForMap(func(current *clustermap.Map) bool { return current.GetGroupSide(scenario.group) == scenario.receiver })
		if !scenario.checkDeleteWithoutDonors(scenario.listCellNodes(scenario.donor)) {
			t.Error("the receiver acknowledged no delete")
		}
		scenario.finishIn(scenario.receiver)
	})
}

func TestExchangeSurvivesLossOfRegionAndControllers(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		scenario.waitForMap(scenario.isHalfMoved)
		scenario.withLock(func() { scenario.isControllerDown = true })
		scenario.wipeNodes(scenario.listRegionNodes(2)...)
		time.Sleep(10 * time.Second)
		for _, cell := range []int{scenario.donor, scenario.receiver} {
			scenario.checkReads(scenario.listCellNodes(cell)[0])
		}
		scenario.requireSuccess(scenario.deleteVideo(scenario.listRegionNodes(0)[0], scenario.cold))
		scenario.withLock(func() { scenario.isControllerDown = false })
		rebuild := placement.Change{RebuildRegion: scenario.getMap().Regions[2]}
		for index := range scenario.machinesPerRegion {
			rebuild.Add = append(rebuild.Add, describeNode(rebuild.RebuildRegion, 100+index, 100+index))
		}
		scenario.requireSuccess(scenario.changeMap(rebuild))
		scenario.finishIn(scenario.receiver)
	})
}

func TestCanceledExchangeReturnsItsGroupWithItsDeletions(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		scenario.waitForMap(scenario.isHalfMoved)
		scenario.requireSuccess(scenario.deleteVideo(scenario.listNodes()[0], scenario.hot))
		scenario.requireSuccess(scenario.replaceMap(placement.CancelRebalance))
		scenario.requireSuccess(scenario.deleteVideo(scenario.listNodes()[0], scenario.cold))
		scenario.finishIn(scenario.donor)
	})
}

func TestSeedsWithExchanges(t *testing.T) {
	const defaultCount = 8
	drawCellSettings := func(seed uint64, random *rand.Rand) settings {
		drawn := drawSettings(seed, random)
		drawn.width, drawn.nodesPerMachine, drawn.cellCount, drawn.machinesPerRegion, drawn.groupCount = 3, 1, 2, 8, 4
		return drawn
	}
	runSeedsWithSettings(t, defaultCount, drawCellSettings, func(cluster *cluster, random *rand.Rand) {
		schedule := &schedule{cluster: cluster, isFaultFree: cluster.seed%8 == 0, damagedRegion: -1}
		schedule.extraActions = []weightedAction{ // The planner may reject either.
			{8, func(random *rand.Rand) { _ = cluster.startRebalance(random.IntN(cluster.cellCount)) }},
			{1, func(*rand.Rand) { _ = cluster.replaceMap(placement.CancelRebalance) }},
		}
		schedule.runAndCheck(random)
	}, []string{"end of the exchange phase moving", "read after deletion", "stopped region"})
}
