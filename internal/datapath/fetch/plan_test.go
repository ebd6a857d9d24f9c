package fetch

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const testLimit = 100 * time.Millisecond

type fakePeers struct {
	health       map[clustermap.NodeIndex]health.State
	slow, silent []int
}

func (peers fakePeers) GetHealth(node clustermap.NodeIndex) health.State { return peers.health[node] }

func (peers fakePeers) GetSlowLatency(node clustermap.NodeIndex) time.Duration {
	if slices.Contains(peers.slow, int(node)) {
		return testLimit
	}
	return 0
}

func (peers fakePeers) GetBulkSilenceDuration(node clustermap.NodeIndex) time.Duration {
	return peers.GetSilenceDuration(node)
}

func (peers fakePeers) GetSilenceDuration(node clustermap.NodeIndex) time.Duration {
	if slices.Contains(peers.silent, int(node)) {
		return time.Hour
	}
	return 0
}

func (fakePeers) TrySpendRetry() bool { return true }

func listIndexes(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func newPeers(state health.State, nodes ...int) fakePeers {
	states := map[clustermap.NodeIndex]health.State{}
	for _, node := range nodes {
		states[clustermap.NodeIndex(node)] = state
	}
	return fakePeers{health: states}
}

// newTestPlan has 27 sources, 9 per region, whose nodes are their indexes. If it requires one part, all have the same.
func newTestPlan(requiredCount int) *plan {
	latency := regionLatency{limit: testLimit}
	plan := &plan{requiredCount: requiredCount, failedHealth: health.Down, latencies: [...]regionLatency{latency, latency, latency}}
	for index := range 27 {
		added := source{node: clustermap.NodeIndex(index), region: uint8(index / 9), parts: 1}
		if requiredCount > 1 {
			added.parts <<= index
		}
		plan.sources = append(plan.sources, added)
	}
	return plan
}

func TestPlanAsksAsFewSourcesAsItCanCountOn(t *testing.T) {
	for name, testCase := range map[string]struct {
		requiredCount, spareCount int
		joining                   []int
		peers                     fakePeers
		expected                  []int
	}{
		"a replica":             {requiredCount: 1, expected: []int{0}},
		"a slow replica":        {requiredCount: 1, peers: fakePeers{slow: []int{0}}, expected: []int{0, 1}},
		"all replicas are slow": {requiredCount: 1, peers: fakePeers{slow: listIndexes(0, 27)}, expected: []int{0, 1}},
		"a rebuild":             {requiredCount: 15, expected: listIndexes(0, 15)},
		"a spare shard":         {requiredCount: 15, spareCount: 1, expected: listIndexes(0, 16)},
		"a holder is down":      {requiredCount: 15, peers: newPeers(health.Down, 0), expected: listIndexes(1, 16)},
		"a holder is suspect":   {requiredCount: 15, peers: newPeers(health.Suspect, 9), expected: listIndexes(0, 16)},
		"a slot is moving":      {requiredCount: 2, joining: []int{2, 4}, expected: []int{0, 1, 2}},
		"a joined one is down":  {requiredCount: 1, joining: []int{1, 2}, peers: newPeers(health.Down, 0), expected: []int{1, 2}},
	} {
		plan := newTestPlan(testCase.requiredCount)
		plan.spareCount = testCase.spareCount
		for _, index := range testCase.joining {
			plan.sources[index].joinsPrevious = true
		}
		if asked, checkDelay := plan.selectSources(0, testCase.peers, nil); !slices.Equal(asked, testCase.expected) || checkDelay <= 0 {
			t.Errorf("%s: asked=%v expected=%v checkDelay=%v", name, asked, testCase.expected, checkDelay)
		}
	}
}

func TestPlanHedgesOnlyAFewLateRequests(t *testing.T) {
	const overdue = overdueFactor * testLimit
	for name, testCase := range map[string]struct {
		requiredCount          int
		silent, failed, paused []int
		down                   []int
		now                    time.Duration
		expected               []int
	}{
		"a request is still on time": {requiredCount: 15, silent: []int{3}, now: testLimit - 1},
		"one slow local disk":        {requiredCount: 15, silent: []int{3}, now: testLimit, expected: []int{15}},
		"one slow remote disk":       {requiredCount: 15, silent: []int{9}, now: testLimit, expected: []int{18}},
		"a remote failure":           {requiredCount: 15, failed: []int{9}, expected: []int{18}},
		"three are late":             {requiredCount: 15, silent: []int{1, 2, 3}, now: testLimit, expected: []int{15, 16, 17}},
		"a full link makes six late": {requiredCount: 15, silent: listIndexes(9, 15), now: overdue - 1},
		"a region's disks are slow":  {requiredCount: 15, silent: listIndexes(9, 15), now: overdue, expected: listIndexes(18, 24)},
		"the only link is full":      {requiredCount: 15, silent: listIndexes(9, 15), down: listIndexes(18, 27), now: overdue},
		"a cut link loses six":       {requiredCount: 15, paused: listIndexes(9, 15), expected: listIndexes(18, 24)},
		"one is lost on a full link": {requiredCount: 15, silent: listIndexes(9, 14), paused: []int{14},
			now: testLimit, expected: []int{18}},
		"a failure with a region down":  {requiredCount: 15, failed: []int{9}, down: listIndexes(18, 27), expected: []int{15}},
		"a narrow stripe hedges once":   {requiredCount: 3, silent: []int{0}, now: testLimit, expected: []int{3}},
		"a replica is hedged once too":  {requiredCount: 1, silent: []int{0}, now: testLimit, expected: []int{1}},
		"a candidate lacks the replica": {requiredCount: 1, failed: []int{0}, expected: []int{1}},
	} {
		plan := newTestPlan(testCase.requiredCount)
		asked, _ := plan.selectSources(0, fakePeers{}, nil)
		for _, index := range asked {
			if slices.Contains(testCase.failed, index) {
				plan.receiveParts(0, index, 0)
			} else if !slices.Contains(testCase.silent, index) && !slices.Contains(testCase.paused, index) {
				plan.receiveParts(0, index, plan.sources[index].parts)
			}
		}
		peers := newPeers(health.Suspect, testCase.paused...)
		maps.Copy(peers.health, newPeers(health.Down, testCase.down...).health)
		if asked, _ = plan.selectSources(testCase.now, peers, nil); !slices.Equal(asked, testCase.expected) {
			t.Errorf("%s: asked=%v expected=%v", name, asked, testCase.expected)
		}
	}
}

func TestRebuildWakesOnceAndItsFirstReplyExtendsTheLimit(t *testing.T) {
	plan := newTestPlan(15)
	asked, _ := plan.selectSources(0, fakePeers{}, nil)
	for _, index := range asked[:14] {
		if plan.receiveParts(testLimit, index, plan.sources[index].parts) {
			t.Errorf("the reply of index=%d needs a decision", index)
		}
	}
	if hedges, _ := plan.selectSources(2*testLimit, fakePeers{}, nil); len(hedges) > 0 || !plan.receiveParts(2*testLimit, 14, 1<<14) ||
		!plan.isComplete() {
		t.Errorf("hedges=%v isComplete=%t", hedges, plan.isComplete())
	}
}

func TestPlanCompletesWheneverEnoughSourcesDeliver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plan, indexes := newTestPlan(rapid.IntRange(2, 27).Draw(t, "requiredCount")), rapid.SliceOf(rapid.IntRange(0, 26))
		failing, down := indexes.Draw(t, "failing"), indexes.Draw(t, "down")
		peers := fakePeers{health: newPeers(health.Down, down...).health, slow: indexes.Draw(t, "slow")}
		var pending []int
		var now, checkDelay time.Duration
		for replyCount, needsDecision := 0, true; ; replyCount++ {
			if needsDecision {
				pending, checkDelay = plan.selectSources(now, peers, pending)
				if plan.isComplete() || checkDelay == 0 {
					break
				}
			}
			if len(pending) == 0 || replyCount == len(plan.sources) {
				t.Fatalf("the plan waits for pending=%v after replyCount=%d", pending, replyCount)
			}
			now += time.Duration(rapid.Int64Range(0, int64(testLimit)).Draw(t, "delay"))
			position := rapid.IntRange(0, len(pending)-1).Draw(t, "position")
			parts := plan.sources[pending[position]].parts
			if slices.Contains(failing, pending[position]) {
				parts = 0
			}
			needsDecision, pending = plan.receiveParts(now, pending[position], parts), slices.Delete(pending, position, position+1)
		}
		deliveringCount := len(slices.DeleteFunc(listIndexes(0, 27), func(index int) bool {
			return slices.Contains(failing, index) || slices.Contains(down, index)
		}))
		if plan.isComplete() != (deliveringCount >= plan.requiredCount) {
			t.Fatalf("isComplete=%t deliveringCount=%d", plan.isComplete(), deliveringCount)
		}
	})
}

