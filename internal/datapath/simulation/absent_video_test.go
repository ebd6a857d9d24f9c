package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestAbsentVideoFailsQuicklyAsMissing(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		expectMissing := func(read func() error) {
			startedAt := time.Now()
			err := read()
			if latency := time.Since(startedAt); wire.GetStatus(err) != wire.StatusMissing || latency > time.Second/2 {
				t.Errorf("latency=%v err=%v", latency, err)
			}
		}
		gateways := []*node{cluster.getSpareNode(0), cluster.getHolder(0)}
		for _, crashedNodes := range [][]*node{nil, append(cluster.listRegionNodes(2), cluster.getHolders(2, 3)...)} {
			cluster.crashNodes(crashedNodes...)
			time.Sleep(5 * time.Second)
			for _, sizeBytes := range []int{smallVideoBytes, startShardVideoBytes} {
				id, content := videotest.GenerateVideo(1, 0, sizeBytes)
				for _, gateway := range gateways {
					expectMissing(func() error { return cluster.getProcess(gateway).dataPath.CheckVideo(cluster.ctx, id) })
					expectMissing(func() error {
						_, err := cluster.readSlice(gateway, &video{id: id, content: content}, 0, 1)
						return err
					})
				}
			}
		}
	})
}

// Region 0 has no replica, and the holders that have one answer long after all other candidates.
func TestVideoOnSlowHoldersIsNotAbsent(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		localHolders, remoteHolders := cluster.getHolders(0, 1, 2), cluster.getHolders(3, 4, 5, 6, 7, 8)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.WriteReplica, localHolders...) || isRequest(current, wire.Restore, localHolders...) {
				return errors.New("injected write failure")
			}
			return nil
		})
		subject, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, smallVideoBytes)
		cluster.requireSuccess(err)
		cluster.delaySteps(time.Second, func(current step) bool {
			return isRequest(current, wire.ReadChunks, remoteHolders...) || isRequest(current, wire.Inspect, remoteHolders...)
		})
		startedAt := time.Now()
		cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), subject))
		if latency := time.Since(startedAt); latency < time.Second {
			t.Errorf("latency=%v, so the read did not wait for a slow holder", latency)
		}
	})
}
