package status

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// summarizeEmptyCluster returns the status of a cluster without videos, in which all nodes but silentNodes answer.
func summarizeEmptyCluster(clusterMap *clustermap.Map, silentNodes ...clustermap.NodeIndex) Cluster {
	view, reports := peer.View{Map: clusterMap}, nodeReports{}
	for _, node := range view.ListMembers() {
		if !slices.Contains(silentNodes, node) {
			reports[node] = nodeReport{Report: Report{Disks: []Disk{{}}}}
		}
	}
	return summarizeSurvey(survey{view: view, reports: reports, healths: make([]groupHealth, len(clusterMap.Groups))})
}

func TestNextStripeIsDurableWithoutAnyStopSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		clusterMap := drawFleetMap(t, random)
		silentNode := clustermap.NodeIndex(random.IntN(len(clusterMap.Nodes)))
		cluster := summarizeEmptyCluster(clusterMap, silentNode)
		cluster.SetControlPlane(buildControlPlane(clusterMap, 3))
		if len(cluster.StopSets) == 0 {
			t.Fatal("one silent node leaves no stop set, although the map has several cells")
		}
		for number, group := range clusterMap.Groups {
			if group.UploadWeight == 0 || !slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return slot.Node == silentNode }) {
				continue
			}
			var stripe []storedRecord
			for _, member := range listHolders(clusterMap, uint32(number)).holders {
				if node := clusterMap.Nodes[member.node]; member.node != silentNode {
					stripe = append(stripe, storedRecord{clusterMap.Machines[node.Machine], node.Region, member.slot, member.committedTarget})
				}
			}
			for _, set := range cluster.StopSets {
				isStopped := func(stored storedRecord) bool { return slices.Contains(set.Machines, stored.machine) }
				if slices.ContainsFunc(stripe, isStopped) && !survivesFaultBudget(slices.DeleteFunc(slices.Clone(stripe), isStopped)) {
					t.Fatalf("group=%d has no durable stripe without silentNode=%d and set=%+v", number, silentNode, set)
				}
			}
		}
	})
}

func TestCutLinkLeavesNoStopSet(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	for state, expectedSetCount := range map[string]int{LinkConnected: 12, LinkCut: 0} {
		cluster := summarizeEmptyCluster(clusterMap)
		cluster.setLinks([]Link{{Regions: [2]string{"east", "west"}, State: state}})
		cluster.SetControlPlane(buildControlPlane(clusterMap, 3))
		reason := DiagnoseHealth(&cluster).UnsafeToStopReason
		if len(cluster.StopSets) != expectedSetCount || strings.Contains(reason, "between east and west") != (state == LinkCut) {
			t.Errorf("state=%s setCount=%d expectedSetCount=%d reason=%q", state, len(cluster.StopSets), expectedSetCount, reason)
		}
	}
}

// buildSpaceReport returns the report of a node with a fast and a capacity disk of 1 TiB each.
func buildSpaceReport(fastBytes, capacityBytes, maxReplicaBytes int64) nodeReport {
	const limitBytes = 1 << 40
	return nodeReport{Report: Report{
		FastLimitBytes: limitBytes, FastAvailableBytes: fastBytes, CapacityLimitBytes: limitBytes, CapacityAvailableBytes: capacityBytes,
		MaxReplicaBytes: maxReplicaBytes,
		Disks: []Disk{
			{Class: "fast", LimitBytes: limitBytes, AvailableBytes: fastBytes},
			{Class: "capacity", LimitBytes: limitBytes, AvailableBytes: capacityBytes},
		},
	}}
}

// With nine machines, no stripe is durable without two of them, and no upload without a region and one more.
func TestNoMachineIsSafeToStopBesideAFullOne(t *testing.T) {
	const freeBytes = 1 << 39
	healthy, full := buildSpaceReport(freeBytes, freeBytes, freeBytes), buildSpaceReport(0, 0, 0)
	withoutReplicaSpace, withoutFragmentSpace := buildSpaceReport(0, freeBytes, 0), buildSpaceReport(freeBytes, 0, freeBytes)
	withFailedCapacityDisk := buildSpaceReport(freeBytes, freeBytes, freeBytes)
	withFailedCapacityDisk.Disks[1] = Disk{Class: "capacity", Failure: "input/output error"}
	clusterMap := placementtest.CreateMap(t, 3, 3)
	isFirstNode := func(node int) bool { return node == 0 }
	isInFirstRegion := func(node int) bool { return clusterMap.Nodes[node].Region == 0 }
	isAnyNode := func(int) bool { return true }
	for name, testCase := range map[string]struct {
		report                nodeReport
		isAffected            func(node int) bool
		expectedCriticalCount int
	}{
		"space on every node":               {healthy, isAnyNode, 0},
		"full machine":                      {full, isFirstNode, 8},
		"full capacity disk":                {withoutFragmentSpace, isFirstNode, 8},
		"failed capacity disk":              {withFailedCapacityDisk, isFirstNode, 8},
		"machine that takes only fragments": {withoutReplicaSpace, isFirstNode, 0},
		"region that takes only fragments":  {withoutReplicaSpace, isInFirstRegion, 6},
		"full region":                       {full, isInFirstRegion, 6},
		"cluster that takes only fragments": {withoutReplicaSpace, isAnyNode, 0},
		"full cluster":                      {full, isAnyNode, 0},
	} {
		t.Run(name, func(t *testing.T) {
			reports := nodeReports{}
			for node := range clusterMap.Nodes {
				reports[clustermap.NodeIndex(node)] = healthy
				if testCase.isAffected(node) {
					reports[clustermap.NodeIndex(node)] = testCase.report
				}
			}
			isCritical := findWriteCriticalMachines(clusterMap, reports, make([]groupHealth, len(clusterMap.Groups)))
			if len(isCritical) != testCase.expectedCriticalCount || isCritical[clusterMap.Nodes[0].Machine] {
				t.Errorf("isCritical=%v, expected %d machines, and not that of node 0", isCritical, testCase.expectedCriticalCount)
			}
		})
	}
}
