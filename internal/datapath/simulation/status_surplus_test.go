package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) requireCounts(gateway *node, expectedDegraded, expectedAtRisk int) {
	cluster.t.Helper()
	actual := cluster.collectStatus(gateway)
	if actual.DegradedVideos != expectedDegraded || actual.AtRiskVideos != expectedAtRisk || actual.UnassessedGroups != 0 ||
		actual.IsFaultBudgetWhole != (expectedDegraded == 0) {
		cluster.t.Errorf("degradedVideos=%d atRiskVideos=%d unassessedGroups=%d isFaultBudgetWhole=%t, expected %d, %d and 0",
			actual.DegradedVideos, actual.AtRiskVideos, actual.UnassessedGroups, actual.IsFaultBudgetWhole, expectedDegraded, expectedAtRisk)
	}
}

// loseRecord destroys a replica or a fragment, and lets its node notice.
func (cluster *cluster) loseRecord(member *node, subject *video, key blobstore.Key) {
	cluster.withLock(func() { subject.lostRecords[member] |= readRecords(member, subject) })
	cluster.requireSuccess(cluster.getDisk(member).Discard(key))
}

// giveSlotToFormerHolder gives slot 1 to the holder of slot 0, whose fragments stay, because slot 0 gets a stopped node.
func (cluster *cluster) giveSlotToFormerHolder() (returned *node) {
	returned, lost, stopped := cluster.getHolder(0), cluster.getHolder(1), cluster.getSpareNode(0)
	cluster.wipeNodes(lost)
	cluster.crashNodes(stopped)
	cluster.withLock(func() {
		next := cluster.currentMap.Clone()
		next.Epoch++
		next.Groups[0].Version = next.Epoch
		next.Groups[0].Slots[0].Node, next.Groups[0].Slots[1].Node = stopped.index, returned.index
		cluster.publishMapLocked(next)
	})
	return returned
}

func TestFragmentsOfFormerSlotDoNotCountForRepair(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		returned := cluster.giveSlotToFormerHolder()
		time.Sleep(30 * time.Second)
		cluster.requireRecords(returned, subject, markerRecord|1<<0|1<<1)
	})
}

func TestFragmentsOfFormerSlotDoNotCountForStatus(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		region := cluster.listRegionNodes(0)
		cluster.failSteps(func(current step) bool { return isFragmentWrite(current, region...) })
		cluster.giveSlotToFormerHolder()
		time.Sleep(30 * time.Second)
		cluster.requireCounts(cluster.getSpareNode(1), 1, 1)
	})
}

func TestUncommittedFragmentsHideNoLoss(t *testing.T) {
	for name, holdCommit := range map[string]func(*cluster, func(step) bool){
		"failed demotions":      (*cluster).failSteps,
		"demotions in progress": func(cluster *cluster, isSelected func(step) bool) { cluster.delaySteps(time.Minute, isSelected) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				gateway, damaged, cold := cluster.getSpareNode(0), cluster.getHolders(2, 5), cluster.createColdVideo()
				holdCommit(cluster, func(current step) bool {
					return isRequest(current, wire.Commit) || isFragmentWrite(current, damaged...) && current.write.Keys[0].ID == cold.id
				})
				// Enough for the bucket of cold to have a surplus too, in most runs.
				for range 2 * videoid.BucketCount {
					subject := cluster.createHotVideo()
					go func() { _ = cluster.demoteVideo(gateway, subject) }() // It cannot commit.
				}
				time.Sleep(3 * time.Second)
				cluster.requireCounts(gateway, 0, 0)
				cluster.loseRecord(damaged[0], cold, localstore.GetFragmentKey(cold.id, 2))
				cluster.requireCounts(gateway, 1, 0)
				cluster.loseRecord(damaged[1], cold, localstore.GetFragmentKey(cold.id, 5))
				cluster.requireCounts(gateway, 1, 1)
			})
		})
	}
}

func TestHoldersOfMovingSlotMayHaveTheSameVideos(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		absent, previous := cluster.createColdVideo(), cluster.getHolder(2)
		region := cluster.listRegionNodes(0)
		cluster.failSteps(func(current step) bool {
			return isWrite(current, previous) || isWrite(current, region...) && current.write.Keys[0] == localstore.GetFragmentKey(absent.id, 2)
		})
		cluster.loseRecord(previous, absent, localstore.GetFragmentKey(absent.id, 2))
		cluster.drainNodes(previous)
		time.Sleep(10 * time.Second)
		cluster.crashNodes(cluster.getHolder(5))
		cluster.requireCounts(cluster.getSpareNode(2), 2, 1)
	})
}

