// Package status answers an operator's questions about the whole cluster: what is stored, what is
// at risk, and which nodes can be stopped. It asks every node on demand, and keeps no state.
package status

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const callTimeout = 5 * time.Second

// Cluster is the state of the cluster as seen from one node.
type Cluster struct {
	CollectedAt      time.Time `json:"collected_at"`
	ClusterID        string    `json:"cluster_id"`
	Epoch            uint64    `json:"epoch"`
	ReportedBy       string    `json:"reported_by"`
	StripeWidth      int       `json:"stripe_width"`
	IsDemotionPaused bool      `json:"demotion_paused"`
	MovingSlots      int       `json:"moving_slots"` // Includes those that wait for an added node.
	// FormatVersion is that of the map.
	FormatVersion clustermap.FormatVersion `json:"format_version"`

	Videos          int `json:"videos"`
	HotVideos       int `json:"hot_videos"`
	CommittedVideos int `json:"committed_videos"` // Cold or promoted.
	DeletedVideos   int `json:"deleted_videos"`
	// IsFaultBudgetWhole means that every video stays readable and listed after the loss of any region plus two machines.
	IsFaultBudgetWhole bool `json:"fault_budget_whole"`
	// DegradedVideos fall short of the target layout on the reachable holders.
	DegradedVideos int `json:"degraded_videos"`
	// AtRiskVideos would not survive the further loss of a region plus two machines.
	AtRiskVideos int `json:"at_risk_videos"`
	// UnreadableVideos have no replica and too few fragments on the reachable holders.
	UnreadableVideos int `json:"unreadable_videos"`
	// BlockedGroups have running holders that cannot catch up, and so do not serve them. Their records count as missing.
	BlockedGroups int `json:"blocked_groups"`
	// UnassessedGroups have more than a region plus two machines of their candidates unreachable or being repaired,
	// or records that could not be compared. They may hold videos that no count includes.
	UnassessedGroups int `json:"unassessed_groups"`
	// incompleteGroupCount is the part of UnassessedGroups that would be assessed if its reachable candidates were complete.
	incompleteGroupCount int
	// joiningSlotCount is the part of MovingSlots that waits for the start of added nodes.
	joiningSlotCount int
	// UnwritableGroups are those of UploadGroups with too few reachable candidates that have a working disk with free space.
	UploadGroups     int `json:"upload_groups,omitempty"`
	UnwritableGroups int `json:"unwritable_groups"`

	Totals Report `json:"totals"`
	// StorageRatio is the bytes allocated to records per byte of video, with the latter derived from
	// the records. It leaves out the index.
	StorageRatio float64 `json:"storage_ratio"`
	// DaysUntilFull is the time until the capacity tier of a region is full at its recent growth. It is nil without growth.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
	// RecommendedStripeWidth exceeds StripeWidth if the machines suit a wider stripe.
	RecommendedStripeWidth int `json:"recommended_stripe_width"`

	Regions []Region `json:"regions"`
	Cells   []Cell   `json:"cells"`
	Nodes   []Node   `json:"nodes"`
	Links   []Link   `json:"links,omitempty"`
	// Rebalance is nil unless one is in progress.
	Rebalance *protocol.Rebalance `json:"rebalance,omitempty"`
	// SetControlPlane sets ControlPlane and StopSets, because CollectStatus asks only nodes.
	ControlPlane membership.ControllerStatus `json:"control_plane"`
	// StopSets are disjoint, and any one of them can stop now.
	StopSets []StopSet `json:"stop_sets"`
	// machinePartition is the result of partitionMachines.
	machinePartition []StopSet
}

