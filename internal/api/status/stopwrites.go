package status

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A stop must also leave the cluster able to write: the records of existing videos do not show whether it would.

// findWriteCriticalMachines returns the machines without which a group could not store a durable upload or stripe, because
// another of its holders already takes no writes. Groups that will not be written to are exempt.
func findWriteCriticalMachines(clusterMap *clustermap.Map, reports nodeReports, healths []groupHealth) (isCritical map[int]bool) {
	isCritical = map[int]bool{}
	isWritable := make([]bool, len(clusterMap.Nodes))
	for node, report := range reports {
		isWritable[node] = report.hasWorkingDisk()
	}
	for number, health := range healths {
		if clusterMap.Groups[number].UploadWeight == 0 && health.hotCount == 0 {
			continue
		}
		// The next stripe has its commit markers on the candidates, so its layout covers the next upload too.
		group := listHolders(clusterMap, uint32(number))
		layout := make(videoLayout, len(group.holders))
		var machines []int
		for index, member := range group.holders {
			if !member.isPrevious && isWritable[member.node] && !health.blocked.Has(member.slot) {
				layout[index], machines = member.committedTarget, append(machines, clusterMap.Nodes[member.node].Machine)
			}
		}
		if next := group.assessVideo(layout); next.atRiskCount == 0 {
			machines = next.criticalMachines
		}
		for _, machine := range machines {
			isCritical[machine] = true
		}
	}
	return isCritical
}

// markWriteCriticalNodes takes the members from which Nodes was built.
func (cluster *Cluster) markWriteCriticalNodes(clusterMap *clustermap.Map, members []clustermap.NodeIndex, isCritical map[int]bool) {
	for index, member := range members {
		if isCritical[clusterMap.Nodes[member].Machine] {
			cluster.Nodes[index].markUnsafeToStop("uploads or demotions would fail without its machine, because another holder of its groups takes no writes")
		}
	}
}

// setLinks makes every node unsafe to stop while a link is cut. A gateway beside the cut then reaches two regions, and needs all
// their candidates. Their controllers do not reach each other either, so the quorum depends on the third region.
func (cluster *Cluster) setLinks(links []Link) {
	cluster.Links = links
	for _, link := range cluster.listCutLinks() {
		for index := range cluster.Nodes {
			cluster.Nodes[index].markUnsafeToStop("the link " + link + " is cut, so uploads and deletes need every machine")
		}
	}
}

// markUnsafeToStop leaves a node that is already unsafe to stop with its reason.
func (node *Node) markUnsafeToStop(reason string) {
	if node.IsSafeToStop {
		node.IsSafeToStop, node.UnsafeToStopReason = false, reason
	}
}
