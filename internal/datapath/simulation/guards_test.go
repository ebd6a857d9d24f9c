package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Each test builds the state in which one guard alone keeps a promise. Most assert nothing themselves,
// because the oracle checks every write. The mutate command shows that they fail without the guard.

func TestUploadOnFourReplicasIsRefused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		failing := cluster.getHolders(2, 5, 6, 7, 8)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.WriteReplica, failing...) })
		if _, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes); err == nil {
			cluster.fail(nil, "the upload was acknowledged")
		}
		cluster.finishScenario()
	})
}

func TestUploadOfDisconnectedClientIsKept(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		ctx, cancel := context.WithTimeout(cluster.ctx, crossRegionRoundTrip/4)
		defer cancel()
		gateway := cluster.getSpareNode(0)
		_, _ = cluster.getProcess(gateway).dataPath.Upload(ctx, bytes.NewReader(make([]byte, smallVideoBytes)), 0) // Nobody gets the response.
		cluster.finishScenario()
		if ids, err := cluster.listVideos(gateway, 10); len(ids) != 1 {
			cluster.fail(nil, "the list has videoCount=%d, expected 1: err=%v", len(ids), err)
		}
	})
}

func TestGatewayWithOldMapGetsNoAcknowledgement(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(2)
		cluster.failSteps(func(current step) bool { return current.method == methodFetchMap && current.process.node == gateway })
		cluster.drainNodes(cluster.getHolders(0, 3)...)
		time.Sleep(10 * time.Second)
		if slots := cluster.listMovingSlots(); len(slots) > 0 {
			cluster.t.Fatalf("slots=%v are still moving", slots)
		}
		_, _ = cluster.uploadVideo(gateway, 1, smallVideoBytes)
		cluster.finishScenario()
	})
}

func TestIncompleteStripeIsNotCommitted(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, failing := cluster.createHotVideo(), cluster.getHolders(2, 5)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PutFragments, failing...) })
		_ = cluster.demoteVideo(cluster.getSpareNode(0), subject)
		cluster.finishScenario()
	})
}

func TestReplicasStayUntilCommitMarkerIsDurable(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, failing := cluster.createHotVideo(), cluster.getHolders(0, 1, 2, 5, 8)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Commit, failing...) || isRequest(current, wire.ListRecords)
		})
		if cluster.demoteVideo(cluster.getSpareNode(0), subject) == nil {
			cluster.fail(subject, "the demotion succeeded")
		}
		cluster.requireRecords(cluster.getHolder(3), subject, replicaRecord|markerRecord|1<<3)
		cluster.finishScenario()
	})
}

func TestHolderThatLostItsCommitMarkerKeepsReplica(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, target := cluster.createPromotedVideo(), cluster.getHolder(0)
		running := cluster.getProcess(target)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ListRecords) })
		cluster.corruptRecords(target, subject, markerRecord)
		time.Sleep(2 * scrubInterval)
		current := cluster.getMap()
		running.dataPath.Local.ReleaseReplicas(running.dataPath.Local.IssueLease(), []wire.VerifiedFragments{{ID: subject.id, Slots: current.GetAllSlots(0)}}, current.Epoch)
		cluster.requireRecords(target, subject, replicaRecord|1<<0)
		cluster.finishScenario()
	})
}

func TestReplicasStayWhileStripeIsCorrupt(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		for _, target := range cluster.getHolders(2, 5) {
			cluster.corruptRecords(target, subject, fragmentRecords)
		}
		cluster.resetFaultBudget() // The replicas alone keep the whole promise.
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ListRecords) })
		_ = cluster.demoteVideo(cluster.getSpareNode(0), subject)
		cluster.finishScenario()
	})
}

func TestReleaseUnderExpiredLeaseDropsNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, coordinator := cluster.createPromotedVideo(), cluster.getSpareNode(0)
		cluster.delaySteps(20*time.Second, func(current step) bool { return isRequest(current, wire.Release) })
		go func() { _ = cluster.demoteVideo(coordinator, subject) }()
		time.Sleep(time.Second)
		cluster.crashNodes(coordinator)
		cluster.wipeNodes(cluster.getHolders(2, 5)...)
		time.Sleep(15 * time.Second)
		cluster.resetFaultBudget() // The replicas alone keep the whole promise.
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

func TestReleaseUnderOldSlotListDropsNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, coordinator := cluster.createPromotedVideo(), cluster.getSpareNode(0)
		cluster.delaySteps(5*time.Second, func(current step) bool { return isRequest(current, wire.Release) })
		go func() { _ = cluster.demoteVideo(coordinator, subject) }()
		time.Sleep(time.Second)
		cluster.crashNodes(coordinator)
		// The holders have the demotion's record, and would otherwise release under the new slot list themselves.
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Commit) {
				return errInjected
			}
			if isRequest(current, wire.Release) {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		cluster.drainNodes(cluster.getHolder(8))
		time.Sleep(10 * time.Second)
		cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
		cluster.finishScenario()
	})
}

