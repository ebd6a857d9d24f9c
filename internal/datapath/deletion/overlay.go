package deletion

import (
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// listSenders returns the at most 14 nodes that announce deletions to self.
//
// Each region is a ring in map order. A node hears from 1, 2, n^(1/3) and n^(2/3) positions either way,
// so a region of 800 is crossed in about 14 hops, and from three nodes in each of the other regions,
// whatever their sizes.
func listSenders(clusterMap *clustermap.Map, self clustermap.NodeIndex) []clustermap.NodeIndex {
	rings, region := buildRings(clusterMap, self), clusterMap.Nodes[self].Region
	return rings.listSenders(region, slices.Index(rings[region], self))
}

// listRemoteSenders returns the senders of self in other regions.
func listRemoteSenders(clusterMap *clustermap.Map, self clustermap.NodeIndex) []clustermap.NodeIndex {
	return slices.DeleteFunc(listSenders(clusterMap, self), func(node clustermap.NodeIndex) bool {
		return clusterMap.Nodes[node].Region == clusterMap.Nodes[self].Region
	})
}

// listPredecessors returns the other nodes of the ring of self, backwards from self.
func listPredecessors(clusterMap *clustermap.Map, self clustermap.NodeIndex) []clustermap.NodeIndex {
	ring := buildRings(clusterMap, self)[clusterMap.Nodes[self].Region]
	position := slices.Index(ring, self)
	predecessors := slices.Concat(ring[position+1:], ring[:position])
	slices.Reverse(predecessors)
	return predecessors
}

// listNeighbors returns the nodes that have self as a sender.
func listNeighbors(clusterMap *clustermap.Map, self clustermap.NodeIndex) (neighbors []clustermap.NodeIndex) {
	rings := buildRings(clusterMap, self)
	for region, ring := range rings {
		for position, node := range ring {
			if slices.Contains(rings.listSenders(region, position), self) {
				neighbors = append(neighbors, node)
			}
		}
	}
	return neighbors
}

// regionRings holds the nodes of each region in map order.
type regionRings [clustermap.RegionCount][]clustermap.NodeIndex

// buildRings leaves out the removed nodes, except for self.
func buildRings(clusterMap *clustermap.Map, self clustermap.NodeIndex) (rings regionRings) {
	for index, node := range clusterMap.Nodes {
		if node.State != clustermap.StateRemoved || clustermap.NodeIndex(index) == self {
			rings[node.Region] = append(rings[node.Region], clustermap.NodeIndex(index))
		}
	}
	return rings
}

func (rings regionRings) listSenders(ownRegion, position int) (senders []clustermap.NodeIndex) {
	self := rings[ownRegion][position]
	for region, ring := range rings {
		size := len(ring)
		offsets := []int{0, size / 3, 2 * size / 3}
		if region == ownRegion {
			stride := int(math.Ceil(math.Cbrt(float64(size))))
			offsets = []int{1, -1, 2, -2, stride, -stride, stride * stride, -stride * stride}
		}
		for _, offset := range offsets[:min(len(offsets), size*len(offsets))] {
			index := ((position*size/len(rings[ownRegion])+offset)%size + size) % size
			if node := ring[index]; node != self && !slices.Contains(senders, node) {
				senders = append(senders, node)
			}
		}
	}
	return senders
}
