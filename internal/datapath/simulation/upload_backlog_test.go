package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// fillAbortQueue restarts gateway with a full queue of aborts in group 0, whose tombstones all fail.
func (cluster *cluster) fillAbortQueue(gateway *node) {
	const maxPendingAborts = 2048
	var value []byte
	for seed := range uint64(maxPendingAborts) {
		id, _ := videotest.GenerateVideo(seed, 0, 1)
		value = append(value, id[:]...)
	}
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.PutTombstones) })
	cluster.requireSuccess(cluster.getDisk(gateway).SetValue("pending-aborts-v1", value))
	cluster.crashNodes(gateway)
	cluster.startNodes(gateway)
	time.Sleep(5 * time.Second)
}

func TestFullAbortQueueAdmitsUploadsToOtherGroups(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.groupCount = 2
	runSimulation(t, settings, func(cluster *cluster) {
		gateway := cluster.getHolder(0)
		cluster.fillAbortQueue(gateway)
		for seed := range uint64(20) {
			uploaded, err := cluster.uploadVideo(gateway, seed, smallVideoBytes)
			if cluster.requireSuccess(err); uploaded.id.GetGroup() != 1 {
				cluster.t.Fatalf("group=%d, expected group=1, which has no pending abort", uploaded.id.GetGroup())
			}
		}
	})
}

func TestFullAbortQueueRefusesUploadsToItsGroups(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		cluster.fillAbortQueue(gateway)
		if _, err := cluster.uploadVideo(gateway, 1, smallVideoBytes); !errors.Is(err, wire.ErrOverloaded) {
			cluster.t.Fatalf("err=%v, expected ErrOverloaded", err)
		}
		cluster.setInterceptor(nil)
		time.Sleep(time.Minute)
		_, err := cluster.uploadVideo(gateway, 1, smallVideoBytes)
		cluster.requireSuccess(err)
	})
}
