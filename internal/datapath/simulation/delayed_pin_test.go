package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) checkNotPinned(subject *video) error {
	for _, member := range cluster.listNodes() {
		if cluster.getProcess(member).dataPath.Pins.IsPinned(subject.id) {
			return fmt.Errorf("node=%s has a pin", member.name)
		}
	}
	return nil
}

// See journal/bugs/tiering/delayed-pin-outlives-demotion.md.
func TestDemotionEndsEarlierPinThatArrivesLater(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, delayed := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		cluster.delaySteps(8*time.Second, func(current step) bool { return isRequest(current, wire.Pin, delayed) })
		ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
		defer cancel()
		if cluster.getProcess(cluster.getSpareNode(1)).dataPath.Promoter.Pin(ctx, []videoid.ID{subject.id}, []int{0}, time.Hour)[0] == nil {
			t.Error("the delayed pin succeeded, expected a timeout")
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.requireSuccess(cluster.checkNotPinned(subject))
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}