// Node is the state of one node.
type Node struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	Machine     string `json:"machine"`
	AdminURL    string `json:"admin_url,omitempty"`
	State       string `json:"state"`
	Cell        int    `json:"cell"`
	Version     string `json:"version,omitempty"`
	IsReachable bool   `json:"reachable"`
	// IsSafeToStop means that every video still satisfies the durability rule without this machine, that uploads,
	// deletes and demotions continue, and that the node can serve again afterwards.
	IsSafeToStop bool `json:"safe_to_stop"`
	// UnsafeToStopReason is set if writes would fail, or if the node could not serve again. Otherwise that of Health applies.
	UnsafeToStopReason string `json:"unsafe_to_stop_reason,omitempty"`
	// IsSlow means that most of its neighbors get late answers to their reads.
	IsSlow bool `json:"slow,omitempty"`
	// IsUnconfirmedCopy means that its directories are copies, and that it has not caught up since.
	IsUnconfirmedCopy bool `json:"unconfirmed_copy,omitempty"`
	// IsUncommitted means that the map does not name its disks yet, so it counts as lost.
	IsUncommitted bool `json:"uncommitted,omitempty"`
	// NewestFormatVersion is that of its release. It is 0 for a silent node.
	NewestFormatVersion clustermap.FormatVersion `json:"newest_format_version,omitempty"`
	Report
}

// Region is the sum of the reachable nodes of one region.
type Region struct {
	Name           string `json:"name"`
	Nodes          int    `json:"nodes"`
	ReachableNodes int    `json:"reachable_nodes"`
	Report
}

// CollectStatus asks every node for its report and its inventories.
func CollectStatus(ctx context.Context, initialView peer.View) Cluster {
	collected := make(chan nodeReports, 1)
	var probes sync.WaitGroup
	var links []Link
	probes.Go(func() { links = probeLinks(ctx, initialView, initialView.ListMembers(), collected) })
	surveyed := surveyCluster(ctx, initialView)
	collected <- surveyed.reports
	cluster := summarizeSurvey(surveyed)
	probes.Wait()
	cluster.setLinks(links)
	return cluster
}

// summarizeSurvey calls no node.
func summarizeSurvey(surveyed survey) Cluster {
	view, reports, healths := surveyed.view, surveyed.reports, surveyed.healths
	members := view.ListMembers()
	cluster := Cluster{
		ClusterID: view.ClusterID, Epoch: uint64(view.Epoch), ReportedBy: view.Nodes[view.Self].Name,
		StripeWidth: view.UploadWidth, IsDemotionPaused: view.IsDemotionPaused, FormatVersion: view.FormatVersion,
	}
	if surveyed.mapErr != nil {
		cluster.UnassessedGroups = 1 // The map that could not be fetched may have other groups or holders.
	}
	cluster.CollectedAt = surveyed.reportedAt
	for _, report := range reports { // A newer map may have more groups.
		cluster.UnassessedGroups = max(cluster.UnassessedGroups, report.GroupCount-len(view.Groups))
	}
	isMapCurrent := cluster.UnassessedGroups == 0
	resolveUpperBounds(healths)
	isMachineCritical := cluster.addGroups(view, healths)
	cluster.UploadGroups, cluster.UnwritableGroups = countUploadGroups(view.Map, reports, healths)
	cluster.addNodes(view.Map, members, reports, func(machine int) bool {
		return isMapCurrent && cluster.AtRiskVideos == 0 && !isMachineCritical[machine]
	})
	cluster.markWriteCriticalNodes(view.Map, members, findWriteCriticalMachines(view.Map, reports, healths))
	cluster.markUnrestartableNodes()
	cluster.machinePartition = partitionMachines(view.Map)
	cluster.Cells, cluster.Rebalance = summarizeCells(view.Map, members, reports), protocol.DescribeRebalance(view.Map)
	cluster.StorageRatio = computeStorageRatio(cluster.Totals)
	cluster.DaysUntilFull = computeDaysUntilFull(view.Map, reports)
	cluster.RecommendedStripeWidth = placement.RecommendWidth(view.Map)
	cluster.IsFaultBudgetWhole = cluster.hasWholeFaultBudget()
	return cluster
}

