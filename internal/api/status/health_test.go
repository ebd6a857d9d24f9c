package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

func buildReport(fastAvailableBytes, capacityAvailableBytes int64) Report {
	return Report{
		FastLimitBytes: 1e9, CapacityLimitBytes: 1e10, FastAvailableBytes: fastAvailableBytes, CapacityAvailableBytes: capacityAvailableBytes,
		MaxReplicaBytes: max(fastAvailableBytes, capacityAvailableBytes), Disks: []Disk{{}},
	}
}

// buildFailedReport returns the report of a node whose volumes have all failed.
func buildFailedReport() Report {
	return Report{FailedVolumes: 2}
}

// buildHealthyCluster returns the status that east-0 reports of 3 regions of nodesPerRegion nodes.
func buildHealthyCluster(nodesPerRegion int) *Cluster {
	cluster := &Cluster{
		ReportedBy: "east-0", Videos: 100, UploadGroups: 36,
		Links:        []Link{{[2]string{"east", "central"}, LinkConnected}, {[2]string{"east", "west"}, LinkConnected}, {[2]string{"central", "west"}, LinkConnected}},
		ControlPlane: membership.ControllerStatus{ReachableCount: 3, HasQuorum: true},
	}
	for _, region := range []string{"east", "central", "west"} {
		cluster.Regions = append(cluster.Regions, Region{Name: region, Nodes: nodesPerRegion, ReachableNodes: nodesPerRegion})
		cluster.ControlPlane.Controllers = append(cluster.ControlPlane.Controllers, membership.ControllerReport{Name: region + "-controller", Region: region, IsReachable: true})
		for index := range nodesPerRegion {
			cluster.Nodes = append(cluster.Nodes, Node{
				Name: fmt.Sprintf("%s-%d", region, index), Region: region, State: "active", IsReachable: true, IsSafeToStop: true, Report: buildReport(9e8, 9e9),
			})
		}
	}
	return cluster
}

func (cluster *Cluster) disconnectNode(index int) {
	cluster.Nodes[index].IsReachable, cluster.Nodes[index].Report = false, Report{}
	cluster.Regions[index/cluster.Regions[0].Nodes].ReachableNodes--
}

func (cluster *Cluster) disconnectRegion(region int) {
	for offset := range cluster.Regions[region].Nodes {
		cluster.disconnectNode(region*cluster.Regions[region].Nodes + offset)
	}
	for index, link := range cluster.Links {
		if slices.Contains(link.Regions[:], cluster.Regions[region].Name) {
			cluster.Links[index].State = LinkUnknown
		}
	}
	cluster.ControlPlane.Controllers[region].IsReachable = false
	cluster.DegradedVideos, cluster.AtRiskVideos = cluster.Videos, cluster.Videos
}

// upgradeMembers makes every member support a higher format version than the map has.
func (cluster *Cluster) upgradeMembers() {
	cluster.FormatVersion = clustermap.NewestFormatVersion - 1
	for index := range cluster.Nodes {
		cluster.Nodes[index].NewestFormatVersion = clustermap.NewestFormatVersion
	}
	for index := range cluster.ControlPlane.Controllers {
		cluster.ControlPlane.Controllers[index].NewestFormatVersion = clustermap.NewestFormatVersion
	}
}

