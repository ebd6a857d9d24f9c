package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// starveNode lets target run for 1 to 3 ms at a time until ctx ends, as `coralreel bench --slow-share` does.
func (cluster *cluster) starveNode(ctx context.Context, target *node) {
	for ctx.Err() == nil {
		pauseDuration := 5*time.Millisecond + rand.N(35*time.Millisecond)
		if rand.N(10) == 0 {
			pauseDuration = 40*time.Millisecond + rand.N(160*time.Millisecond)
		}
		resume := cluster.pauseNode(target)
		time.Sleep(pauseDuration)
		resume()
		time.Sleep(time.Millisecond + rand.N(2*time.Millisecond))
	}
}

// createLibrary returns hot and cold videos of kilobyteVideoBytes, in any groups.
func (cluster *cluster) createLibrary(hotCount, coldCount int) (hots, colds []*video) {
	videos, gateway := make([]*video, hotCount+coldCount), cluster.listNodes()[0]
	var operations sync.WaitGroup
	for index := range videos {
		operations.Go(func() {
			var err error
			if videos[index], err = cluster.uploadVideo(gateway, uint64(index), kilobyteVideoBytes); err == nil && index >= hotCount {
				err = cluster.demoteVideo(gateway, videos[index])
			}
			if err != nil {
				cluster.t.Error(err)
			}
		})
	}
	operations.Wait()
	return videos[:hotCount], videos[hotCount:]
}

// Two of each region's ten nodes are starved. The clients have learned to avoid those as gateways.
func TestColdReadsMeetTheirLimitWithStarvedNodes(t *testing.T) {
	t.Parallel()
	const coldCount, hotReadsPerColdRead, readInterval, warmUpReadCount = 300, 4, 2 * time.Millisecond, 750
	const totalColdCount = coldCount + warmUpReadCount/(hotReadsPerColdRead+1)
	const maxLatency, maxLateCount, maxRebuildCount = 200 * time.Millisecond, coldCount / 50, totalColdCount * 11 / 10
	settings := getWideStripeSettings()
	settings.machinesPerRegion, settings.groupCount = 10, 16
	runSimulation(t, settings, func(cluster *cluster) {
		hots, colds := cluster.createLibrary(32, totalColdCount)
		ctx, endFault := context.WithCancel(cluster.ctx)
		var faults, reads sync.WaitGroup
		for region := range clustermap.RegionCount {
			for _, starved := range cluster.listRegionNodes(region)[:2] {
				faults.Go(func() { cluster.starveNode(ctx, starved) })
			}
		}
		gateways := cluster.listRegionNodes(0)[2:]
		var latencies []time.Duration
		for index := 0; len(colds) > 0; index++ {
			subject, isCold := hots[rand.N(len(hots))], index%(hotReadsPerColdRead+1) == 0
			if isCold {
				subject, colds = colds[0], colds[1:]
			}
			reads.Go(func() {
				startedAt := time.Now()
				if err := cluster.readVideo(gateways[rand.N(len(gateways))], subject); err != nil {
					t.Error(err)
				}
				if isCold && index >= warmUpReadCount {
					cluster.withLock(func() { latencies = append(latencies, time.Since(startedAt)) })
				}
			})
			time.Sleep(readInterval)
		}
		reads.Wait()
		endFault()
		faults.Wait()
		slices.Sort(latencies)
		timelyCount, _ := slices.BinarySearch(latencies, maxLatency)
		rebuildCount := cluster.sumCounter("coralreel_rebuilds_total")
		t.Logf("lateCount=%d p50=%v p99=%v rebuildCount=%.0f", coldCount-timelyCount, latencies[coldCount/2], latencies[coldCount*99/100], rebuildCount)
		if coldCount-timelyCount > maxLateCount || rebuildCount > maxRebuildCount {
			t.Errorf("expected at most maxLateCount=%d reads above maxLatency=%v, and maxRebuildCount=%d", maxLateCount, maxLatency, maxRebuildCount)
		}
	})
}

