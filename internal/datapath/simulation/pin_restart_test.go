package simulation

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The demotion is still the video's latest request, and no periodic snapshot has the views that have promoted it since.
func TestCrashOfRegionKeepsReplicasPromotedAfterDemotion(t *testing.T) {
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		time.Sleep(time.Minute)
		cluster.recordViews(cluster.getHolder(2), subject, 1000)
		time.Sleep(time.Minute)
		cluster.requireReplicaCount(subject, 2)
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		cluster.startNodes(cluster.listRegionNodes(0)...)
		time.Sleep(5 * time.Minute)
		cluster.requireReplicaCount(subject, 2)
		cluster.checkQuiescence(func() { time.Sleep(2 * time.Minute) })
	})
}

func TestDemotionThatBothPrimariesOfRegionMissEndsTheirPinAfterRestart(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, primaries := cluster.createPromotedVideo(), cluster.getHolders(0, 1)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.WritePins, primaries...) || isRequest(current, wire.Commit, primaries...) ||
				isRequest(current, wire.PullPins)
		})
		if err := cluster.demoteVideo(cluster.getSpareNode(0), subject); !errors.Is(err, demotion.ErrReleaseIncomplete) {
			t.Errorf("err=%v, expected ErrReleaseIncomplete", err)
		}
		cluster.requireReplicaCount(subject, 2)
		cluster.crashNodes(primaries...)
		cluster.setInterceptor(nil)
		cluster.startNodes(primaries...)
		time.Sleep(3 * time.Minute)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
		cluster.requireReplicaCount(subject, 0)
	})
}

// The holders have saved the demotion's record, and crash before they release their replicas.
func TestHoldersThatCrashBeforeReleaseFinishAcknowledgedDemotion(t *testing.T) {
	for name, slots := range map[string][]int{"oneRegion": {0, 1}, "twoRegions": {1, 9}} {
		t.Run(name, func(t *testing.T) {
			simulateDefaultWidth(t, func(cluster *cluster) {
				cluster.waitUntilReady()
				subject, holders := cluster.createPromotedVideo(), cluster.getHolders(slots...)
				crashHolders := sync.OnceFunc(func() { go cluster.crashNodes(holders...) })
				cluster.setInterceptor(func(current step) error {
					if !isRequest(current, wire.Release, holders...) {
						return nil
					}
					crashHolders()
					return wire.ErrOverloaded
				})
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(2), subject))
				cluster.setInterceptor(nil)
				cluster.startNodes(holders...)
				time.Sleep(3 * time.Minute)
				for _, holder := range holders {
					if cluster.getRecords(holder, subject)&replicaRecord != 0 {
						t.Errorf("node=%s has a replica", holder.name)
					}
				}
			})
		})
	}
}
