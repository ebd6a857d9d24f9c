package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A stop must also leave the cluster able to write: the records of existing videos do not show whether it would.

// findWriteCriticalMachines returns the machines without which a group could not store a durable upload or stripe, because
// another of its holders already takes no writes. Groups that will not be written to are exempt. So is a write that already
// fails for lack of space, because a full cluster could otherwise never be restarted.
func findWriteCriticalMachines(clusterMap *clustermap.Map, reports nodeReports, healths []groupHealth) (isCritical map[int]bool) {
	isCritical = map[int]bool{}
	hasWorkingDisk := reports.testNodes(clusterMap, (*Report).hasWorkingDisk)
	admitsReplica := reports.testNodes(clusterMap, (*Report).admitsReplica)
	admitsFragment := reports.testNodes(clusterMap, (*Report).admitsFragment)
	for number, health := range healths {
		takesUploads := clusterMap.Groups[number].UploadWeight != 0
		if !takesUploads && health.hotCount == 0 {
			continue
		}
		group := listHolders(clusterMap, uint32(number))
		// The next stripe has its commit markers on the candidates, so its layout covers the next upload and delete too.
		stripe := group.planWrite(fragmentRecord|markerRecord, hasWorkingDisk, health.blocked)
		next := group.assessVideo(stripe)
		machines := next.criticalMachines
		if next.atRiskCount > 0 {
			machines = group.listMachines(stripe)
		}
		// A commit marker may use the reserve, and a fast disk.
		layout := group.planWrite(fragmentRecord, admitsFragment, health.blocked)
		for index := range layout {
			layout[index] |= stripe[index] & markerRecord
		}
		machines = slices.Concat(machines, group.assessVideo(layout).criticalMachines)
		if takesUploads {
			machines = slices.Concat(machines, group.assessVideo(group.planWrite(replicaRecord, admitsReplica, health.blocked)).criticalMachines)
		}
		for _, machine := range machines {
			isCritical[machine] = true
		}
	}
	return isCritical
}

// testNodes returns the result of predicate for each node of clusterMap, and false for one without a report.
func (reports nodeReports) testNodes(clusterMap *clustermap.Map, predicate func(*Report) bool) []bool {
	results := make([]bool, len(clusterMap.Nodes))
	for node, report := range reports {
		results[node] = predicate(&report.Report)
	}
	return results
}

// planWrite returns the layout in which each current holder whose node isWritable has those of records that it can serve.
func (group *groupHolders) planWrite(records recordSet, isWritable []bool, blocked clustermap.SlotSet) videoLayout {
	layout := make(videoLayout, len(group.holders))
	for index, member := range group.holders {
		if !member.isPrevious && isWritable[member.node] && !blocked.Has(member.slot) {
			layout[index] = records & member.served
		}
	}
	return layout
}

// listMachines returns the machines that have a record in layout.
func (group *groupHolders) listMachines(layout videoLayout) (machines []int) {
	for index, member := range group.holders {
		if layout[index] != 0 {
			machines = append(machines, group.clusterMap.Nodes[member.node].Machine)
		}
	}
	return machines
}

// markWriteCriticalNodes takes the members from which Nodes was built.
func (cluster *Cluster) markWriteCriticalNodes(clusterMap *clustermap.Map, members []clustermap.NodeIndex, isCritical map[int]bool) {
	for index, member := range members {
		if isCritical[clusterMap.Nodes[member].Machine] {
			cluster.Nodes[index].markUnsafeToStop("uploads or demotions would fail without its machine, because another holder of its groups is full or takes no writes")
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
