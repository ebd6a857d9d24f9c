package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// multiPageVideoCount exceeds the number of records that repair lists and ranks at once.
const multiPageVideoCount = 5000

// coldLibrary describes videos that are written to the disks directly, which is far cheaper than
// uploading and demoting them. The oracle does not regard them as acknowledged.
type coldLibrary struct {
	videoCount, sizeBytes int
	missingSlots          []int // Slots that get no fragment.
}

// storeLibraries restarts all nodes with the libraries on their disks, and with the holders of
// wipedSlots stopped and empty. It returns each library's IDs.
func (cluster *cluster) storeLibraries(wipedSlots []int, libraries ...coldLibrary) (idLists [][]videoid.ID) {
	cluster.crashNodes(cluster.listNodes()...)
	codec, allSlots := erasure.NewCodec(cluster.width), cluster.getMap().GetAllSlots(0)
	recordsBySlot, seed := map[int][]blobstore.Record{}, uint64(0)
	for _, library := range libraries {
		var ids []videoid.ID
		for range library.videoCount {
			seed++
			id, content := videotest.GenerateVideo(seed, 0, library.sizeBytes)
			stripe := codec.StartStripe(id, nil, uint64(allSlots), make([]byte, codec.GetStripeBytes(id, uint64(allSlots))))
			cluster.requireSuccess(stripe.AppendChunk(content))
			for slot := range allSlots.All() {
				if !slices.Contains(library.missingSlots, slot) {
					record := blobstore.Record{Key: localstore.GetFragmentKey(id, slot), Profile: uint32(codec.GetProfile()), Payload: stripe.Fragments[slot]}
					recordsBySlot[slot] = append(recordsBySlot[slot], record)
				}
				if slot%cluster.width < clustermap.CandidateCount {
					recordsBySlot[slot] = append(recordsBySlot[slot], blobstore.Record{Key: blobstore.Key{ID: id, Kind: blobstore.KindCommitMarker}})
				}
			}
			ids = append(ids, id)
		}
		idLists = append(idLists, ids)
	}
	wiped := cluster.getHolders(wipedSlots...)
	cluster.wipeNodes(wiped...)
	for slot, records := range recordsBySlot {
		if holder := cluster.getHolder(slot); !slices.Contains(wiped, holder) {
			disk := holder.disk.Clone(memorystore.Options{})
			cluster.requireSuccess(errors.Join(disk.Put(records)...))
			cluster.withLock(func() { holder.disk = disk })
		}
	}
	return idLists
}

// countFragments returns the number of ids of which a node has a fragment.
func (cluster *cluster) countFragments(member *node, ids []videoid.ID) (fragmentCount int) {
	cluster.withLock(func() {
		for _, id := range ids {
			if member.disk.GetIntactEntry(id).Fragments != 0 {
				fragmentCount++
			}
		}
	})
	return fragmentCount
}

