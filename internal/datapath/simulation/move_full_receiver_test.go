package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The receiver of a repair stores one of two fragments, and then refuses fragments and values.
func TestRepairEndsBesideReceiverThatStaysFull(t *testing.T) {
	t.Parallel()
	const candidateSlot, otherSlot = 0, clustermap.CandidateCount
	for name, slot := range map[string]int{"removed candidate": candidateSlot, "holder that is down": otherSlot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.width, settings.machinesPerRegion = otherSlot+1, otherSlot+3
			runSimulation(t, settings, func(cluster *cluster) {
				refused, failed, regionNodes := cluster.createColdVideo(), cluster.getHolder(slot), cluster.listRegionNodes(0)
				cluster.crashNodes(failed)
				change := placement.Change{MarkDown: listNames(failed)}
				if slot == candidateSlot {
					change = placement.Change{Remove: listNames(failed)}
				}
				isRefused := func(key blobstore.Key) bool { return key.ID == refused.id }
				cluster.setInterceptor(func(current step) error {
					if isFragmentWrite(current, regionNodes...) && slices.ContainsFunc(current.write.Keys, isRefused) {
						return blobstore.ErrFull
					}
					return nil
				})
				cluster.requireSuccess(cluster.changeMap(change))
				time.Sleep(time.Minute) // Every node has the map, and counts the failed one as down.
				full := cluster.getHolder(slot)
				stored, err := cluster.uploadVideo(cluster.getHolder(settings.width), 2, smallVideoBytes)
				cluster.requireSuccess(err)
				cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(settings.width), stored))
				ids := []videoid.ID{refused.id, stored.id}
				cluster.waitForFragments(full, ids[1:], 1, time.Minute)
				full.refusesValues.Store(true)
				cluster.setInterceptor(func(current step) error {
					if isFragmentWrite(current, full) {
						return blobstore.ErrFull
					}
					return nil
				})
				time.Sleep(time.Minute)
				if fragmentCount, slots := cluster.countFragments(full, ids), cluster.listMovingSlots(); fragmentCount != 1 || len(slots) != 1 {
					t.Fatalf("fragmentCount=%d movingSlots=%v, expected one of each", fragmentCount, slots)
				}

				freeBytes := map[clustermap.NodeIndex]int64{}
				for _, member := range cluster.listNodes() {
					freeBytes[member.index] = peerFreeBytes
				}
				freeBytes[full.index] = 0
				cluster.requireSuccess(cluster.changeMap(placement.Change{FreeBytes: freeBytes}))
				cluster.waitForFragments(cluster.getHolder(slot), ids, len(ids), 5*time.Minute)
				time.Sleep(3 * time.Minute)
				if slots := cluster.listMovingSlots(); len(slots) > 0 {
					t.Errorf("slots=%v are still moving", slots)
				}
				full.refusesValues.Store(false)
				cluster.finishScenario()
			})
		})
	}
}
