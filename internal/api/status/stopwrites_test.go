package status

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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

// With nine machines, no stripe is durable without two in different regions.
func TestNoMachineIsSafeToStopBesideAFullOne(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	reports := nodeReports{}
	for node := range clusterMap.Nodes {
		reports[clustermap.NodeIndex(node)] = nodeReport{Report: Report{Disks: []Disk{{}}, CapacityLimitBytes: 1 << 40, MaxReplicaBytes: 1 << 39}}
	}
	countCritical := func() int {
		return len(findWriteCriticalMachines(clusterMap, reports, make([]groupHealth, len(clusterMap.Groups))))
	}
	if criticalCount := countCritical(); criticalCount != 0 {
		t.Fatalf("criticalCount=%d with space on every node", criticalCount)
	}
	full := reports[0]
	full.MaxReplicaBytes = 0
	reports[0] = full
	var violation error
	if countCritical() == 0 {
		violation = errors.New("no machine is critical for writes beside a full one")
	}
	knownbug.ExpectFailure(t, violation)
}
