package status

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const freeSpaceStep = "Remove other programs' files from the disks, resume demotion if it is paused, or add nodes."

// nodeCheck is a condition of single nodes. To add one, add a field to Report and an entry to listNodeChecks.
type nodeCheck struct {
	kind, label string
	verdict     Verdict
	// summaryFormat has one %s, for the names of the nodes.
	summaryFormat, firstStep string
	// matches also gets unreachable nodes, whose Report is zero, except those of an unreachable region.
	matches func(*Node) bool
}

func listNodeChecks() (checks []check) {
	for _, condition := range []nodeCheck{
		{
			"unreachable_nodes", "Unreachable", VerdictDegraded, "No answer from %s.",
			"Check the machine and the network of each unreachable node, and start the node if it is stopped.",
			func(node *Node) bool {
				return !node.IsReachable && node.State != clustermap.StateDown.String() && node.State != clustermap.JoiningStateName
			},
		},
		{"full_nodes", "Full", VerdictDegraded, "No disk has space for an upload on %s.", freeSpaceStep, isFull},
		{
			"uncommitted_nodes", "Awaiting commit", VerdictDegraded, "The new disks of %s count as lost until the controllers commit them.",
			"Make sure that the controllers have a quorum, and that one of them finds each new machine at its node's address.",
			func(node *Node) bool { return node.IsUncommitted },
		},
		{
			"down_nodes", "Marked down", VerdictHealthy, "No answer from %s for longer than repair.delay.",
			"Start, replace or remove each node that is marked down.",
			func(node *Node) bool { return !node.IsReachable && node.State == clustermap.StateDown.String() },
		},
		{
			"joining_nodes", "Joining", VerdictHealthy, "The join of %s is pending, so no slot moves there yet.",
			"Start each added node. Those that bring groups join together, and all need a controller quorum.",
			func(node *Node) bool { return node.State == clustermap.JoiningStateName },
		},
		{
			"slow_nodes", "Slow", VerdictHealthy, "Reads from %s are late, and other nodes answer in their place.",
			"Check the processors, the disks and the network of each slow node.",
			func(node *Node) bool { return node.IsSlow },
		},
		{
			"repairing_nodes", "Repairing", VerdictHealthy, "Repair or catch-up is in progress on %s.", "",
			func(node *Node) bool { return node.RepairQueue+node.UnreadyGroups > 0 },
		},
		{
			"draining_nodes", "Draining", VerdictHealthy, "Slots are moving away from %s.", "",
			func(node *Node) bool { return node.State == clustermap.StateDraining.String() },
		},
	} {
		checks = append(checks, check{condition.kind, condition.label, condition.detect})
	}
	checks = slices.Insert(checks, 2, check{"nearly_full_nodes", "Over 90% full", detectNearlyFullNodes})
	return slices.Insert(checks, 1, check{"failed_volumes", "Failed volumes", detectFailedDisks})
}

func (condition nodeCheck) detect(cluster *Cluster) Finding {
	unreachableRegions := cluster.listUnreachableRegions()
	names := cluster.selectNodeNames(func(node *Node) bool {
		return !slices.Contains(unreachableRegions, node.Region) && condition.matches(node)
	})
	if len(names) == 0 {
		return Finding{}
	}
	return Finding{Verdict: condition.verdict, Summary: fmt.Sprintf(condition.summaryFormat, formatNames(names)), FirstStep: condition.firstStep, Nodes: names}
}

// detectNearlyFullNodes names only the node if a tier is nearly full although none of its disks is.
// Full disks come first, because the summary has only the first names.
func detectNearlyFullNodes(cluster *Cluster) Finding {
	var names []string
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; isNearlyFull(node) {
			fullNames := node.selectDiskNames(func(_ *Node, disk Disk) bool { return disk.State == DiskFull })
			otherNames := node.listDisksOrName(func(_ *Node, disk Disk) bool { return disk.isNearlyFull() })
			otherNames = slices.DeleteFunc(otherNames, func(name string) bool { return slices.Contains(fullNames, name) })
			names = append(slices.Insert(names, 0, fullNames...), otherNames...)
		}
	}
	if names == nil {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictDegraded, Summary: "A tier has under a tenth of its space free on " + formatNames(names) + ".",
		FirstStep: freeSpaceStep, Nodes: cluster.selectNodeNames(isNearlyFull),
	}
}

func isFull(node *Node) bool { return node.IsReachable && node.isFull() }

func isNearlyFull(node *Node) bool {
	fast, capacity := node.getTiers()
	return (fast.isNearlyFull() || capacity.isNearlyFull()) && !node.isFull()
}
