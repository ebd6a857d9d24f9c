package simulation

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const outageVideoCount, outageVideoBytes = 6, 4 * videoid.ChunkBytes

// simulateOutage uploads videos while region 0 is down. They are due for demotion when check starts that region.
func simulateOutage(t *testing.T, check func(cluster *cluster, videos []*video)) {
	t.Parallel()
	settings := getWideStripeSettings()
	settings.halfLife = 2 * time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		time.Sleep(2 * downTimeout)
		var videos []*video
		for index := range outageVideoCount {
			uploaded, err := cluster.uploadVideo(cluster.getSpareNode(1), uint64(index), outageVideoBytes)
			cluster.requireSuccess(err)
			videos = append(videos, uploaded)
		}
		time.Sleep(20 * time.Second)
		check(cluster, videos)
	})
}

// At width 5, a region keeps 5/7 of a video's bytes.
func TestReturningRegionReceivesOnlyFragmentsOfDueVideos(t *testing.T) {
	simulateOutage(t, func(cluster *cluster, videos []*video) {
		cluster.limitLinks(1 << 30)
		cluster.startNodes(cluster.listRegionNodes(0)...)
		time.Sleep(30 * time.Second)
		for _, subject := range videos {
			for slot := range cluster.width {
				if records := cluster.getRecords(cluster.getHolder(slot), subject); records.countFragments() != 1 || records&replicaRecord != 0 {
					t.Errorf("slot=%d has records=%s, expected a fragment and no replica", slot, records)
				}
			}
		}
		// A copy of each replica, or a fetch by the region's encoder, would add 1 or 2/7.
		bytesPerByte := float64(cluster.getCrossRegionBytes()) / (outageVideoCount * outageVideoBytes)
		if bytesPerByte > 0.9 {
			t.Errorf("crossRegionBytesPerVideoByte=%.2f, expected about 5/7", bytesPerByte)
		}
	})
}

func TestReturningRegionGetsReplicasIfDemotionFails(t *testing.T) {
	simulateOutage(t, func(cluster *cluster, videos []*video) {
		cluster.setInterceptor(func(current step) error {
			if isFragmentWrite(current, cluster.listRegionNodes(0)...) {
				return blobstore.ErrFull
			}
			return nil
		})
		cluster.startNodes(cluster.listRegionNodes(0)...)
		time.Sleep(3 * time.Minute)
		for _, subject := range videos {
			for _, primary := range cluster.getHolders(0, 1) {
				cluster.requireRecords(primary, subject, replicaRecord)
			}
		}
		cluster.setInterceptor(nil)
	})
}

// A full link delays an encoding until the next coordinator asks for the same fragments.
func TestConcurrentEncodingsForAnotherRegionSendFragmentsOnce(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, outageVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		var writeCount atomic.Int64
		cluster.delaySteps(500*time.Millisecond, func(current step) bool {
			return isRequest(current, wire.PutFragments, cluster.getHolder(0)) && writeCount.Add(1) > 0
		})
		caller := cluster.getProcess(cluster.getSpareNode(1))
		request := &wire.EncodeRequest{IDs: []videoid.ID{subject.id}, Assumed: []clustermap.SlotSet{0}, Regions: []int{0}}
		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() {
				view := caller.dataPath.Network.GetView()
				response, err := peer.Call(caller.ctx, view, cluster.getHolder(cluster.width).index, wire.Encode, request, replicate.GetBulkOptions())
				if err != nil || response.Encodings[0].Stored != view.GetRegionSlots(0, 0) {
					t.Errorf("response=%+v err=%v, expected the slots of region 0", response, err)
				}
			})
		}
		if calls.Wait(); writeCount.Load() != 1 {
			t.Errorf("writeCount=%d, expected 1", writeCount.Load())
		}
		cluster.setInterceptor(nil)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
	})
}
