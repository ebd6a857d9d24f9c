package simulation

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The holder of slot 1 learns of a drain just before its release. The drained slot is another one, or its own.
func TestDemotionReleasesReplicaOfHolderWithNewerMap(t *testing.T) {
	for name, testCase := range map[string]struct {
		drainedSlot int
		mapDelay    time.Duration // of the coordinator
	}{
		"another slot moves":                       {8, 500 * time.Millisecond},
		"its own slot moves":                       {1, 500 * time.Millisecond},
		"its own slot moves before the inspection": {1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createPromotedVideo()
				holder, drained := cluster.getHolder(1), cluster.getHolder(testCase.drainedSlot)
				coordinator := cluster.getSpareNode(0)
				var hasDrained atomic.Bool
				cluster.setInterceptor(func(current step) (err error) {
					if isRequest(current, wire.Release, holder) && !hasDrained.Swap(true) {
						err = cluster.changeMap(placement.Change{Drain: listNames(drained)})
						current.process.maps.install(cluster.getMap())
					}
					if current.method == methodFetchMap && current.process.node == coordinator {
						time.Sleep(testCase.mapDelay)
					}
					return err
				})
				cluster.requireSuccess(cluster.demoteVideo(coordinator, subject))
				cluster.requireReplicaCount(subject, 0)
				cluster.finishScenario()
			})
		})
	}
}

func TestDemotionFailsWhileAHolderRefusesReleaseAndInspection(t *testing.T) {
	for _, refusal := range []error{wire.ErrStale, wire.ErrNotReady, wire.ErrOverloaded} {
		t.Run(wire.GetStatus(refusal).String(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, holder := cluster.createPromotedVideo(), cluster.getHolder(3)
				cluster.setInterceptor(func(current step) error {
					if isRequest(current, wire.Release, holder) || isRequest(current, wire.Inspect, holder) {
						return refusal
					}
					return nil
				})
				if err := cluster.demoteVideo(cluster.getSpareNode(0), subject); !errors.Is(err, demotion.ErrReleaseIncomplete) {
					t.Errorf("err=%v, expected ErrReleaseIncomplete", err)
				}
				cluster.finishScenario()
			})
		})
	}
}
