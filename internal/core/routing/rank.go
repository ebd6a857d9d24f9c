package routing

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// RankedNodeCount is the length of a ranking.
const RankedNodeCount = 3

// Condition says how suitable a node is for viewers. Larger is worse.
type Condition uint8

// The conditions. Their values are sent between nodes.
const (
	Healthy     Condition = iota
	Slow                  // It answers late, refuses reads, or has a stalled disk.
	Draining              // It is about to stop serving.
	Unreachable           // It does not answer.
)

// String returns the lower-case name of the condition.
func (condition Condition) String() string {
	return [...]string{"healthy", "slow", "draining", "unreachable"}[min(condition, Unreachable)]
}

// Observations is what a ranking knows beyond the cluster map.
type Observations interface {
	GetCondition(node clustermap.NodeIndex) Condition
	GetSpread(region int, id videoid.ID) Spread
}

// Request asks for the nodes from which a viewer in Region should read a video.
type Request struct {
	ID     videoid.ID
	Region int
	// Seed selects among the nodes of a popular video. It must be uniformly distributed.
	Seed uint64
	// IsSeedStable says that Seed is the hash of a viewer, whose connections are then reused for shared videos.
	IsSeedStable bool
}

// Ranker ranks the nodes of one cluster map. It is immutable.
type Ranker struct {
	Map *clustermap.Map
	// regionNodes has the serving nodes of each region in ascending order, which is the order of the region's ring.
	regionNodes [clustermap.RegionCount][]clustermap.NodeIndex
}

// NewRanker returns the Ranker of clusterMap.
func NewRanker(clusterMap *clustermap.Map) *Ranker {
	ranker := &Ranker{Map: clusterMap}
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.State.IsServing() {
			ranker.regionNodes[node.Region] = append(ranker.regionNodes[node.Region], clustermap.NodeIndex(index))
		}
	}
	return ranker
}

// GetRegionNodes returns the serving nodes of region in ascending order. The caller must not modify the result.
func (ranker *Ranker) GetRegionNodes(region int) []clustermap.NodeIndex {
	return ranker.regionNodes[region]
}

// ranking collects nodes on distinct machines.
type ranking struct {
	*Ranker
	observations Observations
	maxCondition Condition
	nodes        [RankedNodeCount]clustermap.NodeIndex
	nodeCount    int
}

// AppendRanking appends RankedNodeCount nodes on distinct machines, the best first. It appends fewer only if the
// cluster has fewer serving machines.
//
// The order is the region's healthy nodes, its slow ones, the same of the other regions, and then any that may
// still answer. Within each class, the nodes of a popular video precede its holders, which precede all others.
func (ranker *Ranker) AppendRanking(nodes []clustermap.NodeIndex, request Request, observations Observations) []clustermap.NodeIndex {
	result := ranking{Ranker: ranker, observations: observations}
	for _, class := range [...]struct {
		maxCondition           Condition
		firstOffset, endOffset int // From the request's region.
	}{
		{Healthy, 0, 1}, {Slow, 0, 1}, {Healthy, 1, clustermap.RegionCount},
		{Draining, 0, clustermap.RegionCount}, {Unreachable, 0, clustermap.RegionCount},
	} {
		result.maxCondition = class.maxCondition
		for offset := class.firstOffset; offset < class.endOffset && !result.isComplete(); offset++ {
			region := (request.Region + offset) % clustermap.RegionCount
			result.addSpreadNodes(&request, region)
			result.addHolders(request.ID, region)
			result.addOtherNodes(request.ID, region)
		}
	}
	return append(nodes, result.nodes[:result.nodeCount]...)
}

// IsPreferredSource reports whether node is the best one of the video for some request of its region without a stable seed.
func (ranker *Ranker) IsPreferredSource(node clustermap.NodeIndex, id videoid.ID, observations Observations) bool {
	region := ranker.Map.Nodes[node].Region
	if ranker.getCondition(node, observations) == Healthy && ranker.isInSpread(node, id, observations.GetSpread(region, id).NodeCount) {
		return true
	}
	holders := ranking{Ranker: ranker, observations: observations}
	holders.addHolders(id, region)
	return holders.nodeCount > 0 && holders.nodes[0] == node
}

func (ranker *Ranker) getCondition(node clustermap.NodeIndex, observations Observations) Condition {
	if ranker.Map.Nodes[node].State == clustermap.StateDraining {
		return max(Draining, observations.GetCondition(node))
	}
	return observations.GetCondition(node)
}

// getHolderSlot returns the slot at rank in the order of preference: the primary with the video's head, the other
// primary, the third candidate, and then the holders of fragments. The map must have the video's group.
func (ranker *Ranker) getHolderSlot(id videoid.ID, region, rank int) clustermap.Slot {
	if rank < clustermap.PrimaryCount {
		rank = (head.GetPosition(id) + rank) % clustermap.PrimaryCount
	}
	return ranker.Map.Groups[id.GetGroup()].GetSlotsInRegion(region)[rank]
}

// hasGroup is false for an ID that names a group of a newer map.
func (ranker *Ranker) hasGroup(id videoid.ID) bool {
	return uint64(id.GetGroup()) < uint64(len(ranker.Map.Groups))
}

func (result *ranking) isComplete() bool { return result.nodeCount == RankedNodeCount }

func (result *ranking) addNode(node clustermap.NodeIndex) {
	if result.isComplete() || !result.Map.Nodes[node].State.IsServing() {
		return
	}
	isOnSameMachine := func(other clustermap.NodeIndex) bool {
		return result.Map.Nodes[other].Machine == result.Map.Nodes[node].Machine
	}
	if !slices.ContainsFunc(result.nodes[:result.nodeCount], isOnSameMachine) && result.getCondition(node, result.observations) <= result.maxCondition {
		result.nodes[result.nodeCount] = node
		result.nodeCount++
	}
}

// addHolders defers a candidate that still receives its slot's records to the settled ones.
func (result *ranking) addHolders(id videoid.ID, region int) {
	if !result.hasGroup(id) {
		return
	}
	for rank := range clustermap.CandidateCount {
		if slot := result.getHolderSlot(id, region, rank); slot.Previous == clustermap.NoNode {
			result.addNode(slot.Node)
		}
	}
	for rank := 0; rank < result.Map.GetWidth(id.GetGroup()) && !result.isComplete(); rank++ {
		result.addNode(result.getHolderSlot(id, region, rank).Node)
	}
}

func (result *ranking) addOtherNodes(id videoid.ID, region int) {
	ring := result.regionNodes[region]
	for offset := 0; offset < len(ring) && !result.isComplete(); offset++ {
		result.addNode(ring[(scaleFraction(id.GetHash(), len(ring))+offset)%len(ring)])
	}
}
