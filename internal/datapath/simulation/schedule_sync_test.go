package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// These seeds add the situations in which a node counts as synced without having pulled from a quorum.
func TestSeedsWithLateMountsAndNewGroups(t *testing.T) {
	runSeeds(t, 24, func(cluster *cluster, random *rand.Rand) {
		schedule := &schedule{cluster: cluster, damagedRegion: -1}
		schedule.extraActions = []weightedAction{{3, schedule.mountLate}, {4, schedule.runDelete}}
		schedule.startAction(random, chooseElement(random, []func(*rand.Rand){schedule.growWithPermit, schedule.growWithPermit, schedule.abandonCell}))
		schedule.runAndCheck(random)
	}, []string{"late mount", "registrations", "abandoned cell", "wiped disk", "delete succeeded", "read after deletion"})
}

// restartWithoutVolumes restarts targets before the volumes at volumeIndexes are mounted.
func (cluster *cluster) restartWithoutVolumes(targets []*node, volumeIndexes ...int) {
	cluster.withLock(func() {
		cluster.stopNodesLocked(true, targets)
		for _, target := range targets {
			cluster.traceLocked(nil, "%s: unmount %v", target.name, volumeIndexes)
			target.isUnmounted = true
			target.disk.UnmountVolumes(volumeIndexes...)
		}
		cluster.markUnmountedSourcesLocked()
	})
	cluster.startNodes(targets...)
}

// markUnmountedSourcesLocked counts a node as failed if a slot moves away from it while it lacks a volume. As with a
// failed disk, that move may end without the volume's records.
func (cluster *cluster) markUnmountedSourcesLocked() {
	for _, member := range cluster.nodes {
		isSource := func(group clustermap.Group) bool {
			return slices.ContainsFunc(group.Slots, func(slot clustermap.Slot) bool { return slot.Previous == member.index })
		}
		member.hasFailed = member.hasFailed || member.isUnmounted && slices.ContainsFunc(cluster.currentMap.Groups, isSource)
	}
}

func (cluster *cluster) mountVolumes(targets ...*node) {
	for _, target := range targets {
		var notify func()
		cluster.withLock(func() {
			target.isUnmounted = false
			if target.disk.MountVolumes() {
				cluster.traceLocked(nil, "%s: mount", target.name)
				cluster.counts["late mount"]++
				if target.process != nil && target.process.dataPath != nil {
					notify = target.process.dataPath.HandleVolumeChange
				}
			}
		})
		if notify != nil {
			notify()
		}
	}
}

// mountLate restarts a machine, a region or every node without some volumes.
func (schedule *schedule) mountLate(random *rand.Rand) {
	chosen := schedule.chooseNode(random)
	targets := chooseElement(random, [][]*node{schedule.listMachineNodes(chosen.machine), schedule.listRegionNodes(chosen.region), schedule.listNodes()})
	schedule.restartWithoutVolumes(targets, chooseElement(random, [][]int{{0}, {1}, {1, 2}})...)
	sleepDuringFault(random)
	schedule.mountVolumes(targets...)
}

// addNodesWithGroups adds countPerRegion stopped nodes to each region, and gives them two new groups as release 0.6.0 does.
func (cluster *cluster) addNodesWithGroups(countPerRegion int, isNeverStarted bool) (added []*node) {
	var err error
	cluster.withLock(func() {
		current, change := cluster.currentMap, placement.Change{Grow: true}
		for _, region := range current.Regions {
			for index := 2000; index < 2000+countPerRegion; index++ {
				change.Add = append(change.Add, describeNode(region, index, index))
			}
		}
		var next *clustermap.Map
		if next, err = planAsPreviousRelease(current, change); err != nil {
			return
		}
		next.Groups = slices.Concat(next.Groups[:len(current.Groups)], next.Groups[len(next.Groups)-2:])
		cluster.publishMapLocked(next)
		added = slices.Clone(cluster.nodes[len(current.Nodes):])
		for _, member := range added {
			member.isNeverStarted = isNeverStarted
			// A format permit formats a new node like one that has lost its disks.
			if member.index%4 != 0 && err == nil {
				err = localstore.MarkReplaced(member.disk)
			}
		}
	})
	cluster.requireSuccess(err)
	return added
}

func (schedule *schedule) growWithPermit(random *rand.Rand) {
	sleepDuringFault(random)
	for _, member := range schedule.addNodesWithGroups(schedule.width, false) {
		time.Sleep(drawDuration(random, 500*time.Millisecond))
		schedule.startNodes(member)
	}
}

// abandonCell removes a cell that never starts.
func (schedule *schedule) abandonCell(random *rand.Rand) {
	if schedule.width > 3 {
		return // Its cells are larger.
	}
	added := schedule.addNodesWithGroups(12, true)
	sleepDuringFault(random)
	for err := schedule.removeSilentCell(added[0]); err != nil; err = schedule.removeSilentCell(added[0]) {
		if time.Sleep(time.Second); time.Since(schedule.startedAt) > convergenceTimeout {
			schedule.fail(nil, "remove the cell: %v", err)
			return
		}
	}
	schedule.countEvent("abandoned cell")
}

// removeSilentCell removes every node of the cell of member. It stops those that later additions have put into that cell.
func (cluster *cluster) removeSilentCell(member *node) (err error) {
	cluster.withLock(func() {
		entries := cluster.currentMap.Nodes
		targets := slices.DeleteFunc(slices.Clone(cluster.nodes), func(candidate *node) bool {
			return entries[candidate.index].Cell != entries[member.index].Cell || entries[candidate.index].State == clustermap.StateRemoved
		})
		cluster.stopNodesLocked(true, targets)
		change := placement.Change{Remove: listNames(targets...), AcceptsDataLoss: true, IsSilent: map[clustermap.NodeIndex]bool{}}
		for _, target := range targets {
			change.IsSilent[target.index] = true
		}
		err = cluster.changeMapLocked(change)
	})
	return err
}
