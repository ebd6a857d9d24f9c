package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// addCell returns the nodes of a new cell, which are not started, and one of the groups that release 0.6.0 has given them.
func (cluster *cluster) addCell() (added []*node, group uint32) {
	nodeCount := len(cluster.listNodes())
	var change placement.Change
	for _, region := range cluster.getMap().Regions {
		for index := nodeCount; index < nodeCount+cluster.machinesPerRegion; index++ {
			change.Add = append(change.Add, describeNode(region, index, index))
		}
	}
	next, err := planAsPreviousRelease(cluster.getMap(), change)
	cluster.requireSuccess(err)
	cluster.withLock(func() { cluster.publishMapLocked(next) })
	groupIndex := slices.IndexFunc(cluster.getMap().Groups, func(group clustermap.Group) bool { return int(group.Slots[0].Node) >= nodeCount })
	if cellCount := cluster.getMap().GetCellCount(); cellCount != 2 || groupIndex < 0 {
		cluster.t.Fatalf("cellCount=%d groupIndex=%d, expected a second cell with its own groups", cellCount, groupIndex)
	}
	return cluster.listNodes()[nodeCount:], uint32(groupIndex)
}

func (cluster *cluster) getFirstCandidate(group uint32) *node {
	return cluster.listNodes()[cluster.getMap().Groups[group].Slots[0].Node]
}

// checkReadyWithoutMachine marks dead down, and fails unless the first candidate of group serves it 20 s later.
func (cluster *cluster) checkReadyWithoutMachine(group uint32, dead *node) error {
	cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(dead)}))
	time.Sleep(20 * time.Second)
	if candidate := cluster.getFirstCandidate(group); !cluster.getProcess(candidate).dataPath.Local.Groups.IsReady(group) {
		return fmt.Errorf("node=%s does not serve the empty group=%d while only node=%s is down", candidate.name, group, dead.name)
	}
	return nil
}

func simulateGrowthByCell(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = 13
	runSimulation(t, settings, scenario)
}

// A format permit formats a new node like one that has lost its disks.
func TestNewGroupServesWhileOneAddedNodeNeverStarts(t *testing.T) {
	for _, usesPermit := range []bool{false, true} {
		t.Run(fmt.Sprintf("usesPermit=%t", usesPermit), func(t *testing.T) {
			simulateGrowthByCell(t, func(cluster *cluster) {
				added, group := cluster.addCell()
				dead := cluster.getFirstCandidate(group)
				for _, member := range added {
					if usesPermit {
						cluster.requireSuccess(localstore.MarkReplaced(member.disk))
					}
				}
				cluster.startNodes(slices.DeleteFunc(added, func(member *node) bool { return member == dead })...)
				cluster.requireSuccess(cluster.checkReadyWithoutMachine(group, dead))
			})
		})
	}
}

func TestGroupOfUnstartedCellServesAfterRemovalWithOneMachineDown(t *testing.T) {
	simulateGrowthByCell(t, func(cluster *cluster) {
		running := cluster.listNodes()
		added, group := cluster.addCell()
		// No node may synchronize the group before the removal has shown which machine to keep down.
		cluster.crashNodes(running...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(added...)}))
		cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(added...)}))
		dead := cluster.getFirstCandidate(group)
		cluster.startNodes(slices.DeleteFunc(running, func(member *node) bool { return member == dead })...)
		cluster.requireSuccess(cluster.checkReadyWithoutMachine(group, dead))
	})
}
