package status

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// sampleMachineCount machines per region ping as many of each other region, so two machines with a
	// broken route do not look like a cut link. A status costs 54 pings at any cluster size.
	sampleMachineCount = 3
	// pingTimeout leaves a prober time to answer within callTimeout.
	pingTimeout = callTimeout - time.Second
)

// The states of a Link.
const (
	LinkConnected = "connected"
	LinkCut       = "cut"     // Both regions are running, and no ping crossed the link.
	LinkUnknown   = "unknown" // One region answers no node, or neither region could be asked to ping.
)

// Link is the network between two regions.
type Link struct {
	Regions [2]string `json:"regions"`
	State   string    `json:"state"`
}

// reachability holds the results of the probes, indexed by source region and then by target region.
type reachability struct {
	wasProbed, wasReached [clustermap.RegionCount][clustermap.RegionCount]bool
}

// probeLinks runs beside the collection of the reports, so that a silent node delays a status once. It probes again only
// if a link appears broken, and the reports show a better sample.
func probeLinks(ctx context.Context, view peer.View, members []clustermap.NodeIndex, collected <-chan nodeReports) []Link {
	sample := selectSample(view.Map, members, nil)
	probed := probeSample(ctx, view, sample)
	reports := <-collected
	classifyLinks := func() []Link {
		for _, node := range members {
			if _, isReachable := reports[node]; isReachable {
				probed.wasReached[view.Region][view.Nodes[node].Region] = true
			}
		}
		return probed.classifyLinks(view.Regions)
	}
	isBroken := slices.ContainsFunc(classifyLinks(), func(link Link) bool { return link.State != LinkConnected })
	informed := selectSample(view.Map, members, reports)
	if isBroken && slices.ContainsFunc(informed, func(node clustermap.NodeIndex) bool { return !slices.Contains(sample, node) }) {
		probed = probeSample(ctx, view, informed)
	}
	return classifyLinks()
}

// probeSample asks each node of sample to ping those of the other regions.
func probeSample(ctx context.Context, view peer.View, sample []clustermap.NodeIndex) (probed reachability) {
	requests := map[clustermap.NodeIndex]*wire.NodeList{}
	for _, prober := range sample {
		requests[prober] = &wire.NodeList{Nodes: slices.DeleteFunc(slices.Clone(sample), func(target clustermap.NodeIndex) bool {
			return view.Nodes[target].Region == view.Nodes[prober].Region
		})}
	}
	for reply := range peer.Broadcast(ctx, view, wire.ProbeNodes, requests, getCollectOptions()) {
		if reply.Err != nil {
			continue
		}
		source := view.Nodes[reply.Node].Region
		for _, target := range requests[reply.Node].Nodes {
			region := view.Nodes[target].Region
			probed.wasProbed[source][region] = true
			probed.wasReached[source][region] = probed.wasReached[source][region] || slices.Contains(reply.Response.Nodes, target)
		}
	}
	return probed
}

// selectSample returns one node on each of sampleMachineCount machines per region. It prefers nodes that
// answered, then those that should be running.
func selectSample(clusterMap *clustermap.Map, members []clustermap.NodeIndex, reports nodeReports) (sample []clustermap.NodeIndex) {
	getRank := func(node clustermap.NodeIndex) int {
		_, isReachable := reports[node]
		return slices.Index([]bool{isReachable, clusterMap.Nodes[node].State.IsServing(), true}, true)
	}
	var machinesByRegion [clustermap.RegionCount][]int
	for _, member := range slices.SortedStableFunc(slices.Values(members),
		func(left, right clustermap.NodeIndex) int { return getRank(left) - getRank(right) }) {
		node := clusterMap.Nodes[member]
		if machines := &machinesByRegion[node.Region]; len(*machines) < sampleMachineCount && !slices.Contains(*machines, node.Machine) {
			*machines, sample = append(*machines, node.Machine), append(sample, member)
		}
	}
	return sample
}

func (probed reachability) classifyLinks(regionNames [clustermap.RegionCount]string) (links []Link) {
	isRunning := func(region int) bool {
		return slices.ContainsFunc(probed.wasReached[:], func(targets [clustermap.RegionCount]bool) bool { return targets[region] })
	}
	for first := range clustermap.RegionCount {
		for second := first + 1; second < clustermap.RegionCount; second++ {
			link := Link{Regions: [2]string{regionNames[first], regionNames[second]}, State: LinkUnknown}
			if probed.wasReached[first][second] || probed.wasReached[second][first] {
				link.State = LinkConnected
			} else if (probed.wasProbed[first][second] || probed.wasProbed[second][first]) && isRunning(first) && isRunning(second) {
				link.State = LinkCut
			}
			links = append(links, link)
		}
	}
	return links
}

// pingNodes serves wire.ProbeNodes: it returns those of request.Nodes that answer this node.
func pingNodes(ctx context.Context, view peer.View, request *wire.NodeList) (*wire.NodeList, error) {
	if slices.ContainsFunc(request.Nodes, func(node clustermap.NodeIndex) bool { return node < 0 || int(node) >= len(view.Nodes) }) {
		return nil, fmt.Errorf("probe nodes: nodes=%v nodeCount=%d", request.Nodes, len(view.Nodes))
	}
	response := &wire.NodeList{}
	for reply := range peer.Broadcast(ctx, view, wire.Ping, peer.BuildRequests(request.Nodes, &wire.PingRequest{}),
		peer.Options{Timeout: pingTimeout, WaitsUntilDown: true}) {
		if reply.Err == nil {
			response.Nodes = append(response.Nodes, reply.Node)
		}
	}
	return response, nil
}
