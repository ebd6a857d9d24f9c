package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// These scenarios have nodes that answer, but whose answers prove nothing: they lack a volume, their records or the newest map.

func (cluster *cluster) expectListedOrRefused(gateway *node, subject *video) {
	cluster.t.Helper()
	if ids, err := cluster.listVideos(gateway, 10); err == nil && !slices.Contains(ids, subject.id) {
		cluster.t.Error("a complete listing lacks an acknowledged video")
	}
}

func (cluster *cluster) expectListed(gateway *node, subject *video) {
	cluster.t.Helper()
	if ids, err := cluster.listVideos(gateway, 10); !slices.Contains(ids, subject.id) {
		cluster.t.Errorf("the listing lacks an acknowledged video: err=%v", err)
	}
}

// addGroup publishes a map with a second group, which has the holders of the first and takes all uploads.
func (cluster *cluster) addGroup() {
	cluster.withLock(func() {
		next := cluster.currentMap.Clone()
		next.Epoch++
		added := next.Groups[0]
		added.Created, added.Version, next.Groups[0].UploadWeight = next.Epoch, next.Epoch, 0
		next.Groups = append(next.Groups, added)
		cluster.publishMapLocked(next)
		cluster.isControllerDown = true // It would move slots to the spare nodes.
	})
	for _, member := range cluster.listRunningNodes() {
		cluster.getProcess(member).maps.install(cluster.getMap())
	}
	time.Sleep(10 * time.Second)
}

func isReplicaWrite(current step) bool {
	return current.write != nil && current.write.Operation == memorystore.OperationPut && current.write.Keys[0].Kind == blobstore.KindReplica
}

func TestNodesWithAbsentVolumesFormNoQuorum(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		deleted := deleteWhileFirstRegionIsStopped(cluster)
		cluster.crashNodes(cluster.listNodes()...)
		mountedDisks, videos, acknowledged := map[*node]*memorystore.Store{}, cluster.videos, cluster.acknowledged
		cluster.withLock(func() { // The oracle would take the unmounted records for lost.
			cluster.videos, cluster.acknowledged = newHistory().videos, nil
			for _, member := range cluster.nodes {
				mountedDisks[member], member.disk = member.disk, member.disk.Clone(memorystore.Options{})
				member.disk.FailVolume(1)
				member.disk.FailVolume(2)
			}
		})
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(time.Minute)
		expectNoBytes(cluster, cluster.getHolder(0), deleted)
		running := cluster.getProcess(cluster.getHolder(0))
		if page, err := status.ListVideos(running.ctx, running.dataPath.Network.GetView(), status.PageQuery{Limit: 10}); err == nil {
			t.Errorf("the listing succeeded with idCount=%d", len(page.IDs))
		}
		if cluster.collectStatus(cluster.getHolder(0)).IsFaultBudgetWhole {
			t.Error("the status has a whole fault budget")
		}
		cluster.crashNodes(cluster.listNodes()...)
		cluster.withLock(func() {
			cluster.videos, cluster.acknowledged = videos, acknowledged
			for member, disk := range mountedDisks {
				member.disk = disk
			}
		})
		cluster.finishScenario()
	})
}

func TestOldCopiesWaitForSilentPreviousHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, silent := cluster.createHotVideo(), cluster.getHolder(8)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startCopies(cluster.selectNodes(func(member *node) bool { return member != silent }))
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(silent)}))
		time.Sleep(time.Minute)
		if cluster.readVideo(cluster.getHolder(0), subject) == nil {
			t.Error("the copies serve a video whose tombstone the silent node may have")
		}
		cluster.confirmCopies(cluster.getHolder(0))
		cluster.checkReads(cluster.getHolder(0))
		cluster.expectListed(cluster.getHolder(0), subject)
	})
}