func TestDiagnose(t *testing.T) {
	testCases := []struct {
		name                                              string
		damage                                            func(*Cluster)
		expectedVerdict                                   Verdict
		expectedKinds, expectedSummary, expectedFirstStep string
	}{
		{"healthy", func(*Cluster) {}, VerdictHealthy, "", "No video is degraded", ""},
		{"controller with a full disk", func(cluster *Cluster) {
			cluster.ControlPlane.Controllers[1].Disk = &protocol.DiskSpace{Directory: "/a", LimitBytes: 1e9, AvailableBytes: 2e8}
			cluster.ControlPlane.Controllers[2].Disk = &protocol.DiskSpace{Directory: "/b", LimitBytes: 1e9, AvailableBytes: 5e7}
		}, VerdictDegraded, "controller_disks", "fault: west-controller:/b has under a tenth", "Free space"},
		{"controller with a failed disk", func(cluster *Cluster) {
			cluster.ControlPlane.Controllers[2].Disk = &protocol.DiskSpace{Directory: "/b", Failure: "input/output error"}
		}, VerdictDegraded, "controller_disks", "west-controller:/b has failed", "kernel log"},
		{"controller with a stalled disk", func(cluster *Cluster) {
			cluster.ControlPlane.Controllers[2].Problem = protocol.ProblemStalled
		}, VerdictDegraded, "controller_disks", "west-controller may be stalled", "kernel log"},
		{"controller that stalls in an election", func(cluster *Cluster) {
			cluster.ControlPlane.Controllers[2].Problem = "no quorum"
			cluster.ControlPlane.Controllers[2].IsExcluded = true
		}, VerdictDegraded, "excluded_controllers", "does not vote: west-controller", "disk for a stall"},
		{"stalled disk", func(cluster *Cluster) {
			cluster.Nodes[4].Disks = []Disk{{Directory: "/a"}, {Directory: "/b", IsStalled: true}}
		}, VerdictDegraded, "stalled_disks", "central-1:/b", "kernel log"},
		{"disk ten times slower than its class", func(cluster *Cluster) {
			for index := range cluster.Nodes {
				cluster.Nodes[index].Disks = []Disk{
					{Directory: "/a", Class: "fast", ReadLatencySeconds: 1e-4}, {Directory: "/b", Class: "capacity", ReadLatencySeconds: 0.008},
				}
			}
			cluster.Nodes[1].Disks[0].ReadLatencySeconds *= 10 // It stays below minSlowReadLatency.
			cluster.Nodes[4].Disks[1].ReadLatencySeconds *= 10
		}, VerdictDegraded, "slow_disks", "class: central-1:/b.", "replace it"},
		{"disk slow only at writing", func(cluster *Cluster) {
			for index := range cluster.Nodes {
				cluster.Nodes[index].Disks = []Disk{{Directory: "/a", ReadLatencySeconds: 0.008, WriteLatencySeconds: 0.015}}
			}
			cluster.Nodes[1].Disks[0].WriteLatencySeconds *= 5 // It stays below minSlowWriteLatency.
			cluster.Nodes[4].Disks[0].WriteLatencySeconds *= 10
		}, VerdictDegraded, "slow_disks", "class: central-1:/a.", "replace it"},
		{"slow node", func(cluster *Cluster) { cluster.Nodes[4].IsSlow = true }, VerdictHealthy, "slow_nodes", "No video is degraded", "each slow node"},
		{"node down", func(cluster *Cluster) {
			cluster.disconnectNode(4)
			cluster.DegradedVideos = 90
		}, VerdictDegraded, "degraded_videos unreachable_nodes", "90 videos below the target layout. None is at risk.", "start the node"},
		{"slots move", func(cluster *Cluster) {
			cluster.DegradedVideos = 90
			cluster.MovingSlots = 4
		}, VerdictDegraded, "degraded_videos", "copied for 4 moving slots", ""},
		{"missed write", func(cluster *Cluster) { cluster.DegradedVideos = 1 }, VerdictDegraded, "degraded_videos", "some lack records", ""},
		{"node down and its slots moved", func(cluster *Cluster) {
			cluster.disconnectNode(4)
			cluster.Nodes[4].State = "down"
		}, VerdictHealthy, "down_nodes", "No video is degraded", "replace or remove"},
		{"failed disk", func(cluster *Cluster) { cluster.Nodes[1].FailedVolumes = 1 }, VerdictDegraded, "failed_volumes", "east-1", "replace that disk"},
		{"no quorum", func(cluster *Cluster) { cluster.ControlPlane.HasQuorum = false }, VerdictDegraded, "no_quorum", "no quorum", "Check the network"},
		{"no quorum after the start of one controller", func(cluster *Cluster) {
			cluster.ControlPlane.HasQuorum, cluster.ControlPlane.Controllers[0].IsStarting, cluster.ControlPlane.ReachableCount = false, true, 1
		}, VerdictDegraded, "no_quorum", "1 of 3 answer", "Start the stopped controllers"},
		{"first election", func(cluster *Cluster) {
			cluster.ControlPlane.HasQuorum, cluster.ControlPlane.Controllers[0].IsStarting = false, true
		}, VerdictHealthy, "", "No video is degraded", ""},
		{"named failed disk", func(cluster *Cluster) {
			cluster.Nodes[1].FailedVolumes, cluster.Nodes[1].Disks = 1, []Disk{{Directory: "/a"}, {Directory: "/b", Failure: "EIO"}}
		}, VerdictDegraded, "failed_volumes", "failed: east-1:/b.", "--node east-1"},
		{"one full disk of two", func(cluster *Cluster) {
			cluster.Nodes[1].Disks = []Disk{{Directory: "/a", LimitBytes: 5e9, AvailableBytes: 4e9}, {Directory: "/b", LimitBytes: 5e9}}
		}, VerdictDegraded, "full_disks", "free: east-1:/b.", "add nodes"},
		{
			"controller down", func(cluster *Cluster) { cluster.ControlPlane.Controllers[2].IsReachable = false },
			VerdictDegraded, "unreachable_controllers", "west-controller", "Start or replace",
		},
		{"far link cut", func(cluster *Cluster) { cluster.Links[2].State = LinkCut }, VerdictDegraded, "cut_links", "between central and west", "Repair the network"},
		{"near link cut", func(cluster *Cluster) {
			cluster.disconnectRegion(2)
			cluster.Links[1].State, cluster.Links[2].State = LinkCut, LinkConnected
		}, VerdictAtRisk, "unreachable_regions at_risk_videos cut_links degraded_videos", "but it is running", "Restart no node"},
		{
			"region silent", func(cluster *Cluster) { cluster.disconnectRegion(2) },
			VerdictAtRisk, "unreachable_regions at_risk_videos degraded_videos", "Region west does not answer", "Do not restart its nodes",
		},
		{"own region isolated", func(cluster *Cluster) {
			cluster.disconnectRegion(1)
			cluster.disconnectRegion(2)
			cluster.UnassessedGroups, cluster.UnwritableGroups, cluster.UnreadableVideos, cluster.ControlPlane.HasQuorum = 36, 36, 100, false
		}, VerdictUnknown, "unreachable_regions unassessed_groups", "neither central nor west", "Restart no node"},
		{"region silent and videos unreadable", func(cluster *Cluster) {
			cluster.disconnectRegion(2)
			cluster.UnassessedGroups, cluster.UnreadableVideos = 2, 7
		}, VerdictUnavailable, "unreadable_videos unassessed_groups unreachable_regions at_risk_videos degraded_videos", "7 videos cannot be read", "Do not restart"},
		{"videos unreadable beside a failed volume", func(cluster *Cluster) {
			cluster.UnreadableVideos, cluster.Nodes[0].FailedVolumes = 7, 1
		}, VerdictUnavailable, "unreadable_videos failed_volumes", "7 videos cannot be read", "Bring back"},
		{"videos unreadable although every node and disk answers", func(cluster *Cluster) { cluster.UnreadableVideos = 7 },
			VerdictUnavailable, "unreadable_videos", "7 videos cannot be read", "coralreel import"},
		{"other files fill two regions", func(cluster *Cluster) {
			for index := 3; index < 9; index++ {
				cluster.Nodes[index].Report = buildReport(0, 4096)
			}
			cluster.UnwritableGroups = 36
		}, VerdictUnavailable, "uploads_refused full_nodes", "Uploads fail: no free space on 6 nodes.", "Remove other programs' files"},
		{"every disk of two regions has failed", func(cluster *Cluster) {
			for index := 3; index < 9; index++ {
				cluster.Nodes[index].Report = buildFailedReport()
			}
			cluster.UnwritableGroups = 36
		}, VerdictUnavailable, "uploads_refused failed_volumes", "Uploads fail: no working disk on 6 nodes.", "replace that disk"},
		{"the free space is kept for demotion", func(cluster *Cluster) {
			cluster.Nodes[0].Report = buildReport(0, 3e9)
			cluster.Nodes[0].MaxReplicaBytes = 4096
		}, VerdictDegraded, "full_nodes", "east-0", "resume demotion"},
		{"some groups unwritable", func(cluster *Cluster) {
			cluster.disconnectNode(4)
			cluster.UnwritableGroups = 2
		}, VerdictDegraded, "uploads_refused unreachable_nodes", "in 2 of 36 groups: no answer from 1 node.", "start the node"},
		{"other files fill one tier", func(cluster *Cluster) { cluster.Nodes[0].Report = buildReport(0, 9e9) }, VerdictDegraded, "nearly_full_nodes", "east-0", "add nodes"},
		{"copied directories", func(cluster *Cluster) {
			cluster.disconnectNode(8)
			cluster.BlockedGroups, cluster.UnreadableVideos, cluster.Nodes[0].IsUnconfirmedCopy = 36, 100, true
		}, VerdictUnavailable, "blocked_groups unreadable_videos unreachable_nodes", "only west-2", "coralreel cluster confirm-copies"},
		{"replaced disks beyond the budget", func(cluster *Cluster) {
			cluster.disconnectNode(8)
			cluster.BlockedGroups = 2
		}, VerdictAtRisk, "blocked_groups unreachable_nodes", "2 groups", "Start west-2"},
		{"certificates", func(cluster *Cluster) {
			cluster.Nodes[1].Certificates = []secrets.CertificateStatus{{ExpiresAt: cluster.CollectedAt.AddDate(0, 0, 1), RestartError: "no key"}}
		}, VerdictDegraded, "invalid_certificates expiring_certificates", "on east-1: no key", "secrets renew"},
		{"failing reads", func(cluster *Cluster) {
			cluster.Nodes[1].RecentRequests = Requests{"read": {Total: 224, Failed: map[string]int64{"overloaded": 105}}}
		}, VerdictUnavailable, "failing_requests", "105 of 224 reads in east", "links"},
		{"finalized upgrade", func(cluster *Cluster) {
			cluster.upgradeMembers()
			cluster.FormatVersion = clustermap.NewestFormatVersion
		}, VerdictHealthy, "", "No video is degraded", ""},
		{"upgraded members", (*Cluster).upgradeMembers, VerdictHealthy, "upgrade_due", "No video is degraded", ""},
		{"one old node", func(cluster *Cluster) {
			cluster.upgradeMembers()
			cluster.Nodes[4].NewestFormatVersion = 0
		}, VerdictHealthy, "upgrade_in_progress", "No video is degraded", ""},
		{"a node of a later release than the reporter's", func(cluster *Cluster) {
			cluster.upgradeMembers()
			cluster.FormatVersion = clustermap.NewestFormatVersion
			cluster.Nodes[4].NewestFormatVersion++
		}, VerdictHealthy, "upgrade_in_progress", "No video is degraded", ""},
		{"one old controller", func(cluster *Cluster) {
			cluster.upgradeMembers()
			cluster.ControlPlane.Controllers[1].NewestFormatVersion = 0
		}, VerdictHealthy, "upgrade_in_progress", "No video is degraded", ""},
		{"drift", func(cluster *Cluster) {
			cluster.Nodes[0].Settings.Shared = map[string]string{"log.level": "info"}
			cluster.Nodes[1].Settings.Shared = map[string]string{"log.level": "warn"}
		}, VerdictHealthy, "settings_drift", "No video is degraded", "cluster settings"},
		{
			"uncommitted disks", func(cluster *Cluster) { cluster.Nodes[0].IsUncommitted = true },
			VerdictDegraded, "uncommitted_nodes", "count as lost", "controllers have a quorum",
		},
		{
			"unstarted node", func(cluster *Cluster) { cluster.Nodes[0].IsReachable, cluster.Nodes[0].State = false, "joining" },
			VerdictHealthy, "joining_nodes", "No video is degraded", "Start each added node",
		},
		{"routine work", func(cluster *Cluster) {
			cluster.Nodes[0].RepairQueue, cluster.Nodes[1].State = 5, "draining"
		}, VerdictHealthy, "repairing_nodes draining_nodes", "No video is degraded", ""},
	}
	untestedKinds := ListFindingKinds()
	for _, testCase := range testCases {
		cluster := buildHealthyCluster(3)
		testCase.damage(cluster)
		cluster.classifyDisks()
		health := DiagnoseHealth(cluster)
		var kinds []string
		for _, finding := range health.Findings {
			kinds = append(kinds, finding.Kind)
		}
		untestedKinds = slices.DeleteFunc(untestedKinds, func(kind string) bool { return slices.Contains(kinds, kind) })
		if health.Verdict != testCase.expectedVerdict || strings.Join(kinds, " ") != testCase.expectedKinds || !strings.Contains(health.Summary, testCase.expectedSummary) ||
			!strings.Contains(health.FirstStep, testCase.expectedFirstStep) || (health.FirstStep == "") != (testCase.expectedFirstStep == "") {
			t.Errorf("%s: health=%+v", testCase.name, health)
		}
	}
	if len(untestedKinds) > 0 {
		t.Errorf("no case has the kinds %q", untestedKinds)
	}
}

