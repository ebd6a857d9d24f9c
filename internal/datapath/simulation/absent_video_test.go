package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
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
			for _, sizeBytes := range []int{smallVideoBytes, headVideoBytes} {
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

// Of the running nodes, only two previous holders in other regions have a replica. They answer long after the others.
func TestVideoOnPreviousHoldersIsNotAbsent(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getHolder(2)
		time.Sleep(5 * time.Second)
		localHolders, previousHolders := cluster.getHolders(0, 1), cluster.getHolders(3, 6)
		members := cluster.listNodes()
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.ReadChunks, previousHolders...) {
				time.Sleep(time.Second)
			}
			return isRecordWrite(current, members)
		})
		cluster.wipeNodes(localHolders...)
		cluster.startNodes(localHolders...)
		time.Sleep(5 * time.Second)
		cluster.drainNodes(previousHolders...)
		cluster.crashNodes(cluster.getHolders(4, 7)...)
		time.Sleep(2 * time.Second)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
	})
}

// The other holders have 18 fragments, of which a rebuild needs 15.
func TestVideoWithoutCandidateRecordsIsNotAbsent(t *testing.T) {
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 10
	runSimulation(t, settings, func(cluster *cluster) {
		cold, candidates := cluster.createColdVideo(), cluster.getHolders(0, 1, 2, 9, 10, 11, 18, 19, 20)
		cluster.failSteps(func(current step) bool { return isRecordWrite(current, candidates) })
		cluster.wipeNodes(candidates...)
		cluster.startNodes(candidates...)
		time.Sleep(3 * time.Second)
		cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), cold))
	})
}

// isRecordWrite reports whether a step stores a record on one of members.
func isRecordWrite(current step, members []*node) bool {
	return slices.ContainsFunc(members, func(member *node) bool {
		return isWrite(current, member) && current.write.Operation == memorystore.OperationPut
	})
}