func TestListingDoesNotCountUnrepairedNodes(t *testing.T) {
	for name, loseReplicas := range map[string]func(*cluster, *node){
		"replaced":         func(cluster *cluster, target *node) { cluster.wipeNodes(target); cluster.startNodes(target) },
		"failed fast disk": func(cluster *cluster, target *node) { cluster.getDisk(target).FailVolume(0) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
				time.Sleep(5 * time.Second)
				cluster.failSteps(isReplicaWrite)
				for _, target := range cluster.getHolders(0, 1) {
					cluster.withLock(func() { cluster.recordLossLocked(target, name) })
					loseReplicas(cluster, target)
				}
				time.Sleep(10 * time.Second)
				cluster.crashNodes(cluster.getHolders(0, 1)...) // They must remember what they lack.
				cluster.startNodes(cluster.getHolders(0, 1)...)
				time.Sleep(10 * time.Second)
				budget := append(cluster.listRegionNodes(2), cluster.getHolders(3, 4)...)
				cluster.crashNodes(budget...)
				cluster.expectListedOrRefused(gateway, subject)

				cluster.finishScenario()
				for startedAt := time.Now(); !cluster.collectStatus(gateway).IsFaultBudgetWhole; time.Sleep(100 * time.Millisecond) {
					if time.Since(startedAt) > time.Minute {
						t.Fatal("the fault budget is not whole after the repair")
					}
				}
				cluster.crashNodes(budget...)
				cluster.expectListed(gateway, subject)
			})
		})
	}
}

func TestAnswersIncludeGroupsOfNewerMap(t *testing.T) {
	for name, check := range map[string]func(*cluster, *process, *video){
		"list": func(cluster *cluster, gateway *process, subject *video) { cluster.expectListed(gateway.node, subject) },
		"status": func(cluster *cluster, gateway *process, _ *video) {
			if actual := status.CollectStatus(gateway.ctx, gateway.dataPath.Network.GetView()); actual.Videos != 1 {
				cluster.t.Errorf("videos=%d, expected 1", actual.Videos)
			}
		},
		"explain": func(cluster *cluster, gateway *process, subject *video) {
			if actual, err := status.FindPlacement(gateway.ctx, gateway.dataPath.Network.GetView(), subject.id); len(actual.Replicas) < 5 {
				cluster.t.Errorf("replicaCount=%d err=%v, expected a durable video", len(actual.Replicas), err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				gateway := cluster.getSpareNode(1)
				cluster.failSteps(func(current step) bool { return current.method == methodFetchMap && current.process.node == gateway })
				cluster.addGroup()
				subject := cluster.createHotVideo()
				cluster.expectListedOrRefused(gateway, subject)
				cluster.setInterceptor(nil)
				check(cluster, cluster.getProcess(gateway), subject)
			})
		})
	}
}

func TestFormerlyReplacedNodesServeNewGroupWithMachineDown(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		for _, target := range cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7) {
			cluster.wipeNodes(target)
			cluster.startNodes(target)
			time.Sleep(5 * time.Second)
		}
		cluster.crashNodes(cluster.getHolder(8))
		cluster.addGroup()
		cluster.expectListed(cluster.getSpareNode(0), cluster.createHotVideo())
	})
}

// The new holder never answers, so the original one cannot form a tombstone quorum when its slot returns.
func TestHolderKeepsServingWhenItsSlotMovesBack(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, originals := cluster.createColdVideo(), cluster.getHolders(0, 3)
		cluster.crashNodes(cluster.selectNodes(func(member *node) bool { return len(cluster.currentMap.GetNodeGroups(member.index)) == 0 })...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(originals...)}))
		time.Sleep(10 * time.Second)
		cluster.crashNodes(append(cluster.listRegionNodes(2), cluster.getHolders(1, 4)...)...)
		cluster.moveSlotBack(0, originals[0])
		cluster.moveSlotBack(3, originals[1])
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.readVideo(originals[0], subject))
	})
}

func TestDeleteThatNoNodeCanWriteKeepsVideoReadable(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.failSteps(func(current step) bool {
			return current.write != nil && current.write.Operation == memorystore.OperationPut
		})
		if cluster.deleteVideo(cluster.getHolder(0), subject) == nil {
			t.Fatal("the delete was acknowledged")
		}
		time.Sleep(deletionDelay)
		if err := cluster.readVideo(cluster.getHolder(0), subject); err != nil {
			cluster.fail(subject, "the read after a refused delete failed: err=%v", err)
		}
	})
}