func TestSummariesOfLargeClusterAreShort(t *testing.T) {
	cluster := buildHealthyCluster(800)
	for index := range 700 {
		cluster.disconnectNode(index)
	}
	health := DiagnoseHealth(cluster)
	if len(health.Summary) > 120 || !strings.Contains(health.Summary, "and 694 more") || len(health.Findings[0].Nodes) != 700 {
		t.Errorf("summary=%q nodeCount=%d", health.Summary, len(health.Findings[0].Nodes))
	}
}

func TestCountUploadGroups(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	stalledReport := buildReport(9e8, 9e9)
	stalledReport.Disks = []Disk{{IsStalled: true}, {IsStalled: true}}
	for fault, faultyReport := range map[string]Report{"full": buildReport(0, 4096), "failed": buildFailedReport(), "stalled": stalledReport} {
		for faultyRegionCount, expectedCount := range []int{0, 0, len(clusterMap.Groups)} {
			reports := nodeReports{}
			for index, node := range clusterMap.Nodes {
				report := buildReport(0, 9e9) // Replicas overflow to the capacity tier.
				if node.Region < faultyRegionCount {
					report = faultyReport
				}
				reports[clustermap.NodeIndex(index)] = nodeReport{Report: report}
			}
			if groupCount, unwritableCount := countUploadGroups(clusterMap, reports, make([]groupHealth, len(clusterMap.Groups))); groupCount != len(clusterMap.Groups) || unwritableCount != expectedCount {
				t.Errorf("fault=%s faultyRegionCount=%d: groupCount=%d unwritableCount=%d expectedCount=%d", fault, faultyRegionCount, groupCount, unwritableCount, expectedCount)
			}
		}
	}
}

func TestNodeIsSlowOnlyForMostOfItsNeighbors(t *testing.T) {
	clusterMap := &clustermap.Map{Nodes: []clustermap.Node{{}, {}, {}, {}, {Region: 1}, {Cell: 1}}}
	reports := nodeReports{
		0: {SlowNeighbors: []clustermap.NodeIndex{1, 2, 3}}, 1: {SlowNeighbors: []clustermap.NodeIndex{0}}, 2: {SlowNeighbors: []clustermap.NodeIndex{0}},
		3: {}, 4: {}, 5: {},
	}
	for node := range reports {
		if isSlow := reports.findSlowNodes(clusterMap)[node]; isSlow != (node == 0) {
			t.Errorf("node=%d isSlow=%t", node, isSlow)
		}
	}
}
