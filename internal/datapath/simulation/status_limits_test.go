package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// storeDemotionBacklog restarts all nodes amid a bulk demotion. Every video has its target layout, and each
// of the hotCount videos also has its first uncommitted fragment.
func (cluster *cluster) storeDemotionBacklog(hotCount int) {
	const coldCount, sizeBytes = 500, 16
	cluster.storeLibraries(nil, coldLibrary{videoCount: coldCount, sizeBytes: sizeBytes})
	codec := erasure.NewCodec(cluster.width)
	var replicas, fragments []blobstore.Record
	for index := range hotCount {
		id, content := videotest.GenerateVideo(uint64(coldCount+1+index), 0, sizeBytes)
		replicas = append(replicas, blobstore.Record{Key: localstore.GetReplicaKey(id), Payload: content})
		stripe := codec.StartStripe(id, nil, 1, make([]byte, codec.GetStripeBytes(id, 1)))
		cluster.requireSuccess(stripe.AppendChunk(content))
		fragments = append(fragments,
			blobstore.Record{Key: localstore.GetFragmentKey(id, 0), Profile: uint32(codec.GetProfile()), Payload: stripe.Fragments[0]})
	}
	storeRecords := func(records []blobstore.Record, slots ...int) {
		for _, holder := range cluster.getHolders(slots...) {
			disk := holder.disk.Clone(memorystore.Options{})
			cluster.requireSuccess(errors.Join(disk.Put(records)...))
			cluster.withLock(func() { holder.disk = disk })
		}
	}
	storeRecords(fragments, 0)
	storeRecords(replicas, 0, 1, 3, 4, 6, 7)
	cluster.startNodes(cluster.listNodes()...)
	time.Sleep(time.Second)
	cluster.waitUntilReady()
}

func TestStatusAssessesSaturatedBulkLoad(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.storeDemotionBacklog(500)
		cluster.requireCounts(cluster.getSpareNode(0), 0, 0)
		// Each call succeeds within its own timeout.
		cluster.delaySteps(4*time.Second, isComparisonRequest)
		cluster.requireCounts(cluster.getSpareNode(0), 0, 0)
	})
}

func TestStatusAssessesBacklogAboveInspectionLimit(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.storeDemotionBacklog(50_001)
		cluster.requireCounts(cluster.getSpareNode(0), 0, 0)
	})
}
