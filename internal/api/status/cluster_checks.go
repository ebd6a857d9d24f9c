package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership"
)

func listClusterChecks() []check {
	return []check{
		{"blocked_groups", "Cannot catch up", detectBlockedGroups},
		{"unreadable_videos", "Unreadable", detectUnreadableVideos},
		{"unreachable_regions", "Region unreachable", detectUnreachableRegions},
		{"unassessed_groups", "Not assessed", detectUnassessedGroups},
		{"at_risk_videos", "At risk", detectAtRiskVideos},
		{"uploads_refused", "Uploads refused", detectRefusedUploads},
		{"cut_links", "Link cut", detectCutLinks},
		{"degraded_videos", "Degraded", detectDegradedVideos},
		{"no_quorum", "NO QUORUM", detectLostQuorum},
		{"unreachable_controllers", "Controller unreachable", detectUnreachableControllers},
		{"controller_disks", "Controller disks", detectControllerDiskFaults},
		{"excluded_controllers", "Controller not voting", detectExcludedControllers},
	}
}

func (cluster *Cluster) listUnreachableRegions() (names []string) {
	for _, region := range cluster.Regions {
		if region.Nodes > 0 && region.ReachableNodes == 0 {
			names = append(names, region.Name)
		}
	}
	return names
}

// isIsolated reports whether the reporting node reaches no other region. The other two may then be
// serving, so what fails through this node says nothing about the cluster.
func (cluster *Cluster) isIsolated() bool { return len(cluster.listUnreachableRegions()) > 1 }

const restoreHoldersStep = "Stop no node and wipe no disk. Bring back the unreachable nodes and the failed volumes with their data."

// mayHaveHiddenRecords reports whether a member may have records that it does not serve at present.
func (cluster *Cluster) mayHaveHiddenRecords() bool {
	return cluster.UnassessedGroups > 0 || slices.ContainsFunc(cluster.Nodes, func(node Node) bool {
		return !node.IsReachable || node.FailedVolumes > 0 || node.hasStalledDisk() || node.UnreadyGroups > 0
	})
}

func detectUnreadableVideos(cluster *Cluster) Finding {
	if cluster.UnreadableVideos == 0 || cluster.isIsolated() {
		return Finding{}
	}
	finding := Finding{
		Verdict: VerdictUnavailable,
		Summary: fmt.Sprintf("%s cannot be read: %s reaches too few of their records.", formatQuantity(cluster.UnreadableVideos, "video"),
			cluster.ReportedBy),
	}
	if !cluster.mayHaveHiddenRecords() {
		finding.FirstStep = "Every node and disk answers, so no member has the missing records. " +
			"Restore the videos with 'coralreel import'. Read the runbook 'Lost videos' before you delete any."
	} else if len(cluster.listUnreachableRegions()) == 0 {
		finding.FirstStep = restoreHoldersStep
	}
	return finding
}

func detectUnreachableRegions(cluster *Cluster) Finding {
	regions := cluster.listUnreachableRegions()
	if len(regions) == 0 {
		return Finding{}
	}
	finding := Finding{Verdict: VerdictDegraded, Nodes: cluster.selectNodeNames(func(node *Node) bool { return slices.Contains(regions, node.Region) })}
	if cluster.isIsolated() {
		finding.Verdict = VerdictUnknown
		finding.Summary = fmt.Sprintf("%s reaches neither %s, so its own region is probably cut off. Uploads and cold reads fail through it.",
			cluster.ReportedBy, strings.Join(regions, " nor "))
		finding.FirstStep = "Restart no node that is running. Ask a node of another region; if it answers, send this region's clients there and repair the network. " +
			"If none answers, start the stopped machines and nodes of the other regions."
		return finding
	}
	if cluster.AtRiskVideos > 0 {
		finding.Verdict = VerdictAtRisk
	}
	region := regions[0]
	if slices.ContainsFunc(cluster.Links, func(link Link) bool { return link.State == LinkConnected && slices.Contains(link.Regions[:], region) }) {
		finding.Summary = fmt.Sprintf("Region %[1]s does not answer %[2]s, but it is running: it answers other nodes. "+
			"The verdict and the counts are the view of %[2]s, without the records in %[1]s.", region, cluster.ReportedBy)
		finding.FirstStep = fmt.Sprintf("Restart no node. Repair the network between %s and %s.", cluster.ReportedBy, region)
		return finding
	}
	finding.Summary = fmt.Sprintf("Region %s does not answer: it is cut off or down.", region)
	finding.FirstStep = fmt.Sprintf("Do not restart its nodes if they are running. Send its clients to the other regions, then ask a node of %s: "+
		"if it answers, repair the network. Otherwise start its stopped machines and nodes.", region)
	return finding
}

func detectUnassessedGroups(cluster *Cluster) Finding {
	if cluster.UnassessedGroups == 0 {
		return Finding{}
	}
	finding := Finding{
		Verdict: VerdictUnknown,
		Summary: fmt.Sprintf("%s reaches too few holders of %s, or could not compare their records. The counts may omit their videos.",
			cluster.ReportedBy, formatQuantity(cluster.UnassessedGroups, "group")),
	}
	if len(cluster.listUnreachableRegions()) == 0 {
		finding.FirstStep = "Stop no node of their cell. Ask a node of another region, in case this one is cut off."
		if cluster.incompleteGroupCount > cluster.BlockedGroups {
			finding.FirstStep = restoreHoldersStep
		} else if cluster.incompleteGroupCount == cluster.UnassessedGroups {
			finding.FirstStep = "" // That of detectBlockedGroups applies.
		}
	}
	return finding
}