// hasWholeFaultBudget counts a stalled disk even if no video needs it, because its node must catch up once it fails.
func (cluster *Cluster) hasWholeFaultBudget() bool {
	lostNodes := cluster.selectNodeNames(func(node *Node) bool {
		return node.State != clustermap.StateDown.String() && (node.hasStalledDisk() || node.IsUncommitted)
	})
	return cluster.DegradedVideos == 0 && cluster.UnassessedGroups == 0 && cluster.Totals.UnreadyGroups == 0 && len(lostNodes) == 0
}

func (cluster *Cluster) addNodes(clusterMap *clustermap.Map, members []clustermap.NodeIndex, reports nodeReports,
	isSafeToStop func(machine int) bool) {
	for _, name := range clusterMap.Regions {
		cluster.Regions = append(cluster.Regions, Region{Name: name})
	}
	viewRates := map[string]float64{}
	isSlow := reports.findSlowNodes(clusterMap)
	for _, member := range members {
		node := clusterMap.Nodes[member]
		report, isReachable := reports[member]
		report.UnreadyGroups = max(report.UnreadyGroups, int64(report.IncompleteSlots))
		region := &cluster.Regions[node.Region]
		region.Nodes++
		if isReachable {
			region.ReachableNodes++
			region.add(report.Report)
			cluster.Totals.add(report.Report)
		}
		for _, video := range report.HottestVideos {
			viewRates[video.ID] += video.ViewsPerSecond // Each region reports its own demand.
		}
		report.HottestVideos = nil
		cluster.Nodes = append(cluster.Nodes, Node{
			Name: node.Name, Region: region.Name, Machine: clusterMap.Machines[node.Machine], AdminURL: node.AdminURL, State: node.DescribeState(),
			IsReachable: isReachable, IsSafeToStop: isSafeToStop(node.Machine), Report: report.Report,
			IsSlow: isSlow[member], IsUncommitted: report.IsUncommitted,
			Cell: clusterMap.GetNodeSide(member), Version: report.Version, IsUnconfirmedCopy: report.IsUnconfirmedCopy,
			NewestFormatVersion: report.NewestFormatVersion,
		})
	}
	cluster.Totals.HottestVideos = selectHottest(viewRates)
	cluster.classifyDisks()
}

func (cluster *Cluster) addGroups(view peer.View, healths []groupHealth) (isMachineCritical map[int]bool) {
	isMachineCritical = map[int]bool{}
	isCellUnassessed := map[int]bool{}
	for group, health := range healths {
		cluster.HotVideos += health.hotCount
		cluster.CommittedVideos += health.committedCount
		cluster.DeletedVideos += health.deletedCount
		cluster.DegradedVideos += health.degradedCount
		cluster.AtRiskVideos += health.atRiskCount
		cluster.UnreadableVideos += health.unreadableCount
		if health.blocked != 0 {
			cluster.BlockedGroups++
		}
		if health.isUnproved || !view.IsWithinFaultBudget(uint32(group), health.silentCandidates) {
			cluster.UnassessedGroups++
			isCellUnassessed[view.Groups[group].Cell] = true
		} else if health.lacksVideoQuorum {
			cluster.UnassessedGroups++
			isCellUnassessed[view.Groups[group].Cell] = true
			cluster.incompleteGroupCount++
		}
		for _, machine := range health.criticalMachines {
			isMachineCritical[machine] = true
		}
		for _, holders := range view.Groups[group].Slots {
			if holders.Previous != clustermap.NoNode {
				cluster.MovingSlots++
			}
		}
	}
	// A growth is not finished while its moves wait for the first start of their receivers.
	cluster.joiningSlotCount = placement.EstimateJoiningSlots(view.Map)
	cluster.MovingSlots += cluster.joiningSlotCount
	for index := range view.Nodes {
		if node := &view.Nodes[index]; isCellUnassessed[node.Cell] {
			isMachineCritical[node.Machine] = true
		}
	}
	cluster.Videos = cluster.HotVideos + cluster.CommittedVideos
	// An upper bound may count a video once per holder.
	cluster.DegradedVideos, cluster.AtRiskVideos = min(cluster.DegradedVideos, cluster.Videos), min(cluster.AtRiskVideos, cluster.Videos)
	return isMachineCritical
}
