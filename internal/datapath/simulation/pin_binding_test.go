package simulation

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// promoteInFirstRegion gives a cold video two replicas in region 0, by a pin or by views.
func (cluster *cluster) promoteInFirstRegion(subject *video, isPinned bool) {
	cluster.t.Helper()
	time.Sleep(time.Second)
	if isPinned {
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
	} else {
		cluster.recordViews(cluster.getHolder(2), subject, 1000)
	}
	time.Sleep(time.Minute)
	cluster.requireReplicaCount(subject, 2)
}

// The previous holder is no candidate, so it keeps its outdated pin or heat.
func TestSlotMoveDoesNotUndoDemotion(t *testing.T) {
	for _, isPinned := range []bool{true, false} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("isPinned=%t,isPaused=%t", isPinned, isPaused), func(t *testing.T) {
				simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
					subject := cluster.createColdVideo()
					cluster.promoteInFirstRegion(subject, isPinned)
					previous := cluster.getHolder(0)
					resume := cluster.pauseNode(previous)
					cluster.drainNodes(previous)
					time.Sleep(10 * time.Second)
					cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
					cluster.setDemotionPaused(isPaused)
					resume()
					time.Sleep(3 * time.Minute)
					cluster.requireReplicaCount(subject, 0)
					if cluster.getHeatTracker(0).IsInDemand(subject.id) {
						cluster.t.Error("the new primary has the heat from before the demotion")
					}
				})
			})
		}
	}
}

func TestPromotionByHeatDoesNotOutlastDemotion(t *testing.T) {
	delayedSteps := map[string]func(step) bool{
		"request": func(current step) bool { return isRequest(current, wire.Restore) },
		"fetch":   func(current step) bool { return isRequest(current, wire.ReadShards) },
		"write":   func(current step) bool { return isReplicaWrite(current) && !current.write.IsApplied },
	}
	for name, isDelayed := range delayedSteps {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
				subject, demoted := cluster.createColdVideo(), make(chan struct{})
				time.Sleep(time.Second)
				var isReached atomic.Bool
				cluster.setInterceptor(func(current step) error {
					if (current.write == nil || len(current.write.Keys) > 0) && isDelayed(current) {
						isReached.Store(true)
						<-demoted
					}
					return nil
				})
				cluster.recordViews(cluster.getHolder(2), subject, 1000)
				for !isReached.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				err := cluster.demoteVideo(cluster.getSpareNode(1), subject)
				time.Sleep(time.Millisecond)
				close(demoted)
				cluster.requireSuccess(err)
				time.Sleep(2 * time.Minute)
				cluster.requireReplicaCount(subject, 0)
				cluster.promoteInFirstRegion(subject, false)
			})
		})
	}
}

// The node starts with the demotion's record, and the volume with the replica joins later.
func TestReturnedVolumeKeepsNoDemotedReplica(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder := cluster.createColdVideo(), cluster.getHolder(0)
		time.Sleep(time.Second)
		cluster.crashNodes(holder)
		cluster.startNodes(holder)
		time.Sleep(10 * time.Second)
		record := blobstore.Record{Key: localstore.GetReplicaKey(subject.id), Payload: subject.content}
		cluster.requireSuccess(cluster.getDisk(holder).Put([]blobstore.Record{record})[0])
		cluster.getProcess(holder).dataPath.HandleVolumeChange()
		time.Sleep(2 * time.Minute)
		cluster.requireReplicaCount(subject, 0)
	})
}

// refuseReplicas fails every write of a replica on targets, until the next interceptor is set.
func (cluster *cluster) refuseReplicas(err error, targets ...*node) {
	cluster.setInterceptor(func(current step) error {
		if isWrite(current, targets...) && len(current.write.Keys) > 0 && isReplicaWrite(current) {
			return err
		}
		return nil
	})
}

func TestPinnedReplicaOutlastsFailedHandoff(t *testing.T) {
	for name, testCase := range map[string]struct {
		fullSlots    []int
		expectedMove bool
	}{
		"new holder":                     {[]int{0}, false},
		"new holder and third candidate": {[]int{0, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
				subject := cluster.createColdVideo()
				cluster.promoteInFirstRegion(subject, true)
				previous := cluster.getHolder(0)
				cluster.refuseReplicas(blobstore.ErrFull, cluster.listNodes()...)
				cluster.drainNodes(previous)
				cluster.refuseReplicas(blobstore.ErrFull, cluster.getHolders(testCase.fullSlots...)...)
				time.Sleep(3 * time.Minute)
				cluster.requireReplicaCount(subject, 2)
				if isMoving := len(cluster.listMovingSlots()) > 0; isMoving != testCase.expectedMove {
					cluster.t.Errorf("isMoving=%t, expected %t", isMoving, testCase.expectedMove)
				}
				cluster.setInterceptor(nil)
				time.Sleep(2 * time.Minute)
				cluster.requireReplicaCount(subject, 2)
				cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
			})
		})
	}
}

func TestPinReplacesPrimaryWithFaultyDisk(t *testing.T) {
	for _, fault := range []error{blobstore.ErrFull, blobstore.ErrStalled, blobstore.ErrUnavailable} {
		t.Run(fault.Error(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createColdVideo()
				cluster.refuseReplicas(fault, cluster.getHolder(0))
				cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
				time.Sleep(3 * time.Minute)
				cluster.requireReplicaCount(subject, 2)
				cluster.setInterceptor(nil)
				time.Sleep(2 * time.Minute)
				cluster.requireReplicaCount(subject, 2)
				cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
			})
		})
	}
}

func TestPinFollowsSlotMove(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createColdVideo(), cluster.getSpareNode(1)
		var isMoved atomic.Bool
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Pin) {
				if !isMoved.Swap(true) {
					cluster.drainNodes(cluster.getHolder(0))
				}
				time.Sleep(3 * controllerInterval)
			}
			return nil
		})
		cluster.requireSuccess(cluster.pinVideo(gateway, subject, time.Hour, 0))
		for _, primary := range cluster.getHolders(0, 1) {
			if cluster.getRecords(primary, subject)&replicaRecord == 0 {
				cluster.fail(subject, "primary=%s has no replica", primary.name)
			}
		}
	})
}

// A primary has missed the demotion, and cannot pull its record.
func TestReleaseIgnoresEndedPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, outdated, gateway := cluster.createPromotedVideo(), cluster.getHolder(0), cluster.getSpareNode(1)
		release := func() error { return cluster.getProcess(gateway).dataPath.Demoter.Release(cluster.ctx, subject.id) }
		if err := release(); !errors.Is(err, demotion.ErrPinned) {
			cluster.t.Errorf("err=%v, expected ErrPinned before the demotion", err)
		}
		cluster.crashNodes(outdated)
		cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullPins) })
		cluster.startNodes(outdated)
		time.Sleep(5 * time.Second)
		if !cluster.getPinStore(0).IsPinned(subject.id) {
			cluster.t.Fatal("the restarted primary has learned of the demotion")
		}
		cluster.requireSuccess(release())
		cluster.requireReplicaCount(subject, 0)
	})
}
