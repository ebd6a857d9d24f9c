package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

var (
	seedFlag      = flag.Uint64("seed", 0, "the seed of each directed scenario, and the first or, without -seeds, only one of a seeded test")
	seedCountFlag = flag.Uint64("seeds", 0, "the number of seeds of a seeded test")
	// Each start can hide a bug that the other shows.
	skipReadyWaitFlag = flag.Bool("skip-ready-wait", false, "start every scenario while some holders may still be catching up")
)

const defaultSeedCount = 200

func TestSeeds(t *testing.T) {
	runSeeds(t, defaultSeedCount, runRandomSchedule, []string{
		"crashes", "pauses", "cuts", "stopped region", "stopped controller", "node marked down", "slot moves", "message faults", "limited links",
		"fault at a step", "failed step", "slow disk operation", "stalled disk operation", "corruptions", "old disk", "failed volume",
		"replaced region", "rebuilt region", "wiped region", "restart of the survivors",
		"upload succeeded", "read succeeded", "delete succeeded", "demotion succeeded", "pin succeeded", "list succeeded", "read after deletion",
		"visibility block succeeded", "visibility unblock succeeded", "visibility delete succeeded", "visibility restore succeeded",
		"expiries", "superseded late request", "read of a hidden video", "clock offset",
	})
}

// runSeeds runs scenario once per seed. The default seeds together must contain each of requiredEvents, so that
// a change to a generator cannot remove a kind of fault unnoticed.
func runSeeds(t *testing.T, defaultCount uint64, scenario func(*cluster, *rand.Rand), requiredEvents []string) {
	runSeedsWithSettings(t, defaultCount, drawSettings, scenario, requiredEvents)
}

func runSeedsWithSettings(
	t *testing.T, defaultCount uint64, drawSettings func(uint64, *rand.Rand) settings, scenario func(*cluster, *rand.Rand), requiredEvents []string,
) {
	firstSeed, seedCount := max(*seedFlag, 1), max(*seedCountFlag, 1)
	if *seedFlag == 0 && *seedCountFlag == 0 {
		seedCount = defaultCount
	}
	var mutex sync.Mutex
	totals, endedCount := map[string]int{}, uint64(0)
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("total %s: %d", name, totals[name])
		}
		for _, name := range requiredEvents {
			if firstSeed == 1 && endedCount >= defaultCount && totals[name] == 0 {
				t.Errorf("none of seedCount=%d seeds has event=%q", endedCount, name)
			}
		}
	})
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var counts map[string]int
			runSimulationWithSeed(t, seed, drawSettings(seed, random), func(cluster *cluster) {
				scenario(cluster, random)
				cluster.withLock(func() { counts = maps.Clone(cluster.counts) })
			})
			mutex.Lock()
			defer mutex.Unlock()
			endedCount++
			for name, count := range counts {
				totals[name] += count
			}
		})
	}
}

func drawSettings(seed uint64, random *rand.Rand) settings {
	drawn := settings{
		seed: seed, width: chooseElement(random, []int{3, 3, 3, 3, 4, 4, 5}), nodesPerMachine: 1, groupCount: 1 + random.IntN(5),
		halfLife:   chooseElement(random, []time.Duration{2 * time.Second, 4 * time.Second, longHalfLife}),
		cacheBytes: chooseElement(random, []int64{0, 2 << 20}), skipsReadyWait: true,
	}
	if seed%3 == 0 {
		drawn.schedulingDelay = 10 * time.Millisecond // The pacer then delays demotion and repair.
	}
	if seed%50 == 0 {
		drawn.width = 9
	} else if drawn.width == 3 && random.IntN(5) == 0 {
		drawn.nodesPerMachine = 2
	}
	drawn.machinesPerRegion = drawn.width + chooseElement(random, []int{0, 1, 1, 1, 2})/drawn.nodesPerMachine + drawn.nodesPerMachine/2*random.IntN(2)
	return drawn
}

// runRandomSchedule runs the seed's schedule, heals the cluster, and checks it.
func runRandomSchedule(cluster *cluster, random *rand.Rand) {
	schedule := &schedule{cluster: cluster, isFaultFree: cluster.seed%8 == 0, hasMultiRangeVideos: cluster.seed%10 == 0, damagedRegion: -1}
	schedule.changesVisibility = cluster.seed%7 < 3
	schedule.runAndCheck(random)
}

func (schedule *schedule) runAndCheck(random *rand.Rand) {
	cluster := schedule.cluster
	schedule.run(random)
	cluster.restoreNodes()
	cluster.waitForConvergence(stableLayoutTime)
	if cluster.hasViolation() {
		return
	}
	cluster.resetFaultBudget()
	cluster.checkStatus(chooseElement(random, cluster.listNodes()))
	cluster.checkQuiescence(func() { flapLinks(cluster, random) })
	checkCachesArePurged(cluster)
	checkReadsAfterRegionLoss(schedule, random)
}

func flapLinks(cluster *cluster, random *rand.Rand) {
	for range 2 {
		region := random.IntN(clustermap.RegionCount)
		heal := cluster.cutLinks(region, (region+1)%clustermap.RegionCount)
		// Only an outstanding call lets a node notice the cut.
		for _, gateway := range cluster.listRegionNodes(region) {
			if running := cluster.getProcess(gateway); running != nil {
				running.dataPath.HandleRecovery(gateway.name)
			}
		}
		time.Sleep(drawDuration(random, 2*downTimeout))
		heal()
		time.Sleep(drawDuration(random, 2*time.Second))
	}
	time.Sleep(deletionDelay + time.Millisecond)
}

// checkCachesArePurged reads every video that was deleted or hidden through every gateway.
func checkCachesArePurged(cluster *cluster) {
	var reads sync.WaitGroup
	gateways := cluster.listNodes()
	cluster.withLock(func() {
		for _, subject := range cluster.acknowledged {
			for _, gateway := range gateways {
				if !subject.deletedAt.IsZero() || len(subject.changes) > 0 {
					reads.Go(func() { _ = cluster.readVideo(gateway, subject) }) // The oracle checks the outcome.
				}
			}
		}
	})
	reads.Wait()
}

// checkReadsAfterRegionLoss starts uploads, tier moves, slot moves and restarts, destroys a region plus
// two machines while those run, and expects to read everything with no operator's help.
func checkReadsAfterRegionLoss(schedule *schedule, random *rand.Rand) {
	cluster := schedule.cluster
	schedule.isFaultFree = false
	for range random.IntN(8) {
		action := chooseElement(random, []func(*rand.Rand){schedule.runUpload, schedule.runDemotion, schedule.runPin})
		go action(rand.New(rand.NewPCG(random.Uint64(), 0)))
		switch target := schedule.chooseNode(random); random.IntN(4) {
		case 0:
			_ = cluster.changeMap(placement.Change{Drain: listNames(target)}) // The planner may reject it.
		case 1:
			cluster.crashNodes(target)
			cluster.startNodes(target)
		}
		time.Sleep(drawDuration(random, 500*time.Millisecond))
	}
	cluster.spendBudget(random, true)
	cluster.checkSurvivors(random)
}