func detectAtRiskVideos(cluster *Cluster) Finding {
	if cluster.AtRiskVideos == 0 || cluster.isIsolated() {
		return Finding{}
	}
	return Finding{
		Verdict:   VerdictAtRisk,
		Summary:   formatQuantity(cluster.AtRiskVideos, "video") + " would not survive the further loss of a region plus two machines.",
		FirstStep: "Stop no node. Bring back any unreachable nodes and failed volumes, and wait for repair.",
	}
}

func detectRefusedUploads(cluster *Cluster) Finding {
	if cluster.UnwritableGroups == 0 || cluster.isIsolated() {
		return Finding{}
	}
	finding := Finding{Verdict: VerdictUnavailable, Summary: "Uploads fail"}
	if cluster.UnwritableGroups < cluster.UploadGroups {
		finding = Finding{Verdict: VerdictDegraded, Summary: fmt.Sprintf("Uploads fail in %d of %s", cluster.UnwritableGroups, formatQuantity(cluster.UploadGroups, "group"))}
	}
	var causes []string
	if fullCount := len(cluster.selectNodeNames(isFull)); fullCount > 0 {
		causes, finding.FirstStep = append(causes, "no free space on "+formatQuantity(fullCount, "node")), freeSpaceStep
	}
	if disklessCount := len(cluster.selectNodeNames(func(node *Node) bool { return node.IsReachable && !node.hasWorkingDisk() })); disklessCount > 0 {
		causes = append(causes, "no working disk on "+formatQuantity(disklessCount, "node"))
	}
	if unreachableCount := len(cluster.selectNodeNames(func(node *Node) bool { return !node.IsReachable })); unreachableCount > 0 {
		causes = append(causes, "no answer from "+formatQuantity(unreachableCount, "node"))
	}
	if cluster.BlockedGroups > 0 {
		causes = append(causes, "holders that cannot catch up")
	}
	finding.Summary += ": " + strings.Join(causes, ", and ") + "."
	return finding
}

// listCutLinks describes each as "between A and B".
func (cluster *Cluster) listCutLinks() (links []string) {
	for _, link := range cluster.Links {
		if link.State == LinkCut {
			links = append(links, "between "+link.Regions[0]+" and "+link.Regions[1])
		}
	}
	return links
}

func detectCutLinks(cluster *Cluster) Finding {
	links := cluster.listCutLinks()
	if len(links) == 0 {
		return Finding{}
	}
	return Finding{
		Verdict:   VerdictDegraded,
		Summary:   "No traffic passes " + strings.Join(links, ", or ") + ", although both regions are running.",
		FirstStep: "Repair the network " + strings.Join(links, ", and ") + ". Restarting nodes does not help.",
	}
}

func detectDegradedVideos(cluster *Cluster) Finding {
	if cluster.DegradedVideos == 0 || cluster.isIsolated() {
		return Finding{}
	}
	finding := Finding{Verdict: VerdictDegraded, Summary: formatQuantity(cluster.DegradedVideos, "video") + " below the target layout."}
	if cluster.AtRiskVideos == 0 && cluster.UnassessedGroups == 0 {
		finding.Summary += " None is at risk."
	}
	if cause := explainDegradation(cluster); cause != "" {
		finding.Summary += " " + cause
	}
	return finding
}

// explainDegradation returns the cause of degraded videos that has no finding of its own, or "".
func explainDegradation(cluster *Cluster) string {
	if movingCount := cluster.MovingSlots - cluster.joiningSlotCount; movingCount > 0 {
		return "Records are being copied for " + formatQuantity(movingCount, "moving slot") + "."
	}
	hasFault := func(node Node) bool {
		return !node.IsReachable || node.FailedVolumes > 0 || slices.ContainsFunc(node.Disks, func(disk Disk) bool { return disk.IsStalled })
	}
	if slices.ContainsFunc(cluster.Nodes, hasFault) {
		return ""
	}
	return "Every node answers, but some lack records that repair has yet to restore, as after a missed write or a replaced disk."
}

func detectLostQuorum(cluster *Cluster) Finding {
	controlPlane := cluster.ControlPlane
	hasMajority := 2*controlPlane.ReachableCount > len(controlPlane.Controllers)
	isElecting := hasMajority && slices.ContainsFunc(controlPlane.Controllers, func(controller membership.ControllerReport) bool {
		return controller.IsStarting
	})
	if controlPlane.HasQuorum || isElecting || cluster.isIsolated() {
		return Finding{}
	}
	firstStep := "Start the stopped controllers."
	if hasMajority {
		firstStep = "Check the network between the controllers, and their disks."
	}
	return Finding{
		Verdict: VerdictDegraded,
		Summary: fmt.Sprintf("The controllers have no quorum (%d of %d answer), so the slots of dead nodes are not reassigned.",
			controlPlane.ReachableCount, len(controlPlane.Controllers)),
		FirstStep: firstStep + " 'coralreel cluster show' names the problem of each.",
	}
}

func detectUnreachableControllers(cluster *Cluster) Finding {
	var names []string
	unreachableRegions := cluster.listUnreachableRegions()
	for _, controller := range cluster.ControlPlane.Controllers {
		if !controller.IsReachable && !slices.Contains(unreachableRegions, controller.Region) {
			names = append(names, controller.Name)
		}
	}
	if len(names) == 0 {
		return Finding{}
	}
	return Finding{Verdict: VerdictDegraded, Summary: "No answer from " + formatNames(names) + ".", FirstStep: "Start or replace " + formatNames(names) + "."}
}
