package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func (store *hardDiskStore) LoadRanges(ranges []blobstore.Range) {
	for _, loaded := range ranges {
		if _, owner, err := store.ReadRange(loaded); err == nil {
			owner.Release()
		}
	}
}

// createColdVideos returns the IDs of videos of two chunks, which are rebuilt from sums or decoded by their cost in bytes.
func (cluster *cluster) createColdVideos(videoCount int) (ids []videoid.ID) {
	for range videoCount {
		ids = append(ids, cluster.createColdVideoOfSize(videoid.ChunkBytes+1000).id)
	}
	return ids
}

// The reads of one batch take each source 6 s, which is longer than the timeout of a relay's call.
func TestBusyDisksDoNotTurnSumsIntoDecodes(t *testing.T) {
	t.Parallel()
	const videoCount, width = 20, 4
	busyDisks := settings{
		width: width, machinesPerRegion: width + 1, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife, diskAccessTime: 300 * time.Millisecond,
	}
	runSimulation(t, busyDisks, func(cluster *cluster) {
		ids, replaced := cluster.createColdVideos(videoCount), cluster.getHolder(3)
		cluster.wipeNodes(replaced)
		cluster.startNodes(replaced)
		cluster.waitForFragments(replaced, ids, videoCount, time.Minute)
		if decodeCount := cluster.sumCounter("coralreel_repair_decodes_total"); decodeCount > 0 {
			cluster.fail(nil, "decodeCount=%v of videoCount=%d, expected only partial sums", decodeCount, videoCount)
		}
	})
}
