package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// stallVolumes is stallDisks, except that a store reports its stall once its first write has been blocked for the timeout.
func (cluster *cluster) stallVolumes(targets ...*node) {
	cluster.setInterceptor(func(current step) error {
		if isWrite(current, targets...) {
			time.Sleep(diskmonitor.StallTimeout)
			cluster.getDisk(current.process.node).StallVolume(0)
			<-cluster.ctx.Done()
		}
		return nil
	})
}

func TestUploadThatNeedsStalledDiskIsRefusedInTime(t *testing.T) {
	testCases := map[string]struct{ crashedSlots, stalledSlots []int }{
		"dead region and stalled disk":         {[]int{6, 7, 8}, []int{4}},
		"two dead machines and stalled region": {[]int{1, 3}, []int{6, 7, 8}},
	}
	for name, testCase := range testCases {
		for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
			t.Run(fmt.Sprintf("%s/sizeBytes=%d", name, sizeBytes), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					cluster.crashNodes(cluster.getHolders(testCase.crashedSlots...)...)
					time.Sleep(10 * time.Second)
					cluster.stallVolumes(cluster.getHolders(testCase.stalledSlots...)...)
					startedAt := time.Now()
					_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
					if !errors.Is(err, upload.ErrNotDurable) || time.Since(startedAt) > 5*time.Second {
						cluster.t.Errorf("err=%v duration=%v, expected a refusal within 5 s", err, time.Since(startedAt))
					}
				})
			})
		}
	}
}

// delayAppends holds the upload steps that reach slots until delay has passed.
func (cluster *cluster) delayAppends(delay time.Duration, slots ...int) {
	targets, resumesAt := cluster.getHolders(slots...), time.Now().Add(delay)
	cluster.setInterceptor(func(current step) error {
		if isRequest(current, wire.WriteReplica, targets...) {
			time.Sleep(time.Until(resumesAt))
		}
		return nil
	})
}

func TestUploadCrossesRegionsTwiceDespiteLateRegion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const sizeBytes = 16 * videoid.ChunkBytes
		cluster.limitLinks(1 << 30)
		cluster.delayAppends(2*peer.LagTimeout, 6, 7)
		cluster.requireUploadWithin(2*peer.LagTimeout, sizeBytes)
		cluster.waitForConvergence(0)
		if ratio := float64(cluster.getCrossRegionBytes()) / sizeBytes; ratio > 2.1 {
			cluster.t.Errorf("ratio=%.2f of cross-region bytes to uploaded bytes, expected 2", ratio)
		}
	})
}

func TestNoReplicaArrivesAfterForcedDemotion(t *testing.T) {
	for name, delayReplica := range map[string]func(*cluster){
		"late target": func(cluster *cluster) {
			var requestCount atomic.Int32
			target := cluster.getHolder(1)
			cluster.delaySteps(900*time.Millisecond, func(current step) bool {
				return isRequest(current, wire.WriteReplica, target) && requestCount.Add(1) > 1
			})
		},
		"late replacement": func(cluster *cluster) {
			targets, replacements := cluster.getHolders(6, 7), cluster.getHolders(2, 5)
			isReplica := func(key blobstore.Key) bool { return key.Kind == blobstore.KindReplica }
			cluster.delaySteps(1500*time.Millisecond, func(current step) bool {
				isCopy := func(holder *node) bool { return isResponse(current, wire.ReadChunks, holder) }
				return isWrite(current, targets...) && slices.ContainsFunc(current.write.Keys, isReplica) || slices.ContainsFunc(replacements, isCopy)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				delayReplica(cluster)
				subject, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, streamedVideoBytes)
				cluster.requireSuccess(err)
				cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
				for range 50 {
					for _, holder := range cluster.listNodes() {
						if cluster.getRecords(holder, subject)&replicaRecord != 0 {
							cluster.t.Fatalf("node=%s has a replica of a cold video", holder.name)
						}
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

// Other requests fill the link from region 0 to region 1 only.
func TestTimeOnLinkMakesNoRegionLate(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.limitLinks(2 << 20)
		sender, receiver := cluster.getProcess(cluster.getHolder(2)), cluster.getSpareNode(1)
		var transfers sync.WaitGroup
		for range 16 {
			request := &wire.WriteReplicaRequest{Step: wire.WriteStepCancel, Data: make([]byte, 2<<20)}
			transfers.Go(func() {
				_, _ = peer.Call(sender.ctx, sender.dataPath.Network.GetView(), receiver.index, wire.WriteReplica, request, peer.Options{Timeout: time.Minute})
			})
		}
		uploaded, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, streamedVideoBytes)
		cluster.requireSuccess(err)
		for _, replacement := range cluster.getHolders(2, 5, 8) {
			cluster.requireRecords(replacement, uploaded, 0)
		}
		transfers.Wait()
	})
}
