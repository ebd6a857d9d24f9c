package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

var (
	seedFlag      = flag.Uint64("seed", 0, "the first seed of TestSeeds; without -seeds, the only one")
	seedCountFlag = flag.Uint64("seeds", 0, "the number of seeds of TestSeeds")
)

const defaultSeedCount = 200

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The heap of a run is small, and a quarter of the time would go to collecting it.
	m.Run()
}

func TestSeeds(t *testing.T) {
	firstSeed, seedCount := max(*seedFlag, 1), max(*seedCountFlag, 1)
	if *seedFlag == 0 && *seedCountFlag == 0 {
		seedCount = defaultSeedCount
	}
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("total %s: %d", name, totals[name])
		}
	})
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("replay: go test ./internal/datapath/simulation -run TestSeeds -seed %d -count 20", seed)
				}
			})
			counts := runSeed(t, seed)
			mutex.Lock()
			defer mutex.Unlock()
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
		cacheBytes: chooseElement(random, []int64{0, 2 << 20}),
	}
	if seed%50 == 0 {
		drawn.width = 9
	} else if drawn.width == 3 && random.IntN(5) == 0 {
		drawn.nodesPerMachine = 2
	}
	drawn.machinesPerRegion = drawn.width + chooseElement(random, []int{0, 1, 1, 1, 2})/drawn.nodesPerMachine + drawn.nodesPerMachine/2*random.IntN(2)
	return drawn
}

// runSeed runs the seed's schedule, heals the cluster, and checks it. It returns the counts of events.
func runSeed(t *testing.T, seed uint64) (counts map[string]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	runSimulation(t, drawSettings(seed, random), func(cluster *cluster) {
		schedule := &schedule{cluster: cluster, isFaultFree: seed%8 == 0, hasMultiRangeVideos: seed%10 == 0, damagedRegion: -1}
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
		cluster.withLock(func() { counts = maps.Clone(cluster.counts) })
	})
	return counts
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

// checkCachesArePurged reads every deleted video through every gateway.
func checkCachesArePurged(cluster *cluster) {
	var reads sync.WaitGroup
	gateways := cluster.listNodes()
	cluster.withLock(func() {
		for _, subject := range cluster.acknowledged {
			for _, gateway := range gateways {
				if !subject.deletedAt.IsZero() {
					reads.Go(func() { _ = cluster.readVideo(gateway, subject) }) // It fails the run if it gets bytes.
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
	cluster.wipeNodes(cluster.listRegionNodes(random.IntN(clustermap.RegionCount))...)
	listSurvivors := func() []*node {
		return cluster.selectNodes(func(candidate *node) bool { return candidate.process != nil })
	}
	for range 2 {
		cluster.wipeNodes(cluster.listMachineNodes(chooseElement(random, listSurvivors()).machine)...)
	}
	time.Sleep(2 * downTimeout)
	cluster.checkReads(chooseElement(random, listSurvivors()))
}