// runTraffic uploads, demotes and deletes videos until stop is called.
func (cluster *cluster) runTraffic(gateway *node) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.ctx)
	var clients sync.WaitGroup
	clients.Go(func() {
		for seed := uint64(0); wait.Sleep(ctx, 40*time.Millisecond); seed++ {
			clients.Go(func() {
				subject, err := cluster.uploadVideo(gateway, seed, smallVideoBytes)
				if time.Sleep(time.Duration(seed%30) * 100 * time.Millisecond); err == nil && seed%2 == 0 {
					err = cluster.demoteVideo(gateway, subject)
				}
				if err == nil {
					err = cluster.deleteVideo(gateway, subject)
				}
				if err != nil {
					cluster.fail(subject, "traffic: %v", err)
				}
			})
		}
	})
	return func() { cancel(); clients.Wait() }
}

func TestTrafficIsNoDamageAndHidesNone(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, damaged, subject := cluster.getSpareNode(0), cluster.getHolders(1, 4), cluster.createHotVideo()
		defer cluster.runTraffic(gateway)()
		time.Sleep(3 * time.Second)
		for range 5 {
			cluster.requireCounts(gateway, 0, 0)
		}
		cluster.failSteps(func(current step) bool { return isWrite(current, damaged...) && current.write.Keys[0].ID == subject.id })
		for _, holder := range damaged {
			cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
		}
		for range 15 {
			cluster.requireCounts(gateway, 1, 1)
		}
	})
}

func TestPromotedVideoIsNotAtRiskWithDurableReplicas(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createPromotedVideo()
		cluster.createColdVideo()
		cluster.crashNodes(cluster.getHolders(2, 5)...)
		cluster.requireCounts(cluster.getSpareNode(0), 2, 1)
	})
}

// Each upload skips another primary, so every primary lacks one video, and no video lacks two replicas.
func TestSkippedHoldersPutNoVideoAtRisk(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, primaries, thirds := cluster.getSpareNode(0), cluster.getHolders(0, 1, 3, 4, 6, 7), cluster.getHolders(2, 5, 8)
		for _, skipped := range primaries {
			cluster.failSteps(func(current step) bool {
				return isWrite(current, skipped) || isWrite(current, thirds...) || isRequest(current, wire.ReadChunks)
			})
			cluster.createHotVideo()
			time.Sleep(time.Second)
		}
		cluster.requireCounts(gateway, len(primaries), 0)
		cluster.wipeNodes(primaries[0])
		cluster.startNodes(primaries[0])
		time.Sleep(10 * time.Second)
		cluster.requireCounts(gateway, len(primaries), len(primaries)-1)
		cluster.finishScenario()
	})
}

// The third candidate lacks nothing that its slot calls for, but the video has only 3+2 replicas.
func TestLossOfThirdReplicaPutsVideoAtRisk(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, third, unwritable := cluster.getSpareNode(0), cluster.getHolder(5), cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool { return isWrite(current, unwritable...) })
		cluster.createHotVideo()
		cluster.wipeNodes(third)
		cluster.startNodes(third)
		time.Sleep(time.Minute)
		cluster.requireCounts(gateway, 1, 1)
		cluster.finishScenario()
	})
}

func TestStatusUnderOldSlotListProvesNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		gateway := cluster.getSpareNode(2)
		cluster.failSteps(func(current step) bool {
			return current.write != nil || current.method == methodFetchMap && current.process.node == gateway
		})
		cluster.drainNodes(cluster.getHolder(clustermap.PrimaryCount))
		time.Sleep(5 * time.Second)
		if actual := cluster.collectStatus(gateway); actual.IsFaultBudgetWhole || actual.Nodes[0].IsSafeToStop {
			t.Errorf("isFaultBudgetWhole=%t isSafeToStop=%t, expected neither", actual.IsFaultBudgetWhole, actual.Nodes[0].IsSafeToStop)
		}
	})
}

func TestStatusCountsUnreadableVideosByTheirRecords(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		videos := []*video{cluster.createColdVideo(), cluster.createPromotedVideo(), cluster.createColdVideo(), cluster.createColdVideo()}
		cluster.failSteps(func(current step) bool { return current.write != nil })
		// A read needs 3 of 9 fragments. The last two videos lack as many together as each of the others does.
		for index, slots := range [][]int{{0, 1, 2, 3, 4, 5}, {0, 1, 2, 3, 4, 5}, {0, 1, 2}, {3, 4, 5}} {
			for _, slot := range slots {
				cluster.loseRecord(cluster.getHolder(slot), videos[index], localstore.GetFragmentKey(videos[index].id, slot))
			}
		}
		cluster.crashNodes(cluster.getHolder(8))
		if actual := cluster.collectStatus(cluster.getSpareNode(0)); actual.UnreadableVideos != 1 {
			t.Errorf("unreadableVideos=%d, expected 1", actual.UnreadableVideos)
		}
	})
}