func TestPlanHedgesASilentHolderButNoneInSlowStart(t *testing.T) {
	for expectedCount, peers := range []fakePeers{{}, {silent: []int{14}}} {
		plan := newTestPlan(15)
		plan.latencies[1] = regionLatency{minimum: testLimit, limit: 4 * testLimit, allowsSlowStart: true}
		asked, _ := plan.selectSources(0, peers, nil)
		for _, index := range asked[:14] {
			plan.receiveParts(testLimit, index, plan.sources[index].parts)
		}
		if hedges, _ := plan.selectSources(3*testLimit/2, peers, nil); len(hedges) != expectedCount {
			t.Errorf("hedges=%v expectedCount=%d", hedges, expectedCount)
		}
	}
}

func TestLatencyLimitFollowsFirstReplyOfAnotherNode(t *testing.T) {
	plan := newTestPlan(5)
	plan.localNode = 2
	plan.selectSources(0, fakePeers{}, nil)
	plan.receiveParts(0, 2, plan.sources[2].parts)
	for _, index := range []int{0, 1, 3} {
		plan.receiveParts(testLimit, index, plan.sources[index].parts)
	}
	if hedges, _ := plan.selectSources(2*testLimit, fakePeers{}, nil); len(hedges) > 0 || plan.isLate(2*testLimit, &plan.sources[4]) {
		t.Fatalf("a holder is late at twice the latency of its peers: hedges=%v", hedges)
	}
	if hedges, _ := plan.selectSources(4*testLimit, fakePeers{}, nil); len(hedges) != 1 {
		t.Errorf("hedges=%v, expected one at four times the latency of the peers", hedges)
	}
}
