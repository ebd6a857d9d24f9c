package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The wrong bytes have valid checksums, so only the digest in the ID reveals them.
func TestWrongReplicaIsNeverServedAndIsDiscarded(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		for _, gateway := range []*node{cluster.getSpareNode(0), cluster.getHolder(0)} {
			hot, blobs := cluster.createHotVideo(), cluster.getLocalStore(0).Blobs
			wrong := blobstore.Record{Key: localstore.GetReplicaKey(hot.id), Payload: slices.Clone(hot.content)}
			wrong.Payload[0]++
			time.Sleep(time.Second)
			cluster.withLock(func() { hot.lostRecords[cluster.nodes[cluster.currentMap.Groups[0].Slots[0].Node]] |= replicaRecord })
			cluster.requireSuccess(blobs.Discard(wrong.Key))
			cluster.requireSuccess(blobs.Put([]blobstore.Record{wrong})[0])
			cluster.requireSuccess(cluster.readVideo(gateway, hot))
			time.Sleep(2 * localRoundTrip)
			stored, _, err := blobs.ReadRange(blobstore.Range{Key: wrong.Key, Length: smallVideoBytes})
			if err == nil && !slices.Equal(stored, hot.content) {
				t.Errorf("after a read through gateway=%s, the holder still has the wrong bytes", gateway.name)
			}
		}
	})
}
