package deletion

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type candidateKind int

const (
	syncedCandidate candidateKind = iota
	unsyncedCandidate
	busyCandidate
	downCandidate
	candidateWithTombstone
)

func (kind candidateKind) getAnswers() []wire.TombstoneAnswer {
	switch kind {
	case busyCandidate, downCandidate:
		return nil
	case candidateWithTombstone:
		return []wire.TombstoneAnswer{{Status: wire.StatusDeleted}}
	}
	return []wire.TombstoneAnswer{{Status: wire.StatusOK, IsSynced: kind == syncedCandidate}}
}

// runQuorumRead delivers the replies in random order. A node without a kind is a syncedCandidate.
func runQuorumRead(
	clusterMap *clustermap.Map, kinds map[clustermap.NodeIndex]candidateKind, random *rand.Rand,
) (status wire.Status, requestCount int) {
	getHealth := func(node clustermap.NodeIndex) health.State {
		if kinds[node] == downCandidate {
			return health.Down
		}
		return health.Responsive
	}
	read := newQuorumRead(clusterMap, 0, 1, random.IntN(clustermap.RegionCount), random.IntN(100))
	for pendingNodes := read.advance(getHealth, false); !read.isDecided; requestCount++ {
		index := random.IntN(len(pendingNodes))
		read.recordReply(pendingNodes[index], kinds[pendingNodes[index]].getAnswers())
		pendingNodes = append(slices.Delete(pendingNodes, index, index+1), read.advance(getHealth, false)...)
	}
	return read.getStatus(0), requestCount
}

func TestHealthyGroupNeedsFourAnswers(t *testing.T) {
	status, requestCount := runQuorumRead(placementtest.CreateMap(t, 9, 9), nil, rand.New(rand.NewPCG(1, 1)))
	if status != wire.StatusOK || requestCount != 4 {
		t.Errorf("status=%v requestCount=%d", status, requestCount)
	}
}

func TestQuorumReadAgreesWithTheDurabilityRule(t *testing.T) {
	clusterMap, random := placementtest.CreateMap(t, 9, 9), rand.New(rand.NewPCG(1, 1))
	statusCounts := map[wire.Status]int{}
	for range 20_000 {
		kinds, slots := map[clustermap.NodeIndex]candidateKind{}, map[candidateKind]clustermap.SlotSet{}
		usedKinds := []candidateKind{syncedCandidate, candidateKind(random.IntN(5)), candidateKind(random.IntN(5))}
		for slot := range clusterMap.GetCandidateSlots(0).All() {
			kind := usedKinds[random.IntN(len(usedKinds))]
			kinds[clusterMap.Groups[0].Slots[slot].Node] = kind
			slots[kind] = slots[kind].With(slot)
		}
		// Any of the other candidates may have acknowledged a delete.
		mayBeDeleted := clusterMap.AreReplicasDurable(0, clusterMap.GetCandidateSlots(0)&^slots[syncedCandidate])
		isBeyondBudget := clusterMap.AreReplicasDurable(0, slots[downCandidate]|slots[unsyncedCandidate]) && slots[busyCandidate] == 0
		status, _ := runQuorumRead(clusterMap, kinds, random)
		statusCounts[status]++
		isExpected := status != wire.StatusDeleted && (status == wire.StatusOK) != mayBeDeleted && (status == wire.StatusUnreachable) == isBeyondBudget
		if slots[candidateWithTombstone] != 0 {
			isExpected = status == wire.StatusDeleted || status == wire.StatusOK && !mayBeDeleted
		}
		if !isExpected {
			t.Fatalf("status=%v for slotsByKind=%b", status, slots)
		}
	}
	if len(statusCounts) != 4 {
		t.Errorf("statusCounts=%v, expected four outcomes", statusCounts)
	}
}

// Two regions have moving slots whose new holders are unsynced, and the third is down.
func TestPreviousHolderCountsOnlyBeforeTheCurrentOnesAreAsked(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 6).Clone()
	slots := slices.Clone(clusterMap.Groups[0].Slots)
	clusterMap.Groups[0].Slots = slots
	kinds := map[clustermap.NodeIndex]candidateKind{}
	for slot, holders := range slots {
		kinds[holders.Node] = []candidateKind{unsyncedCandidate, unsyncedCandidate, downCandidate}[slot/3]
	}
	var movingCounts [clustermap.RegionCount]int
	for index, member := range clusterMap.Nodes {
		if _, isHolder := kinds[clustermap.NodeIndex(index)]; !isHolder && member.Region < 2 {
			slots[3*member.Region+movingCounts[member.Region]].Previous = clustermap.NodeIndex(index)
			movingCounts[member.Region]++
		}
	}
	getHealth := func(clustermap.NodeIndex) health.State { return health.Responsive }
	for isOverdue, expected := range map[bool]wire.Status{false: wire.StatusOK, true: wire.StatusFailed} {
		read := newQuorumRead(clusterMap, 0, 1, 0, 0)
		for !read.isDecided {
			for _, node := range read.advance(getHealth, isOverdue) {
				read.recordReply(node, kinds[node].getAnswers())
			}
		}
		if actual := read.getStatus(0); actual != expected {
			t.Errorf("isOverdue=%t: actual=%v expected=%v", isOverdue, actual, expected)
		}
	}
}