// waitForFragments returns the time that it took a node to get expectedCount fragments of ids.
func (cluster *cluster) waitForFragments(member *node, ids []videoid.ID, expectedCount int, timeout time.Duration) time.Duration {
	cluster.t.Helper()
	startedAt := time.Now()
	for cluster.countFragments(member, ids) < expectedCount {
		if time.Since(startedAt) > timeout {
			cluster.t.Fatalf("node=%s has fragmentCount=%d after timeout=%v, expected %d", member.name, cluster.countFragments(member, ids), timeout, expectedCount)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(startedAt)
}

func (cluster *cluster) requireRepairQueue(member *node, minCount, maxCount int) {
	cluster.t.Helper()
	running := cluster.getProcess(cluster.getSpareNode(1))
	for _, reported := range status.CollectStatus(running.ctx, running.dataPath.Network.GetView()).Nodes {
		if queueCount := int(reported.RepairQueue); reported.Name == member.name && (queueCount < minCount || queueCount > maxCount) {
			cluster.t.Errorf("node=%s reports queueCount=%d, expected %d to %d", member.name, queueCount, minCount, maxCount)
		}
	}
}

func isFragmentWrite(current step, writers ...*node) bool {
	return current.write != nil && !current.write.IsApplied && current.write.Keys[0].Kind == blobstore.KindFragment && slices.Contains(writers, current.process.node)
}

func TestBackfillDoesNotWaitForNeighborThatCannotStore(t *testing.T) {
	const videoCount, stallTime = 1000, 4 * time.Minute
	faults := map[string]func(current step, neighbor *node) error{
		"full": func(current step, neighbor *node) error {
			if isFragmentWrite(current, neighbor) {
				return blobstore.ErrFull
			}
			return nil
		},
		"full and not repairing": func(current step, neighbor *node) error {
			if isFragmentWrite(current, neighbor) {
				return blobstore.ErrFull
			}
			if isResponse(current, wire.Inspect, neighbor) {
				time.Sleep(stallTime)
			}
			return nil
		},
		"stalled writes": func(current step, neighbor *node) error {
			if isFragmentWrite(current, neighbor) {
				time.Sleep(stallTime)
			}
			return nil
		},
		"stalled writes and index": func(current step, neighbor *node) error {
			if isFragmentWrite(current, neighbor) || isRequest(current, wire.Inspect, neighbor) || isRequest(current, wire.ListRecords, neighbor) {
				time.Sleep(stallTime)
			}
			return nil
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				ids := cluster.storeLibraries([]int{1}, coldLibrary{videoCount: videoCount, sizeBytes: 30, missingSlots: []int{0}})[0]
				neighbor, replaced := cluster.getHolder(0), cluster.getHolder(1)
				cluster.setInterceptor(func(current step) error { return injectFault(current, neighbor) })
				cluster.startNodes(cluster.listNodes()...)
				// One listing and one other call may time out.
				cluster.waitForFragments(replaced, ids, videoCount, 30*time.Second)
				time.Sleep(time.Second)
				cluster.requireRepairQueue(replaced, 0, 0)
				cluster.requireRepairQueue(neighbor, videoCount, videoCount)
				cluster.setInterceptor(nil)
				cluster.waitForFragments(neighbor, ids, videoCount, 2*time.Minute)
			})
		})
	}
}

func TestBackfillPassesVideosThatCannotBeRepaired(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		idLists := cluster.storeLibraries([]int{0},
			coldLibrary{videoCount: multiPageVideoCount, sizeBytes: 30, missingSlots: []int{1, 2, 3, 4, 5}},
			coldLibrary{videoCount: 100, sizeBytes: 30})
		blocked, repairable, replaced := idLists[0], idLists[1], cluster.getHolder(0)
		// Each blocked video has three fragments, and needs all of them.
		stopped := cluster.getHolder(8)
		cluster.startNodes(cluster.selectNodes(func(candidate *node) bool { return candidate != stopped })...)
		cluster.waitForFragments(replaced, repairable, len(repairable), 10*time.Second)
		time.Sleep(5 * time.Second)
		cluster.requireRepairQueue(replaced, len(blocked), len(blocked))
		cluster.startNodes(stopped)
		cluster.waitForFragments(replaced, blocked, 1, 5*time.Second)
	})
}

// If the holder counted as a possible source, each blocked video would look urgent, and cost a failed rebuild.
func TestBackfillDoesNotCountOnHolderThatFailsInspection(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		repairable := cluster.storeLibraries([]int{0},
			coldLibrary{videoCount: 2000, sizeBytes: 30, missingSlots: []int{1, 2, 3, 4, 5, 8}},
			coldLibrary{videoCount: 100, sizeBytes: 30})[1]
		failing := cluster.getHolder(4)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Inspect, failing) })
		cluster.startNodes(cluster.listNodes()...)
		cluster.waitForFragments(cluster.getHolder(0), repairable, len(repairable), 5*time.Second)
	})
}

