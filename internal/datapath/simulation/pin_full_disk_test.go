package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) setValueRefusal(refusesValues bool) {
	for _, member := range cluster.listNodes() {
		member.refusesValues.Store(refusesValues)
	}
}

// A primary has space for the demotion's record only once it has released its replica, and a third candidate never.
func TestDemotionFreesSpaceForItsRecord(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, primaries := cluster.createPromotedVideo(), cluster.getHolders(0, 1, 3, 4, 6, 7)
		cluster.setValueRefusal(true)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Release, primaries...) {
				current.process.refusesValues.Store(false)
			}
			return nil
		})
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.crashNodes(cluster.listNodes()...)
		cluster.setValueRefusal(false)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
		cluster.requireReplicaCount(subject, 0)
	})
}

func TestDemotionIsNotAcknowledgedWhileDisksStayFull(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		cluster.setValueRefusal(true)
		defer cluster.setValueRefusal(false)
		err := cluster.demoteVideo(cluster.getSpareNode(0), subject)
		if !errors.Is(err, pinstore.ErrNotDurable) || !errors.Is(err, demotion.ErrReleaseIncomplete) {
			cluster.fail(subject, "err=%v, expected ErrNotDurable and ErrReleaseIncomplete", err)
		}
	})
}
