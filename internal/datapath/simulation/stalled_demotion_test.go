package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestDemotionProceedsWithoutStalledHolder(t *testing.T) {
	stalls := map[string]func(*cluster, *node) (resume func()){
		"disk": func(cluster *cluster, target *node) func() { return cluster.stallDisks(target) },
		"disk that refuses writes": func(cluster *cluster, target *node) func() {
			cluster.setInterceptor(func(current step) error {
				if current.write != nil && current.process.node == target {
					return blobstore.ErrStalled
				}
				return nil
			})
			return func() { cluster.setInterceptor(nil) }
		},
		"handlers": func(cluster *cluster, target *node) func() {
			cluster.delaySteps(30*time.Second, func(current step) bool {
				return isRequest(current, wire.Encode, target) || isRequest(current, wire.PutFragments, target) ||
					isRequest(current, wire.Commit, target) || isRequest(current, wire.Inspect, target) || isRequest(current, wire.Release, target)
			})
			return func() { cluster.setInterceptor(nil) }
		},
	}
	for name, stall := range stalls {
		// Slot 3 encodes for its region, slot 4 has a replica, and slot 5 gets only a fragment and a commit marker.
		for _, slot := range []int{3, 4, 5} {
			t.Run(fmt.Sprintf("%s/slot=%d", name, slot), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					videos := []*video{cluster.createHotVideo(), cluster.createHotVideo(), cluster.createHotVideo(), cluster.createHotVideo()}
					demoteVideo := func(subject *video) func() error {
						return func() error { return cluster.demoteVideo(cluster.getSpareNode(0), subject) }
					}
					startedAt := time.Now()
					cluster.requireSuccess(demoteVideo(videos[0])())
					healthyDuration := time.Since(startedAt)

					resume := stall(cluster, cluster.getHolder(slot))
					cluster.requireSuccessWithin(healthyDuration+4*peer.LagTimeout, demoteVideo(videos[1]))
					// The coordinator and each encoder wait out one grace period, and then skip the holder.
					cluster.requireSuccessWithin(healthyDuration*5/4+peer.LagTimeout, demoteVideo(videos[2]))
					cluster.requireSuccessWithin(healthyDuration*5/4, demoteVideo(videos[3]))
					for _, subject := range videos[1:] {
						cluster.requireRecords(cluster.getHolder(0), subject, markerRecord|1<<0)
					}
					resume()
				})
			})
		}
	}
}