func TestLeastRedundantVideosOfWholeBacklogComeFirst(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		hot := cluster.createHotVideo()
		time.Sleep(localstore.InFlightWindow)
		idLists := cluster.storeLibraries([]int{0},
			coldLibrary{videoCount: multiPageVideoCount, sizeBytes: 30},
			coldLibrary{videoCount: 200, sizeBytes: 30, missingSlots: []int{3, 6}})
		ordinary, urgent, replaced := idLists[0], idLists[1], cluster.getHolder(0)
		others := cluster.getHolders(3, 6)
		cluster.failSteps(func(current step) bool { return isFragmentWrite(current, others...) })
		// A holder that has not started when it is first called counts as lacking every video, which makes all equally urgent.
		cluster.startNodes(cluster.selectNodes(func(candidate *node) bool { return candidate != replaced })...)
		cluster.startNodes(replaced)
		cluster.waitForFragments(replaced, ordinary, 1, 10*time.Second)
		if urgentCount := cluster.countFragments(replaced, urgent); urgentCount != len(urgent) {
			t.Errorf("urgentCount=%d of %d at the first ordinary fragment", urgentCount, len(urgent))
		}
		cluster.requireRecords(replaced, hot, replicaRecord)
		cluster.requireRepairQueue(replaced, len(ordinary)*9/10, len(ordinary))
	})
}

func TestLaterLossOvertakesBackfill(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		hot := cluster.createHotVideo()
		time.Sleep(localstore.InFlightWindow)
		ids, replaced := cluster.storeLibraries([]int{0}, coldLibrary{videoCount: 2000, sizeBytes: 30})[0], cluster.getHolder(0)
		cluster.delaySteps(2*time.Second, func(current step) bool { return isFragmentWrite(current, replaced) })
		cluster.startNodes(cluster.listNodes()...)
		cluster.waitForFragments(replaced, ids, 1, 10*time.Second)
		cluster.requireSuccess(cluster.getProcess(replaced).dataPath.Local.Blobs.Discard(localstore.GetReplicaKey(hot.id)))
		time.Sleep(5 * time.Second)
		cluster.requireRecords(replaced, hot, replicaRecord)
		if fragmentCount := cluster.countFragments(replaced, ids); fragmentCount > len(ids)/2 {
			t.Errorf("fragmentCount=%d of %d: the backfill is too short to be overtaken", fragmentCount, len(ids))
		}
		cluster.waitForFragments(replaced, ids, len(ids), time.Minute)
	})
}

// At 4 MiB a second, 400 fragments of 64 KiB take 6.25 s. The limiter's burst and the batches in
// flight are 1.5 s of that.
func TestRateLimitCountsWrittenBytes(t *testing.T) {
	for name, wipedSlots := range map[string][]int{"one node": {0}, "region": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				ids := cluster.storeLibraries(wipedSlots, coldLibrary{videoCount: 400, sizeBytes: 3 * 64 << 10})[0]
				cluster.startNodes(cluster.listNodes()...)
				if duration := cluster.waitForFragments(cluster.getHolder(0), ids, len(ids), 9*time.Second); duration < 4750*time.Millisecond {
					t.Errorf("duration=%v is too short for the limit", duration)
				}
			})
		})
	}
}

func TestHandoffStopsAtTargetThatCannotStore(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: 2 * replicate.MaxBatchCount, sizeBytes: 30})[0]
		cluster.startNodes(cluster.listNodes()...)
		sentIDs, others := map[videoid.ID]bool{}, cluster.listRegionNodes(0)
		cluster.failSteps(func(current step) bool {
			isRejected := isFragmentWrite(current, others...) && current.write.Operation == memorystore.OperationPut
			cluster.withLock(func() {
				for index := 0; isRejected && index < len(current.write.Keys); index++ {
					sentIDs[current.write.Keys[index].ID] = true
				}
			})
			return isRejected
		})
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(5 * time.Second)
		cluster.setInterceptor(nil)
		cluster.withLock(func() {
			if len(sentIDs) != replicate.MaxBatchCount {
				t.Errorf("sentCount=%d, expected only the first batch", len(sentIDs))
			}
		})
		cluster.waitForFragments(cluster.getHolder(0), ids, len(ids), 5*time.Second)
	})
}