// A third of the groups have two slow targets, of which an upload needs one.
func TestUploadsAvoidGroupsThatNeedASlowTarget(t *testing.T) {
	t.Parallel()
	const uploadCount, maxLateCount, slowDelay = 100, 12, 300 * time.Millisecond
	settings := getWideStripeSettings()
	settings.machinesPerRegion, settings.groupCount = 10, 64
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.waitUntilReady()
		gateway, lateCount := cluster.listRegionNodes(0)[2], 0
		var slowNodes []*node
		for region := range clustermap.RegionCount {
			slowNodes = append(slowNodes, cluster.listRegionNodes(region)[:2]...)
		}
		cluster.delaySteps(slowDelay, func(current step) bool { return isRequest(current, wire.WriteReplica, slowNodes...) })
		for _, slow := range slowNodes {
			cluster.getProcess(gateway).dataPath.Network.GetView().RecordFailedRead(slow.index)
		}
		var uploads sync.WaitGroup
		for contentSeed := range uint64(uploadCount) {
			uploads.Go(func() {
				startedAt := time.Now()
				if _, err := cluster.uploadVideo(gateway, contentSeed, kilobyteVideoBytes); err != nil {
					t.Error(err)
				}
				if time.Since(startedAt) > slowDelay {
					cluster.withLock(func() { lateCount++ })
				}
			})
		}
		uploads.Wait()
		if t.Logf("lateCount=%d", lateCount); lateCount > maxLateCount {
			t.Errorf("lateCount=%d of uploadCount=%d waited for a slow target, expected at most %d", lateCount, uploadCount, maxLateCount)
		}
	})
}

// The watcher has just read across regions, so it watches both links. One of them carries requests.
func TestRequestsFromARegionReplaceThePingsOfItsLink(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		watcher, caller := cluster.getHolder(0), cluster.listRegionNodes(1)[0]
		cluster.waitUntilReady()
		cluster.getProcess(watcher).dataPath.Network.GetView().RecordLatency(caller.index, 0, crossRegionRoundTrip)
		isWatch := func(current step) bool { return isRequest(current, wire.Ping) && current.caller.node == watcher }
		cluster.startPingsFrom(caller, watcher, 5*time.Second)
		time.Sleep(time.Second)
		var pingCounts [clustermap.RegionCount]int
		for _, ping := range cluster.recordSteps(isWatch, func() { time.Sleep(4 * time.Second) }) {
			pingCounts[ping.node.region]++
		}
		if pingCounts[1] != 0 || pingCounts[2] == 0 {
			t.Errorf("pingCounts=%v by region, expected none to region 1 and some to region 2", pingCounts)
		}
	})
}

// The owner has been slow for both other candidates. It adopts their choice, so a gateway that still asks it gets the same resolver.
func TestSlowOwnerDelaysNoReadAndCausesNoSecondRebuild(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold, owner := cluster.createColdVideoOfSize(kilobyteVideoBytes), cluster.getHolder(0)
		for _, observer := range cluster.listRegionNodes(0) {
			if observer != owner && observer != cluster.getHolder(4) {
				cluster.getProcess(observer).dataPath.Network.GetView().RecordFailedRead(owner.index)
			}
		}
		resume := cluster.pauseNode(owner)
		cluster.expectReadWithin(cluster.getHolder(3), cold, maxCrossRegionRoundTrip+40*time.Millisecond)
		resume()
		time.Sleep(100 * time.Millisecond)
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(4), cold))
		cluster.requireOneRebuild()
	})
}

// A stripe is not durable without both holders, which are unresponsive from before the demotion until its verification.
func TestUnresponsiveHoldersDelayADemotionWithoutFailingIt(t *testing.T) {
	t.Parallel()
	for _, isPausedAtStart := range []bool{true, false} {
		simulateWideStripe(t, func(cluster *cluster) {
			subject, coordinator, holders := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getHolders(4, 9)
			pauseHolders := func() {
				cluster.startPings(holders)
				for _, holder := range holders {
					time.AfterFunc(2*time.Second, cluster.pauseNode(holder))
				}
				time.Sleep(2 * unresponsiveTimeout)
			}
			var once sync.Once
			if isPausedAtStart {
				pauseHolders()
			} else {
				cluster.setInterceptor(func(current step) error {
					isFirst := false
					if isRequest(current, wire.Commit) {
						once.Do(func() { isFirst = true })
					}
					if isFirst {
						pauseHolders()
					}
					return nil
				})
			}
			cluster.requireSuccess(cluster.demoteVideo(coordinator, subject))
			cluster.requireRecords(cluster.getHolder(0), subject, markerRecord|1)
			cluster.finishScenario()
		})
	}
}
