// Package routing tells clients and proxies which nodes store a video, so that a read needs no hop.
//
// A route affects cost only: any node answers for any video, so a stale table is safe.
package routing

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Path is the path of the Table on every node's public listener.
const Path = "/v1/routes"

// Table lists the primaries of every group. It needs no token, so it names no host.
type Table struct {
	// NodeKeys has ComputeNodeKey of each node's URL.
	NodeKeys []string `json:"node_keys"`
	// Groups has indexes into NodeKeys, by group and region.
	Groups [][clustermap.RegionCount][]int `json:"groups"`
}

// ComputeNodeKey returns the first 8 bytes, in hexadecimal, of the SHA-256 of url in lower case without a final slash.
func ComputeNodeKey(url string) string {
	digest := sha256.Sum256([]byte(strings.ToLower(strings.TrimRight(url, "/"))))
	return hex.EncodeToString(digest[:8])
}

// BuildTable returns the routes of clusterMap. It skips the candidates that are down or still receive their records.
func BuildTable(clusterMap *clustermap.Map) Table {
	table := Table{Groups: make([][clustermap.RegionCount][]int, len(clusterMap.Groups))}
	for _, node := range clusterMap.Nodes {
		table.NodeKeys = append(table.NodeKeys, ComputeNodeKey(node.URL))
	}
	for group := range table.Groups {
		table.Groups[group] = [...][]int{{}, {}, {}} // JSON would encode nil as null.
		for slot := range clusterMap.GetCandidateSlots(uint32(group)).All() {
			holders, primaries := clusterMap.Groups[group].Slots[slot], &table.Groups[group][clusterMap.GetSlotRegion(uint32(group), slot)]
			isSettled := holders.Previous == clustermap.NoNode && clusterMap.Nodes[holders.Node].State.IsServing()
			if isSettled && len(*primaries) < clustermap.PrimaryCount {
				*primaries = append(*primaries, int(holders.Node))
			}
		}
	}
	return table
}

// Router chooses among the endpoints of one client or proxy. It is immutable, and the zero value has no routes.
type Router struct {
	// groups has indexes of endpoints, by group and region. It omits the regions without any.
	groups [][][]int
}

// NewRouter returns the routes of table that lead to one of endpointURLs. table may be malformed.
func NewRouter(table Table, endpointURLs []string) Router {
	endpointsByKey, endpointsByNode := map[string]int{}, map[int]int{}
	for index, url := range endpointURLs {
		endpointsByKey[ComputeNodeKey(url)] = index
	}
	for node, key := range table.NodeKeys {
		if index, isEndpoint := endpointsByKey[key]; isEndpoint {
			endpointsByNode[node] = index
		}
	}
	router := Router{groups: make([][][]int, len(table.Groups))}
	for group, regions := range table.Groups {
		for _, nodes := range regions {
			var endpoints []int
			for _, node := range nodes {
				if index, isEndpoint := endpointsByNode[node]; isEndpoint {
					endpoints = append(endpoints, index)
				}
			}
			if len(endpoints) > 0 {
				router.groups[group] = append(router.groups[group], endpoints)
			}
		}
	}
	return router
}

// FindEndpoints returns the indexes of one region's endpoints that store id, the preferred one first.
// Routers with the same endpoints agree, so the nodes' caches hold different videos.
func (router Router) FindEndpoints(id videoid.ID) []int {
	if uint64(id.GetGroup()) >= uint64(len(router.groups)) || len(router.groups[id.GetGroup()]) == 0 {
		return nil
	}
	regions := router.groups[id.GetGroup()]
	endpoints := slices.Clone(regions[int(id.GetGroup())%len(regions)])
	if head.GetPosition(id) > 0 {
		slices.Reverse(endpoints)
	}
	return endpoints
}
