package simulation

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func isReconciliationStep(current step) bool {
	return current.method == uint8(wire.SketchInventories) || current.method == uint8(wire.FindVideos)
}

// storeLibraryWithLaggingSlot stops all nodes with 1,500 cold videos. The holder of slot has missed the demotion of
// missedIDs and the deletion of deletedIDs. Their counts are equal, so that its count of fragments hides both.
func (cluster *cluster) storeLibraryWithLaggingSlot(slot int) (missedIDs, deletedIDs []videoid.ID) {
	const changeCount = 20
	idLists := cluster.storeLibraries(nil, coldLibrary{videoCount: 1500, sizeBytes: 16},
		coldLibrary{videoCount: changeCount, sizeBytes: 16, missingSlots: []int{slot}})
	missedIDs, deletedIDs = idLists[1], idLists[0][:changeCount]
	var markers []blobstore.Key
	var tombstones []blobstore.Record
	for index := range changeCount {
		markers = append(markers, blobstore.Key{ID: missedIDs[index], Kind: blobstore.KindCommitMarker})
		tombstones = append(tombstones, blobstore.Record{Key: blobstore.Key{ID: deletedIDs[index], Kind: blobstore.KindTombstone}})
	}
	for other := range cluster.getMap().GetAllSlots(0).All() {
		holder := cluster.getHolder(other)
		disk := holder.disk.Clone(memorystore.Options{})
		if other == slot {
			cluster.requireSuccess(disk.Drop(markers))
		} else {
			cluster.requireSuccess(errors.Join(disk.Put(tombstones)...))
		}
		cluster.withLock(func() { holder.disk = disk })
	}
	return missedIDs, deletedIDs
}

// requireCatchUp starts all nodes. The lagging one must have the deletions by the time that it serves.
func (cluster *cluster) requireCatchUp(lagging *node, missedIDs, deletedIDs []videoid.ID) {
	cluster.t.Helper()
	cluster.startNodes(cluster.listNodes()...)
	for startedAt := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if running := cluster.getProcess(lagging); running != nil && running.dataPath.Local.Groups.IsReady(0) {
			break
		}
		if time.Since(startedAt) > time.Minute {
			cluster.t.Fatalf("node=%s is not ready after a minute", lagging.name)
		}
	}
	if actualCount := cluster.countFragments(lagging, deletedIDs); actualCount != 0 {
		cluster.fail(nil, "node=%s serves with fragments of deletedCount=%d videos", lagging.name, actualCount)
	}
	cluster.waitForFragments(lagging, missedIDs, len(missedIDs), 2*time.Minute)
}

// simulateLaggingSlots runs scenario for a candidate, and for a holder that is none.
func simulateLaggingSlots(t *testing.T, scenario func(cluster *cluster, slot int)) {
	t.Helper()
	t.Parallel()
	for _, slot := range []int{1, 3} {
		t.Run(fmt.Sprintf("slot=%d", slot), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.width, settings.machinesPerRegion = 4, 5
			runSimulation(t, settings, func(cluster *cluster) { scenario(cluster, slot) })
		})
	}
}

func TestCatchUpListsNoBucket(t *testing.T) {
	simulateLaggingSlots(t, func(cluster *cluster, slot int) {
		missedIDs, deletedIDs := cluster.storeLibraryWithLaggingSlot(slot)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ListRecords) })
		cluster.requireCatchUp(cluster.getHolder(slot), missedIDs, deletedIDs)
	})
}

// The receiver of one message of a reconciliation crashes, and restarts a second later.
func TestCatchUpSurvivesCrashAtEachMessage(t *testing.T) {
	t.Parallel()
	messageCounts := map[int]int64{1: 8, 3: 4} // By slot.
	for stepNumber := int64(1); stepNumber <= messageCounts[1]; stepNumber++ {
		t.Run(fmt.Sprintf("step=%d", stepNumber), func(t *testing.T) {
			simulateLaggingSlots(t, func(cluster *cluster, slot int) {
				missedIDs, deletedIDs := cluster.storeLibraryWithLaggingSlot(slot)
				var stepCount atomic.Int64
				restarted := make(chan struct{})
				cluster.failSteps(func(current step) bool {
					if !isReconciliationStep(current) || stepCount.Add(1) != stepNumber {
						return false
					}
					go func() {
						defer close(restarted)
						cluster.crashNodes(current.process.node)
						time.Sleep(time.Second)
						cluster.startNodes(current.process.node)
					}()
					return true
				})
				cluster.requireCatchUp(cluster.getHolder(slot), missedIDs, deletedIDs)
				if stepCount.Load() < min(stepNumber, messageCounts[slot]) {
					cluster.t.Fatalf("stepCount=%d is below stepNumber=%d", stepCount.Load(), stepNumber)
				}
				if stepCount.Load() >= stepNumber {
					<-restarted
				}
			})
		})
	}
}
