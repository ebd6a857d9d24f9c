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

// growInTwoSteps adds stopped nodes with empty disks and without a mark, and then a group of which they are all the holders.
// Their stored map is that of the addition, unless hasNewestMap. It returns the holders by slot.
func (cluster *cluster) growInTwoSteps(hasNewestMap bool) (group uint32, holders []*node) {
	var addition placement.Change
	for _, region := range cluster.getMap().Regions {
		for index := 100; index < 106; index++ {
			addition.Add = append(addition.Add, describeNode(region, index, index))
		}
	}
	var added []*node
	var err error
	cluster.withLock(func() {
		nodeCount := len(cluster.nodes)
		if err = cluster.addUnmarkedNodesLocked(addition.Add...); err != nil {
			return
		}
		added = slices.Clone(cluster.nodes[nodeCount:])
		growth, current := placement.Change{Grow: true, IsSilent: map[clustermap.NodeIndex]bool{}}, cluster.currentMap
		for _, member := range added {
			growth.IsSilent[member.index] = true
		}
		var plan placement.Plan
		if plan, err = placement.PlanChange(current, growth); err != nil {
			return
		}
		next := plan.Map.Clone()
		for _, member := range added {
			next.Nodes[member.index].IsJoining = true // As in a plan of release 0.6.0.
		}
		created := next.Groups[slices.IndexFunc(next.Groups, func(candidate clustermap.Group) bool {
			return candidate.Created == next.Epoch && !slices.ContainsFunc(candidate.Slots, func(slot clustermap.Slot) bool { return int(slot.Node) < nodeCount })
		})]
		group, next.Groups = uint32(len(current.Groups)), append(next.Groups[:len(current.Groups)], created)
		cluster.publishMapLocked(next)
		for _, slot := range created.Slots {
			holders = append(holders, cluster.nodes[slot.Node])
		}
		for _, member := range added {
			if hasNewestMap {
				member.storedMap = next
			}
		}
	})
	cluster.requireSuccess(err)
	for _, member := range added {
		cluster.requireSuccess(localstore.MarkReplaced(member.disk))
	}
	return group, holders
}

func simulateGrowthInTwoSteps(t *testing.T, scenario func(cluster *cluster, group uint32, holders []*node)) {
	for _, hasNewestMap := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasNewestMap=%t", hasNewestMap), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion, settings.groupCount = 3, 6
			runSimulation(t, settings, func(cluster *cluster) {
				group, holders := cluster.growInTwoSteps(hasNewestMap)
				scenario(cluster, group, holders)
			})
		})
	}
}

func TestGroupOfALaterGrowthServesWhileOneAddedNodeNeverStarts(t *testing.T) {
	simulateGrowthInTwoSteps(t, func(cluster *cluster, group uint32, holders []*node) {
		cluster.startNodes(cluster.selectNodes(func(member *node) bool { return member.process == nil && member != holders[0] })...)
		time.Sleep(20 * time.Second)
		for _, holder := range holders[1:] {
			if !cluster.getProcess(holder).dataPath.Local.Groups.IsReady(group) {
				cluster.fail(nil, "node=%s does not serve the empty group=%d while only node=%s is down", holder.name, group, holders[0].name)
			}
		}
	})
}

// No peer runs, so only the registration can make the node count.
func TestLateRegistrationCoversOnlyNewGroupsOfItsDisks(t *testing.T) {
	simulateGrowthInTwoSteps(t, func(cluster *cluster, group uint32, holders []*node) {
		cluster.crashNodes(cluster.listRunningNodes()...)
		current := cluster.getMap()
		target := holders[slices.IndexFunc(holders, func(holder *node) bool { return len(current.GetNodeGroups(holder.index)) > 1 })]
		startingMap := target.storedMap
		for _, isFirstDisk := range []bool{true, false} {
			cluster.startNodes(target)
			time.Sleep(10 * time.Second)
			groups := cluster.getProcess(target).dataPath.Local.Groups
			if groups.IsSynced(group) != isFirstDisk || groups.IsIntact(group) != isFirstDisk {
				cluster.fail(nil, "isFirstDisk=%t isSynced=%t isIntact=%t", isFirstDisk, groups.IsSynced(group), groups.IsIntact(group))
			}
			if moving := current.GetNodeGroups(target.index)[0]; groups.IsSynced(moving) || groups.IsIntact(moving) {
				cluster.fail(nil, "node=%s claims group=%d, of which earlier disks may have had records", target.name, moving)
			}
			cluster.wipeNodes(target)
			cluster.withLock(func() { target.storedMap = startingMap })
		}
	})
}
