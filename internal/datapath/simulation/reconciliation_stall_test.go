package simulation

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// The lagging holder cannot build its own sketch.
func TestHolderWithStalledFastVolumeCatchesUpByListing(t *testing.T) {
	simulateLaggingSlots(t, clustermap.NewestFormatVersion, func(cluster *cluster, slot int) {
		missedIDs, deletedIDs := cluster.storeLibraryWithLaggingSlot(slot)
		lagging := cluster.getHolder(slot)
		cluster.startNodes(lagging)
		cluster.getDisk(lagging).StallVolume(0)
		cluster.requireCatchUp(lagging, missedIDs, deletedIDs)
	})
}
