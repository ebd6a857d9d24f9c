package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// planAsPreviousRelease returns the map that a controller of release 0.6.0 plans for an addition: the nodes hold their new groups
// before they have joined.
func planAsPreviousRelease(current *clustermap.Map, addition placement.Change) (*clustermap.Map, error) {
	finalized := current.Clone()
	finalized.FormatVersion = clustermap.NewestFormatVersion
	plan, err := placement.PlanChange(finalized, addition)
	if err == nil {
		plan, err = placement.PlanJoin(plan.Map, addition)
	}
	if err != nil {
		return nil, err
	}
	next := plan.Map.Clone()
	next.FormatVersion = current.FormatVersion
	for index, group := range current.Groups {
		group.UploadWeight = next.Groups[index].UploadWeight
		next.Groups[index] = group
	}
	for index := range next.Nodes {
		next.Nodes[index].IsJoining = index >= len(current.Nodes) || current.Nodes[index].IsJoining
	}
	return next, nil
}

// simulateUnstartedGrowth runs scenario after the addition of a node to each region with new groups. Those nodes do not run.
func simulateUnstartedGrowth(t *testing.T, scenario func(cluster *cluster, gateway *node, added []*node)) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 3, 4
	runSimulation(t, settings, func(cluster *cluster) {
		growth := placement.Change{Grow: true}
		for _, region := range cluster.getMap().Regions {
			growth.Add = append(growth.Add, describeNode(region, 3, 3))
		}
		var err error
		cluster.withLock(func() { err = cluster.changeMapLocked(growth) })
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		scenario(cluster, cluster.listRegionNodes(1)[0], cluster.selectNodes(func(member *node) bool { return member.process == nil }))
	})
}

func TestListingSucceedsWithinFaultBudgetBeforeNodesOfNewGroupsStart(t *testing.T) {
	simulateUnstartedGrowth(t, func(cluster *cluster, gateway *node, _ []*node) {
		subject, err := cluster.uploadVideo(gateway, 1, smallVideoBytes)
		cluster.requireSuccess(err)
		cluster.crashNodes(cluster.selectNodes(func(member *node) bool { return member.region != 0 && member != gateway })...)
		time.Sleep(5 * time.Second)
		if ids, err := cluster.listVideos(gateway, 100); err != nil || !slices.Contains(ids, subject.id) {
			cluster.fail(nil, "idCount=%d err=%v, expected the uploaded video", len(ids), err)
		}
	})
}

// A format permit formats the nodes like replacements. Another machine is down, so no new group has an answer of every candidate.
func TestNewGroupsServeOnceTheirNodesJoinWhileOneNeverStarts(t *testing.T) {
	simulateUnstartedGrowth(t, func(cluster *cluster, gateway *node, added []*node) {
		groupCount := len(cluster.getMap().Groups)
		cluster.crashNodes(cluster.listRegionNodes(2)[0])
		for _, member := range added[:2] {
			cluster.requireSuccess(localstore.MarkReplaced(member.disk))
		}
		cluster.startNodes(added[:2]...)
		time.Sleep(15 * time.Second)
		current := cluster.getMap()
		if len(current.Groups) == groupCount || len(current.GetNodeGroups(added[2].index)) > 0 {
			cluster.fail(nil, "groupCount=%d was %d, and the unstarted node has groups=%v", len(current.Groups), groupCount, current.GetNodeGroups(added[2].index))
			return
		}
		for _, member := range added[:2] {
			for _, group := range current.GetNodeGroups(member.index) {
				if !cluster.getProcess(member).dataPath.Local.Groups.IsReady(group) {
					cluster.fail(nil, "node=%s does not serve group=%d", member.name, group)
				}
			}
		}
		_, err := cluster.listVideos(gateway, 100)
		cluster.requireSuccess(err)
	})
}

// Only the added node can take the failed one's slots. It must not get those of running nodes with them.
func TestUnstartedReplacementOfFailedNodeUsesNoFaultBudget(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 3, 4
	runSimulation(t, settings, func(cluster *cluster) {
		failed := cluster.listRegionNodes(0)[0]
		cluster.wipeNodes(failed)
		change := placement.Change{Remove: listNames(failed), Add: []placement.NodeSpec{describeNode("east", 3, 3), describeNode("east", 4, 4)}}
		var err error
		cluster.withLock(func() { err = cluster.changeMapLocked(change) })
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		for _, member := range cluster.selectNodes(func(member *node) bool { return member.process == nil }) {
			if groups := cluster.getMap().GetNodeGroups(member.index); len(groups) > 0 {
				cluster.fail(nil, "node=%s has groups=%v before its start", member.name, groups)
			}
		}
		gateway := cluster.listRegionNodes(1)[0]
		subject, err := cluster.uploadVideo(gateway, 1, smallVideoBytes)
		cluster.requireSuccess(err)
		cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
		cluster.finishScenario()
		if groups := cluster.getMap().GetNodeGroups(failed.index); len(groups) > 0 {
			cluster.fail(nil, "the removed node still has groups=%v", groups)
		}
	})
}

// Only release 0.6.0 gives groups to a joining node.
func TestUploadsUseGroupsOfUnstartedNodesOnlyIfTheyMust(t *testing.T) {
	t.Parallel()
	settings := getUnfinalizedSettings()
	settings.machinesPerRegion, settings.groupCount = 3, 4
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.addNodesWithGroups(1, true)
		time.Sleep(5 * time.Second)
		gateway, next := cluster.listRegionNodes(1)[0], cluster.getMap().Clone()
		hasJoiningHolder := func(group clustermap.Group) bool {
			return slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return next.Nodes[slot.Node].IsJoining })
		}
		checkUploads := func(firstSeed uint64) {
			for seed := range uint64(30) {
				subject, err := cluster.uploadVideo(gateway, firstSeed+seed, smallVideoBytes)
				cluster.requireSuccess(err)
				if group := subject.id.GetGroup(); hasJoiningHolder(next.Groups[group]) {
					cluster.fail(nil, "an upload has entered group=%d, which has a joining holder", group)
				}
			}
		}
		// Each group with a joining holder gets weight 16.
		setOtherWeights := func(weight uint32) {
			next = cluster.getMap().Clone()
			next.Epoch++
			for index, group := range next.Groups {
				next.Groups[index].UploadWeight = weight
				if hasJoiningHolder(group) {
					next.Groups[index].UploadWeight = 16
				}
			}
			cluster.withLock(func() { cluster.publishMapLocked(next) })
			time.Sleep(5 * time.Second)
		}
		checkUploads(1)
		setOtherWeights(1) // The few further draws for a group that cannot hold a stripe are now not enough.
		checkUploads(31)
		setOtherWeights(0)
		_, err := cluster.uploadVideo(gateway, 100, smallVideoBytes)
		cluster.requireSuccess(err)
	})
}
