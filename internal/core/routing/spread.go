package routing

import (
	"math/bits"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// HomeNodeCount is the number of nodes from which one viewer reads all shared videos.
	HomeNodeCount = 4
	// homeSpacing is the distance between a viewer's home nodes, in 1/2^64 of the ring.
	homeSpacing = 1 << 64 / HomeNodeCount
	// maxDrawCount bounds the draws among the nodes of a popular video. If those are all avoided, its holders follow.
	maxDrawCount = 12
)

// Spread says which nodes of a region serve a video. The zero value means its preferred holder.
//
// A region's nodes form a ring, on which each video has an arc that starts at its hash. An arc only grows or shrinks
// at its end, so a change of popularity leaves the other nodes' caches valid.
type Spread struct {
	// NodeCount is the number of nodes that share the video's load: its primaries, and then the start of its arc.
	NodeCount int
	// IsShared says that the video is worth caching on one of the home nodes of every viewer.
	IsShared bool
}

// scaleFraction returns fraction/2^64 of count, rounded down.
func scaleFraction(fraction uint64, count int) int {
	scaled, _ := bits.Mul64(fraction, uint64(count))
	return int(scaled)
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// countHomes returns how many of a viewer's home nodes serve a shared video, in a ring of ringLength nodes.
func (spread Spread) countHomes(ringLength int) int {
	return min(max((spread.NodeCount*HomeNodeCount+ringLength-1)/ringLength, 1), HomeNodeCount)
}

func (result *ranking) addSpreadNodes(request *Request, region int) {
	id, ring := request.ID, result.regionNodes[region]
	spread := result.observations.GetSpread(region, id)
	if spread == (Spread{}) || len(ring) == 0 || !result.hasGroup(id) {
		return
	}
	if spread.IsShared && request.IsSeedStable {
		result.addHomeNodes(request, ring, spread.countHomes(len(ring)))
	}
	for draw := 0; draw < maxDrawCount && spread.NodeCount > 1 && !result.isComplete(); draw++ {
		index := scaleFraction(mixBits(request.Seed^mixBits(id.GetHash()+uint64(draw))), min(spread.NodeCount, len(ring)))
		switch {
		case spread.NodeCount >= len(ring):
			result.addNode(ring[index])
		case index < clustermap.PrimaryCount:
			result.addNode(result.getHolderSlot(id, region, index).Node)
		default:
			result.addNode(ring[(scaleFraction(id.GetHash(), len(ring))+index-clustermap.PrimaryCount)%len(ring)])
		}
	}
}

// addHomeNodes adds the first homeCount of the viewer's home nodes on the video's arc. Home nodes are evenly spaced from
// the viewer's hash, so an arc of 1/HomeNodeCount of the ring has one of every viewer.
func (result *ranking) addHomeNodes(request *Request, ring []clustermap.NodeIndex, homeCount int) {
	arcStart := request.ID.GetHash()
	firstHome := arcStart + (request.Seed-arcStart)%homeSpacing
	rotation := scaleFraction(mixBits(request.Seed^arcStart), homeCount)
	for offset := range homeCount {
		result.addNode(ring[scaleFraction(firstHome+uint64((rotation+offset)%homeCount)*homeSpacing, len(ring))])
	}
}

// isInSpread reports whether node is one of the nodeCount that share the video's load.
func (ranker *Ranker) isInSpread(node clustermap.NodeIndex, id videoid.ID, nodeCount int) bool {
	region := ranker.Map.Nodes[node].Region
	ring := ranker.regionNodes[region]
	position, isServing := slices.BinarySearch(ring, node)
	if !isServing || !ranker.hasGroup(id) {
		return false
	}
	for rank := range min(nodeCount, clustermap.PrimaryCount) {
		if ranker.getHolderSlot(id, region, rank).Node == node {
			return true
		}
	}
	arcIndex := (position - scaleFraction(id.GetHash(), len(ring)) + len(ring)) % len(ring)
	return nodeCount >= len(ring) || arcIndex < nodeCount-clustermap.PrimaryCount
}
