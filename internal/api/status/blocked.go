package status

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// findBlockedSlots returns the slots whose holders answer, but serve the group only after a tombstone quorum
// that the reachable candidates cannot form.
func (group *groupHolders) findBlockedSlots(reports nodeReports) (blocked clustermap.SlotSet) {
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for _, member := range group.holders {
		if member.summary != nil {
			summaries[member.node] = *member.summary
		}
		if !member.isPrevious && reports[member.node].UnreadyGroups > 0 {
			blocked = blocked.With(member.slot)
		}
	}
	if repair.HasTombstoneQuorum(group.clusterMap, group.number, summaries) {
		return 0
	}
	return blocked
}

func detectBlockedGroups(cluster *Cluster) Finding {
	if cluster.BlockedGroups == 0 || cluster.isIsolated() {
		return Finding{}
	}
	unreachable := formatNames(cluster.selectNodeNames(func(node *Node) bool { return !node.IsReachable }))
	finding := Finding{
		Verdict: VerdictAtRisk, Nodes: cluster.selectNodeNames(func(node *Node) bool { return node.UnreadyGroups > 0 }),
		Summary: fmt.Sprintf("Running nodes do not serve %s: they may have missed deletions that only %s can tell them.",
			formatQuantity(cluster.BlockedGroups, "group"), unreachable),
		FirstStep: fmt.Sprintf("Start %s, with --replace where the disks are lost.", unreachable),
	}
	alternative := "start " + unreachable
	if unreachable == "" { // Every node answers, so the deletions can be only on absent disks.
		finding.Summary = fmt.Sprintf("Running nodes do not serve %s: they may have missed deletions that only their failed disks have.",
			formatQuantity(cluster.BlockedGroups, "group"))
		finding.FirstStep = "" // That of the finding which names the disks applies.
		alternative = "mount or replace the failed disks"
	}
	if cluster.UnreadableVideos > 0 || cluster.UnwritableGroups == cluster.UploadGroups {
		finding.Verdict = VerdictUnavailable
	}
	// A confirmation completes the copies. In the other unassessed groups, the unreachable candidates alone prevent the quorum.
	copies := cluster.selectNodeNames(func(node *Node) bool { return node.IsUnconfirmedCopy })
	if len(copies) > 0 && cluster.UnassessedGroups-cluster.incompleteGroupCount < cluster.BlockedGroups {
		finding.FirstStep = fmt.Sprintf("The directories of %s are copies. If each was made after its node last stopped, "+
			"run 'coralreel cluster confirm-copies'. Otherwise %s.", formatNames(copies), alternative)
	}
	return finding
}
