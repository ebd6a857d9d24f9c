package simulation

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A local candidate receives an acknowledged tombstone just after a starting holder has compared its fragments with it.
// Its digest then equals those of the remote candidates, which the holder must still compare.
func TestCatchUpComparesTombstoneThatFirstSourceReceivesLate(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 4, 5
	runSimulation(t, settings, func(cluster *cluster) {
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: 1500, sizeBytes: 16})[0]
		earlyIDs, lateIDs := ids[:20], ids[20:21]
		lagging := cluster.getHolder(3)
		cluster.startNodes(slices.DeleteFunc(cluster.listNodes(), func(other *node) bool { return other == lagging })...)
		time.Sleep(2 * time.Second)
		putTombstones := func(deletedIDs []videoid.ID, slots ...int) {
			for _, holder := range cluster.getHolders(slots...) {
				for _, id := range deletedIDs {
					tombstone := blobstore.Record{Key: blobstore.Key{ID: id, Kind: blobstore.KindTombstone}}
					cluster.requireSuccess(errors.Join(holder.disk.Put([]blobstore.Record{tombstone})...))
				}
			}
		}
		var hasReceivedLateIDs atomic.Bool
		cluster.failSteps(func(current step) bool {
			if isResponse(current, wire.ReadTombstones, lagging) && !hasReceivedLateIDs.Swap(true) {
				putTombstones(lateIDs, 0, 1, 2)
			}
			isNotice := isRequest(current, wire.PullDeletions) || isRequest(current, wire.Announce)
			if isNotice {
				return true
			}
			// The local candidates pull nothing themselves.
			return current.method == uint8(wire.DigestBuckets) && current.isResponse && current.process.node != lagging
		})
		putTombstones(earlyIDs, 0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 11)
		putTombstones(lateIDs, 4, 5, 6, 7, 8, 9, 10, 11)
		cluster.startNodes(lagging)
		cluster.requireCatchUp(lagging, nil, ids[:21])
		if !hasReceivedLateIDs.Load() {
			t.Error("the holder has read no tombstones")
		}
	})
}
