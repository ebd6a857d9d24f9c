package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

const (
	budgetSeedCount  = 40
	budgetRoundCount = 4
	budgetVideoCount = 12
	// repairDelay is the setting repair.delay: after it, a stalled volume fails and a stopped node is marked down.
	repairDelay = 20 * time.Second
)

// TestBudgetRounds accumulates faults that stay in place once they are repaired, as those of a fleet do. As soon as
// status reports a whole fault budget, each round loses a region plus two machines, and restarts the survivors.
func TestBudgetRounds(t *testing.T) {
	runSeeds(t, budgetSeedCount, runBudgetRounds, []string{
		"failed volume", "stalled volume", "abandoned machine", "wiped disk", "wiped region", "stopped region", "restart of the survivors",
	})
}

func runBudgetRounds(cluster *cluster, random *rand.Rand) {
	rounds := &budgetRounds{schedule: &schedule{cluster: cluster}}
	for range budgetVideoCount {
		rounds.runUpload(random)
		rounds.runDemotion(random)
	}
	for range budgetRoundCount {
		for range 6 {
			rounds.startAction(random, chooseElement(random, []func(*rand.Rand){
				rounds.runUpload, rounds.runUpload, rounds.runDemotion, rounds.runPin, rounds.deleteOnce,
			}))
		}
		for range random.IntN(3) {
			chooseElement(random, []func(*rand.Rand){rounds.failOneVolume, rounds.stallOneVolume, rounds.abandonMachine})(random)
		}
		rounds.waitForWholeBudget(random)
		lostNodes := rounds.spendBudget(random, random.IntN(2) == 0)
		cluster.checkSurvivors(random)
		rounds.actions.Wait()
		cluster.startNodes(lostNodes...)
		rounds.waitForWholeBudget(random)
	}
}

// budgetRounds is the state of one seed. Only its own goroutine uses it.
type budgetRounds struct {
	*schedule
	nodesWithDiskFault []*node
	abandonedCounts    [clustermap.RegionCount]int // Machines, by region.
}

func (rounds *budgetRounds) deleteOnce(random *rand.Rand) {
	rounds.withVideo(random, func(gateway *node, subject *video) { _ = rounds.deleteVideo(gateway, subject) })
}

// damageOneVolume leaves each node two working volumes, on which repair can store everything.
func (rounds *budgetRounds) damageOneVolume(random *rand.Rand, cause string, damage func(*node, int)) {
	target, volumeIndex := chooseElement(random, rounds.listRunningNodes()), random.IntN(memorystore.VolumeCount)
	if !slices.Contains(rounds.nodesWithDiskFault, target) {
		rounds.nodesWithDiskFault = append(rounds.nodesWithDiskFault, target)
		rounds.withLock(func() { rounds.recordLossLocked(target, cause) })
		damage(target, volumeIndex)
	}
}

func (rounds *budgetRounds) failOneVolume(random *rand.Rand) {
	rounds.damageOneVolume(random, "failed volume", func(target *node, volumeIndex int) { rounds.getDisk(target).FailVolume(volumeIndex) })
}

func (rounds *budgetRounds) stallOneVolume(random *rand.Rand) {
	rounds.damageOneVolume(random, "stalled volume", func(target *node, volumeIndex int) {
		rounds.getDisk(target).StallVolume(volumeIndex)
		rounds.actions.Go(func() {
			time.Sleep(repairDelay)
			rounds.getDisk(target).FailStalledVolumes()
		})
	})
}

// abandonMachine stops a machine for the rest of the run, if its region has a spare one.
func (rounds *budgetRounds) abandonMachine(random *rand.Rand) {
	target := chooseElement(random, rounds.listRunningNodes())
	if rounds.machinesPerRegion-rounds.abandonedCounts[target.region] == rounds.width {
		return
	}
	rounds.abandonedCounts[target.region]++
	rounds.countEvent("abandoned machine")
	targets := rounds.listMachineNodes(target.machine)
	rounds.powerOffNodes(targets...)
	rounds.actions.Go(func() {
		time.Sleep(repairDelay)
		if err := rounds.changeMap(placement.Change{MarkDown: listNames(targets...)}); err != nil {
			rounds.fail(nil, "mark nodes down: %v", err)
		}
	})
}

// waitForWholeBudget polls status as an operator does. Once no video is degraded, the oracle expects the readable
// records alone to survive any region plus two machines.
func (rounds *budgetRounds) waitForWholeBudget(random *rand.Rand) {
	gateway := chooseElement(random, rounds.listRunningNodes())
	for startedAt := time.Now(); !rounds.hasViolation(); time.Sleep(time.Second) {
		actual := rounds.collectStatus(gateway)
		if actual.DegradedVideos == 0 && actual.UnassessedGroups == 0 && actual.Totals.UnreadyGroups == 0 {
			rounds.resetFaultBudget()
		}
		if actual.IsFaultBudgetWhole {
			rounds.withLock(func() { rounds.traceLocked(nil, "%s reports a whole budget", gateway.name) })
			return
		}
		if time.Since(startedAt) > convergenceTimeout {
			rounds.fail(nil, "no whole budget within %v: degradedVideos=%d unassessedGroups=%d unreadyGroups=%d",
				convergenceTimeout, actual.DegradedVideos, actual.UnassessedGroups, actual.Totals.UnreadyGroups)
		}
	}
}

// getDisk returns the store of the node's current process. A restart replaces it.
func (cluster *cluster) getDisk(target *node) *memorystore.Store {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return target.disk
}
