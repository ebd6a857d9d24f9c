package simulation

import (
	"testing"
)

// The lagging holder cannot build its own sketch.
func TestHolderWithStalledFastVolumeCatchesUpByListing(t *testing.T) {
	simulateLaggingSlots(t, func(cluster *cluster, slot int) {
		missedIDs, deletedIDs := cluster.storeLibraryWithLaggingSlot(slot)
		lagging := cluster.getHolder(slot)
		cluster.startNodes(lagging)
		cluster.getDisk(lagging).StallVolume(0)
		cluster.requireCatchUp(lagging, missedIDs, deletedIDs)
	})
}
