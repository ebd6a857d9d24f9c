package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
)

const mixedWidthSeedCount = 40

// raiseWidth is `cluster set stripe.width`, but adds only settings.groupCount groups.
func (cluster *cluster) raiseWidth(width int) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	plan, err := placement.PlanChange(cluster.currentMap, placement.Change{UploadWidth: &width})
	if err != nil || plan.AddedGroupCount == 0 {
		return err
	}
	plan.Map.Groups = plan.Map.Groups[:len(cluster.currentMap.Groups)+cluster.groupCount]
	cluster.traceLocked(nil, "change: width=%d", width)
	cluster.counts["raised width"]++
	cluster.publishMapLocked(plan.Map)
	return nil
}

// addMachines adds machineCount machines of one node to each region.
func (cluster *cluster) addMachines(machineCount int) {
	var change placement.Change
	current := cluster.getMap()
	for _, region := range current.Regions {
		for index := range machineCount {
			change.Add = append(change.Add, describeNode(region, len(current.Nodes)+index, len(current.Nodes)+index))
		}
	}
	cluster.requireSuccess(cluster.changeMap(change))
	cluster.machinesPerRegion += machineCount
}

// TestMixedWidthSeeds is TestSeeds on a cluster that grows, and raises its width up to twice among the faults.
func TestMixedWidthSeeds(t *testing.T) {
	runSeeds(t, mixedWidthSeedCount, func(cluster *cluster, random *rand.Rand) {
		cluster.addMachines(2)
		for increase := 1; increase <= 2; increase++ {
			time.AfterFunc(drawDuration(random, time.Duration(increase)*8*time.Second), func() {
				_ = cluster.raiseWidth(cluster.width + increase) // The planner refuses while too few machines are active.
			})
		}
		runRandomSchedule(cluster, random)
	}, []string{"raised width", "slot moves", "old disk", "rebuilt region", "wiped region", "demotion succeeded"})
}

// uploadAndDemote stores videos of one chunk, and with heads, and leaves every third one hot.
func (cluster *cluster) uploadAndDemote(firstSeed uint64, videoCount int) (videos []*video) {
	for index := range videoCount {
		gateway, sizeBytes := cluster.listNodes()[index], smallVideoBytes
		if index == 1 {
			sizeBytes = 2_000_000
		}
		uploaded, err := cluster.uploadVideo(gateway, firstSeed+uint64(index), sizeBytes)
		cluster.requireSuccess(err)
		if index%3 > 0 {
			cluster.requireSuccess(cluster.demoteVideo(gateway, uploaded))
		}
		videos = append(videos, uploaded)
	}
	return videos
}

func getMixedWidthSettings() settings {
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 6, 2
	return settings
}

// storeAtTwoWidths raises the width from 3 to 5 between two sets of uploads.
func (cluster *cluster) storeAtTwoWidths() (videos []*video) {
	videos = cluster.uploadAndDemote(0, 6)
	cluster.requireSuccess(cluster.raiseWidth(5))
	time.Sleep(2 * controllerInterval)
	for _, uploaded := range cluster.uploadAndDemote(100, 6) {
		if width := cluster.getMap().GetWidth(uploaded.id.GetGroup()); width != 5 {
			cluster.fail(uploaded, "an upload after the change has width=%d", width)
		}
		videos = append(videos, uploaded)
	}
	return videos
}

func TestNoRequestFailsWhileTheWidthChanges(t *testing.T) {
	t.Parallel()
	runSimulation(t, getMixedWidthSettings(), func(cluster *cluster) {
		var clients sync.WaitGroup
		gateways := cluster.listNodes()
		cluster.requireSuccess(cluster.raiseWidth(5))
		for index := range 100 {
			clients.Go(func() {
				uploaded, err := cluster.uploadVideo(gateways[index%len(gateways)], uint64(index), smallVideoBytes)
				if err == nil {
					err = cluster.readVideo(gateways[(index+7)%len(gateways)], uploaded)
				}
				if err != nil {
					cluster.fail(nil, "request index=%d: %v", index, err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		clients.Wait()
		cluster.finishScenario()
	})
}

// The delays range from before the first node has the new map until after the last one has.
func TestRegionAndTwoMachinesAreLostDuringWidthChange(t *testing.T) {
	for index, delay := range []time.Duration{0, 300 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, getMixedWidthSettings(), func(cluster *cluster) {
				cluster.uploadAndDemote(0, 6)
				cluster.waitForConvergence(0)
				cluster.requireSuccess(cluster.raiseWidth(5))
				for position, gateway := range cluster.listNodes() {
					time.AfterFunc(time.Duration(position)*100*time.Millisecond, func() {
						// The oracle checks either outcome.
						if uploaded, err := cluster.uploadVideo(gateway, uint64(100+position), smallVideoBytes); err == nil {
							_ = cluster.demoteVideo(gateway, uploaded)
						}
					})
				}
				time.Sleep(delay)
				random := rand.New(rand.NewPCG(*seedFlag, uint64(index)))
				cluster.spendBudget(random, true)
				cluster.checkSurvivors(random)
				cluster.finishScenario()
			})
		})
	}
}

func TestMixedWidthsAreRepairedAndDrained(t *testing.T) {
	t.Parallel()
	runSimulation(t, getMixedWidthSettings(), func(cluster *cluster) {
		cluster.storeAtTwoWidths()
		cluster.waitForConvergence(0)
		random := rand.New(rand.NewPCG(*seedFlag, 0))
		cluster.spendBudget(random, true)
		cluster.checkSurvivors(random)
		cluster.finishScenario()
		cluster.drainNodes(cluster.getHolder(0))
		cluster.finishScenario()
		cluster.checkStatus(cluster.getHolder(0))
	})
}

func TestStorageRatioCountsEachWidth(t *testing.T) {
	t.Parallel()
	runSimulation(t, getMixedWidthSettings(), func(cluster *cluster) {
		var videoBytes int64
		for _, stored := range cluster.storeAtTwoWidths() {
			videoBytes += stored.id.GetSizeBytes()
		}
		cluster.waitForConvergence(0)
		time.Sleep(15 * time.Second) // Every node samples its stripes.
		actual := cluster.collectStatus(cluster.getHolder(0))
		expectedRatio := float64(actual.Totals.FastBytes+actual.Totals.CapacityBytes) / float64(videoBytes)
		if math.Abs(actual.StorageRatio-expectedRatio) > 0.001 || actual.RecommendedStripeWidth != 6 {
			cluster.fail(nil, "storageRatio=%.4f expectedRatio=%.4f recommendedStripeWidth=%d",
				actual.StorageRatio, expectedRatio, actual.RecommendedStripeWidth)
		}
	})
}
