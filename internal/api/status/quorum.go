package status

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// isLegacy reports whether the node runs release 0.3.0 or older, which never sets wire.Summary.LacksVideos.
func (report nodeReport) isLegacy() bool { return !report.CanCompareGroups }

func (report nodeReport) isRepairingLegacy() bool {
	return report.isLegacy() && report.RepairQueue > 0
}

// hasVideoQuorum reports whether the summaries must cover every video that an unreachable node or volume has.
// A node for which mayLackVideos is true counts as being repaired, whatever its summary says.
func (group *groupHolders) hasVideoQuorum(reports nodeReports, mayLackVideos func(nodeReport) bool) bool {
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for _, member := range group.holders {
		if member.summary == nil || !group.clusterMap.GetCandidateSlots().Has(member.slot) {
			continue
		}
		summary, report := *member.summary, reports[member.node]
		summary.LacksVideos = summary.LacksVideos || mayLackVideos(report)
		// A legacy node never sets HasAllVolumes, and a summary omits the records of a stalled disk.
		summary.HasAllVolumes = (summary.HasAllVolumes || report.FailedVolumes == 0) && !member.hasStalledDisk
		summaries[member.node] = summary
	}
	return repair.HasVideoQuorum(group.clusterMap, group.number, summaries)
}