// The same faults, while the holders may finish the demotion themselves under the new slot list.
func TestDemotionWhoseCoordinatorCrashesDuringADrainLosesNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, coordinator := cluster.createPromotedVideo(), cluster.getSpareNode(0)
		cluster.delaySteps(5*time.Second, func(current step) bool { return isRequest(current, wire.Release) })
		go func() { _ = cluster.demoteVideo(coordinator, subject) }()
		time.Sleep(time.Second)
		cluster.crashNodes(coordinator)
		cluster.drainNodes(cluster.getHolder(8))
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

func TestFragmentStaysUntilNewHolderAcknowledges(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PutFragments) })
		cluster.drainNodes(cluster.getHolder(2))
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

// Both nodes of a slot that moves back hold the fragment, and each has the other's acknowledgement.
func TestFragmentSurvivesSlotMovingBack(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		original := cluster.getHolder(2)
		cluster.delaySteps(7*time.Second, func(current step) bool { return isResponse(current, wire.PutFragments, original) })
		cluster.drainNodes(original)
		time.Sleep(4 * time.Second)
		cluster.moveSlotBack(2, original)
		time.Sleep(15 * time.Second)
		cluster.finishScenario()
	})
}

func TestThirdReplicasStayUntilPrimariesAreDurable(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		heal := cluster.isolateRegion(2)
		cluster.createHotVideo()
		cluster.failSteps(func(current step) bool {
			return current.process.region == 2 && (current.write != nil || isRequest(current, wire.WriteReplica))
		})
		heal()
		time.Sleep(30 * time.Second)
		cluster.finishScenario()
	})
}

func TestTombstoneStaysUntilCandidatesAreDurable(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		failing := cluster.getHolders(2, 7, 8)
		isFailingWrite := func(current step) bool { return current.write != nil && slices.Contains(failing, current.process.node) }
		cluster.failSteps(isFailingWrite)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(time.Second)
		cluster.failSteps(func(current step) bool { return isFailingWrite(current) || isRequest(current, wire.PutTombstones) })
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(5 * time.Second)
		cluster.wipeNodes(cluster.getHolder(6))
		cluster.resetFaultBudget() // With the previous holder's, the tombstones are 3+3.
		cluster.failSteps(isFailingWrite)
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

func TestDeleteInIsolatedRegionIsRefused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, heal := cluster.createHotVideo(), cluster.isolateRegion(0)
		if cluster.deleteVideo(cluster.getSpareNode(0), subject) == nil {
			cluster.fail(subject, "the delete was acknowledged")
		}
		heal()
		cluster.finishScenario()
	})
}

// deleteWhileFirstRegionIsStopped returns a deleted video of which that region has two replicas.
func deleteWhileFirstRegionIsStopped(cluster *cluster) *video {
	subject := cluster.createHotVideo()
	cluster.crashNodes(cluster.listRegionNodes(0)...)
	cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
	return subject
}

func expectNoBytes(cluster *cluster, gateway *node, subject *video) {
	if err := cluster.readVideo(gateway, subject); err == nil || errors.Is(err, errGatewayStopped) {
		cluster.fail(subject, "gateway=%s answered err=%v for a deleted video", gateway.name, err)
	}
}

func TestNodeRestartedInIsolatedRegionServesNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, heal := deleteWhileFirstRegionIsStopped(cluster), cluster.isolateRegion(0)
		cluster.startNodes(cluster.listRegionNodes(0)...)
		time.Sleep(10 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), subject)
		heal()
		cluster.finishScenario()
	})
}

func TestReplacedNodesDoNotCountTowardTombstoneQuorum(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := deleteWhileFirstRegionIsStopped(cluster)
		cluster.wipeNodes(cluster.listRegionNodes(1)...)
		heal := cluster.isolateRegion(2)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(10 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), subject)
		heal()
		cluster.finishScenario()
	})
}

// A third candidate that missed a demotion offers its replica to the primaries, which have released theirs.
func TestReleasedReplicaIsNotRestored(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		heal := cluster.isolateRegion(2)
		subject, absent := cluster.createHotVideo(), cluster.getHolder(2)
		cluster.crashNodes(absent)
		heal()
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ListRecords) })
		cluster.startNodes(absent)
		time.Sleep(10 * time.Second)
		cluster.requireRecords(cluster.getHolder(0), subject, markerRecord|1<<0)
		cluster.finishScenario()
	})
}
