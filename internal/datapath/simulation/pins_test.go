package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	pinTestHalfLife = 4 * time.Second
	// pinTestReleaseTime is long enough for the policy to release every replica that is neither pinned nor watched.
	pinTestReleaseTime = 30 * pinTestHalfLife
)

func simulateWithHalfLife(t *testing.T, halfLife time.Duration, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife, settings.machinesPerRegion = halfLife, 6
	runSimulation(t, settings, scenario)
}

// requireReplicaCount checks the number of replicas in region 0.
func (cluster *cluster) requireReplicaCount(subject *video, expectedCount int) {
	cluster.t.Helper()
	var holders []*node
	for _, member := range cluster.listRegionNodes(0) {
		if cluster.getRecords(member, subject)&replicaRecord != 0 {
			holders = append(holders, member)
		}
	}
	if len(holders) != expectedCount {
		cluster.fail(subject, "replicaHolders=%v, expected %d", listNames(holders...), expectedCount)
		cluster.t.Fatalf("replicaCount=%d, expected %d", len(holders), expectedCount)
	}
}

func (cluster *cluster) recordViews(gateway *node, subject *video, viewCount int) {
	for range viewCount {
		cluster.getProcess(gateway).dataPath.RecordRead(subject.id, 0, subject.id.GetSizeBytes())
	}
}

func TestPinSurvivesFaults(t *testing.T) {
	faults := map[string]func(cluster *cluster, pinVideo func()){
		"crash": func(cluster *cluster, pinVideo func()) {
			pinVideo()
			cluster.crashNodes(cluster.listRegionNodes(0)...)
			cluster.startNodes(cluster.listRegionNodes(0)...)
		},
		"absent primary": func(cluster *cluster, pinVideo func()) {
			cluster.crashNodes(cluster.getHolder(0))
			cluster.createHotVideo() // Its calls reveal the crash.
			cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), cluster.createHotVideo()))
			pinVideo()
			cluster.startNodes(cluster.getHolder(0))
		},
		"replaced primaries": func(cluster *cluster, pinVideo func()) {
			pinVideo()
			time.Sleep(10 * time.Second)
			cluster.wipeNodes(cluster.getHolders(0, 1)...)
			cluster.restoreNodes()
		},
		"drained candidates": func(cluster *cluster, pinVideo func()) {
			pinVideo()
			cluster.drainNodes(cluster.getHolders(0, 1, 2)...)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
				subject := cluster.createColdVideo()
				injectFault(cluster, func() {
					cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, 2*pinTestReleaseTime, 0))
				})
				time.Sleep(pinTestReleaseTime)
				cluster.requireReplicaCount(subject, 2)
				time.Sleep(2 * pinTestReleaseTime)
				cluster.requireReplicaCount(subject, 0)
			})
		})
	}
}

func TestPinDuringReleaseKeepsReplicas(t *testing.T) {
	steps := map[string]func(current step, holder *node) bool{
		"before the request": func(current step, holder *node) bool { return isRequest(current, wire.Release, holder) },
		"during the drop":    isReplicaDrop,
	}
	for name, isDelayed := range steps {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
				subject, holder, reached := cluster.createHotVideo(), cluster.getHolder(1), wait.NewTrigger()
				cluster.setInterceptor(func(current step) error {
					if isDelayed(current, holder) {
						reached.Fire()
						time.Sleep(500 * time.Millisecond)
					}
					return nil
				})
				select {
				case <-reached:
				case <-time.After(pinTestReleaseTime):
					cluster.t.Fatal("the release did not start")
				}
				cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0))
				for range 100 {
					cluster.requireReplicaCount(subject, 2)
					time.Sleep(20 * time.Millisecond)
				}
			})
		})
	}
}

func isReplicaDrop(current step, holder *node) bool {
	return current.write != nil && current.process.node == holder && current.write.Operation == memorystore.OperationDrop
}

// The second move follows before any further view, so it depends on the heat that the first one has carried.
func TestWatchedVideoKeepsReplicasAcrossMoves(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.Sleep(time.Second)
		cluster.recordViews(cluster.getHolder(2), subject, 10)
		time.Sleep(time.Minute)
		for range 2 {
			cluster.requireReplicaCount(subject, 2)
			cluster.drainNodes(cluster.getHolder(0))
			time.Sleep(3 * time.Minute)
		}
		cluster.requireReplicaCount(subject, 2)
		cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
	})
}

func TestDemotionReachesAbsentHolder(t *testing.T) {
	promotions := map[string]func(*cluster, *video){
		"pin": func(cluster *cluster, subject *video) {
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0))
		},
		"heat": func(cluster *cluster, subject *video) { cluster.recordViews(cluster.getHolder(2), subject, 1000) },
	}
	for name, promoteVideo := range promotions {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, time.Minute, func(cluster *cluster) {
				subject := cluster.createColdVideo()
				time.Sleep(time.Second)
				promoteVideo(cluster, subject)
				time.Sleep(time.Minute)
				cluster.requireReplicaCount(subject, 2)
				absent := cluster.getHolder(0)
				cluster.failSteps(func(current step) bool { return current.write == nil && current.process.node == absent })
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
				cluster.setInterceptor(nil)
				time.Sleep(3 * time.Minute)
				cluster.requireReplicaCount(subject, 0)
			})
		})
	}
}

func TestDemotionFailsWithoutPinnedRegion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0))
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		if err := cluster.demoteVideo(cluster.getSpareNode(1), subject); err == nil {
			t.Error("the demotion succeeded, although region=0 keeps its pin and its replicas")
		}
	})
}

func TestEndedPinStaysEndedAfterCrash(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		time.Sleep(pinTestReleaseTime) // The heat snapshot then has the pin.
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		cluster.startNodes(cluster.listRegionNodes(0)...)
		time.Sleep(pinTestReleaseTime)
		cluster.recordViews(cluster.getHolder(2), subject, 1)
		time.Sleep(pinTestHalfLife)
		cluster.requireReplicaCount(subject, 0)
	})
}
