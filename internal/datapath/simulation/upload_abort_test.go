package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/iotest"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// refuseUpload leaves four replicas of a refused upload, two of them in region 1. No tombstone arrives until the next
// interceptor is set.
func (cluster *cluster) refuseUpload(gateway *node) (isOutcomeKnown bool) {
	cluster.t.Helper()
	failing := cluster.getHolders(2, 5, 6, 7, 8)
	cluster.failSteps(func(current step) bool {
		return isRequest(current, wire.WriteReplica, failing...) || isRequest(current, wire.PutTombstones)
	})
	_, err := cluster.uploadVideo(gateway, 1, smallVideoBytes)
	if !errors.Is(err, upload.ErrNotDurable) {
		cluster.t.Fatalf("err=%v, expected a refusal", err)
	}
	return !errors.Is(err, upload.ErrOutcomeUnknown)
}

func (cluster *cluster) checkNoVideoIsListed() error {
	cluster.t.Helper()
	time.Sleep(crossRegionRoundTrip) // The tombstones that a stopped gateway has in flight must still meet the interceptor.
	cluster.setInterceptor(nil)
	cluster.restoreNodes()
	time.Sleep(deletionDelay)
	cluster.finishScenario()
	ids, err := cluster.listVideos(cluster.getSpareNode(1), 10)
	if cluster.requireSuccess(err); len(ids) > 0 {
		return fmt.Errorf("videoCount=%d are listed, although no upload was acknowledged", len(ids))
	}
	return nil
}

func TestRefusedUploadIsDeletedOnceHoldersAnswer(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsGateway=%t", restartsGateway), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				gateway := cluster.getSpareNode(0)
				cluster.refuseUpload(gateway)
				if time.Sleep(10 * time.Second); restartsGateway {
					cluster.powerOffNodes(gateway)
				}
				cluster.requireSuccess(cluster.checkNoVideoIsListed())
			})
		})
	}
}

// Nothing would delete this video after the loss of its gateway.
func TestUploadWithoutTombstonesHasUnknownOutcome(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		if cluster.refuseUpload(cluster.getSpareNode(0)) {
			t.Error("the upload was refused without a tombstone, expected ErrOutcomeUnknown")
		}
	})
}

// failUploadAndWipeNodes fails an upload while the disks of stalledNodes stall, and then wipes the gateway and lostNodes.
// The other candidates store only the tombstone. The blocked replica writes complete afterwards, and a crash of every
// node discards the deletion logs.
func (cluster *cluster) failUploadAndWipeNodes(stalledNodes, lostNodes []*node) (isRefused bool) {
	cluster.t.Helper()
	cluster.waitUntilReady()
	gateway, resumeAt := cluster.getSpareNode(0), time.Now().Add(10*time.Second)
	cluster.setInterceptor(func(current step) error {
		if isWrite(current, stalledNodes...) {
			time.Sleep(time.Until(resumeAt))
		}
		if isWrite(current, stalledNodes...) != isReplicaWrite(current) {
			return errInjected
		}
		return nil
	})
	_, err := cluster.uploadVideo(gateway, 1, smallVideoBytes)
	if !errors.Is(err, upload.ErrNotDurable) {
		cluster.t.Fatalf("err=%v, expected ErrNotDurable", err)
	}
	cluster.wipeNodes(append(lostNodes, gateway)...)
	time.Sleep(time.Until(resumeAt) + time.Second)
	cluster.crashNodes(cluster.listNodes()...)
	return !errors.Is(err, upload.ErrOutcomeUnknown)
}

func TestRefusedUploadIsDeletedAfterLossOfGateway(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		if !cluster.failUploadAndWipeNodes(cluster.getHolders(0, 1, 2), cluster.getHolders(4, 5, 6, 7, 8)) {
			cluster.t.Error("the upload has an unknown outcome, although two regions stored its tombstone")
		}
		cluster.requireSuccess(cluster.checkNoVideoIsListed())
	})
}

func TestFailedUploadIsDeletedFromOneRegionsTombstones(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.failUploadAndWipeNodes(cluster.getHolders(0, 1, 2, 3, 4, 5), nil)
		cluster.requireSuccess(cluster.checkNoVideoIsListed())
	})
}

// The fault budget covers the nodes with the tombstone, so a video that stays must not have been refused.
func TestRefusedUploadIsDeletedAfterLossOfEveryTombstone(t *testing.T) {
	for _, stalledCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprintf("stalledCount=%d", stalledCount), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				candidates := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
				isRefused := cluster.failUploadAndWipeNodes(candidates[:stalledCount], candidates[stalledCount:])
				if err := cluster.checkNoVideoIsListed(); isRefused {
					cluster.requireSuccess(err)
				}
			})
		})
	}
}

func TestRefusedUploadIsNoDeletedVideo(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.refuseUpload(cluster.getSpareNode(0))
		cluster.requireSuccess(cluster.checkNoVideoIsListed())
		gateway := cluster.getSpareNode(0)
		if deletedCount := cluster.collectStatus(gateway).DeletedVideos; deletedCount != 0 {
			t.Errorf("deletedCount=%d, although no client has deleted a video", deletedCount)
		}
		cluster.requireSuccess(cluster.deleteVideo(gateway, cluster.storeNewVideo(gateway, smallVideoBytes, false)))
		if deletedCount := cluster.collectStatus(gateway).DeletedVideos; deletedCount != 1 {
			t.Errorf("deletedCount=%d after one delete", deletedCount)
		}
	})
}

func TestAbandonedUploadOnFullLinkIsNotPublished(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.limitLinks(20 << 10)
		ctx, cancel := context.WithTimeout(cluster.ctx, 2*time.Second)
		defer cancel()
		_, err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Upload(ctx, bytes.NewReader(make([]byte, 200_000)), 0)
		if !errors.Is(err, context.DeadlineExceeded) {
			cluster.t.Fatalf("err=%v, expected the error of the context", err)
		}
		cluster.limitLinks(0)
		time.Sleep(deletionDelay)
		cluster.requireSuccess(cluster.checkNoVideoIsListed())
	})
}

func TestCanceledUploadsLeaveSendQueues(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const uploadCount = 20
		cluster.limitLinks(1 << 20)
		for range uploadCount {
			if err := cluster.uploadChunksThen(cluster.getSpareNode(0), iotest.ErrReader(errInjected)); !errors.Is(err, errInjected) {
				cluster.t.Fatalf("err=%v, expected the error of the body", err)
			}
		}
		time.Sleep(30 * time.Second)
		// Each upload has four calls between regions, and each of those may have started one of its five frames.
		if actualBytes, maxBytes := cluster.getCrossRegionBytes(), int64(uploadCount*4*2*frameBytes); actualBytes > maxBytes {
			cluster.t.Errorf("crossRegionBytes=%d, maxBytes=%d", actualBytes, maxBytes)
		}
		cluster.requireStagedCount(0)
	})
}
