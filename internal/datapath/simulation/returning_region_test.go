package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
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
