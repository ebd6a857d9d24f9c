package status

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// isLegacy reports whether the node runs release 0.3.0 or older, which never sets wire.Summary.LacksVideos.
func (report nodeReport) isLegacy() bool { return !report.CanCompareGroups }

func (reports nodeReports) hasLegacyNode() bool {
	for _, report := range reports {
		if report.isLegacy() {
			return true
		}
	}
	return false
}

func (report nodeReport) isRepairingLegacy() bool {
	return report.isLegacy() && report.RepairQueue > 0
}

// getCandidateSummaries returns the summaries of the candidates, completed by what only their reports tell.
func (group *groupHolders) getCandidateSummaries(reports nodeReports) map[clustermap.NodeIndex]wire.Summary {
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for _, member := range group.holders {
		if member.summary == nil || !group.clusterMap.GetCandidateSlots().Has(member.slot) {
			continue
		}
		summary, report := *member.summary, reports[member.node]
		summary.LacksVideos = summary.LacksVideos || report.isRepairingLegacy()
		// A legacy node never sets HasAllVolumes, and a summary omits the records of a stalled disk.
		summary.HasAllVolumes = (summary.HasAllVolumes || report.FailedVolumes == 0) && !member.hasStalledDisk
		summaries[member.node] = summary
	}
	return summaries
}
