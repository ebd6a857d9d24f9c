package simulation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// A group that lacks two machines takes uploads, but cannot hold a durable stripe. See journal/demotion-with-two-faults.md.
func TestUploadsAreDemotedWhileTwoMachinesAreAbsent(t *testing.T) {
	testCases := map[string]struct {
		startFault     func(*cluster, *node) (endFault func())
		maxHotFraction float64
	}{
		"killed": {func(cluster *cluster, target *node) func() {
			cluster.crashNodes(target)
			return func() {}
		}, 0.05},
		"paused": {(*cluster).pauseNode, 0.05},
		// After each recovery, a gateway finds the node responsive until its next call to it.
		"intermittent": {(*cluster).pauseNodeRepeatedly, 0.2},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := settings{seed: 1, width: 9, machinesPerRegion: 16, nodesPerMachine: 1, groupCount: 48, halfLife: 2 * time.Second}
			runSimulation(t, settings, func(cluster *cluster) {
				killed := cluster.getHolder(0)
				getSharedFraction := func(member *node) float64 { return computeSharedGroupFraction(cluster.getMap(), killed, member) }
				absent := slices.MaxFunc(cluster.listRegionNodes(1), func(left, right *node) int {
					return cmp.Compare(getSharedFraction(left), getSharedFraction(right))
				})
				if fraction := getSharedFraction(absent); fraction < 0.3 {
					t.Fatalf("sharedGroupFraction=%.2f, expected at least 0.3", fraction)
				}
				running := cluster.selectNodes(func(member *node) bool { return member != killed && member != absent })
				cluster.crashNodes(killed)
				defer testCase.startFault(cluster, absent)()
				cluster.uploadAtInterval(running, 150, 100*time.Millisecond) // The gateways detect the faults through this traffic.
				videos := cluster.uploadAtInterval(running, 200, 100*time.Millisecond)
				time.Sleep(20 * time.Second)
				hotCount := 0
				for _, subject := range videos {
					if slices.ContainsFunc(running, func(member *node) bool { return cluster.getRecords(member, subject)&replicaRecord != 0 }) {
						hotCount++
					}
				}
				t.Logf("hotCount=%d sharedGroupFraction=%.2f", hotCount, getSharedFraction(absent))
				if maxHotCount := int(testCase.maxHotFraction * float64(len(videos))); hotCount > maxHotCount {
					t.Errorf("hotCount=%d of videoCount=%d, expected at most %d", hotCount, len(videos), maxHotCount)
				}
			})
		})
	}
}

// computeSharedGroupFraction returns the fraction of the groups in which both nodes have a slot.
func computeSharedGroupFraction(clusterMap *clustermap.Map, first, second *node) float64 {
	sharedCount := 0
	for _, group := range clusterMap.GetNodeGroups(first.index) {
		if _, isShared := clusterMap.FindSlot(group, second.index); isShared {
			sharedCount++
		}
	}
	return float64(sharedCount) / float64(len(clusterMap.Groups))
}

// pauseNodeRepeatedly lets target run for 500 ms in every 8 s, so that its peers find it down and responsive in turn.
func (cluster *cluster) pauseNodeRepeatedly(target *node) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for ctx.Err() == nil {
			resume := cluster.pauseNode(target)
			wait.Sleep(ctx, 7500*time.Millisecond)
			resume()
			wait.Sleep(ctx, 500*time.Millisecond)
		}
	})
	return func() {
		cancel()
		loop.Wait()
	}
}

// uploadAtInterval starts one upload per interval, on each of gateways in turn, and returns the acknowledged videos.
func (cluster *cluster) uploadAtInterval(gateways []*node, uploadCount int, interval time.Duration) (videos []*video) {
	var uploads sync.WaitGroup
	for index := range uploadCount {
		uploads.Go(func() {
			uploaded, err := cluster.uploadVideo(gateways[index%len(gateways)], uint64(index), smallVideoBytes)
			if err != nil {
				cluster.t.Errorf("uploadIndex=%d: %v", index, err)
				return
			}
			cluster.withLock(func() { videos = append(videos, uploaded) })
		})
		time.Sleep(interval)
	}
	uploads.Wait()
	return videos
}
