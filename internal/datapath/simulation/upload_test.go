package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const streamedVideoBytes = 4*videoid.ChunkBytes + 1

// delayedReader returns no bytes, and ends after its delay.
type delayedReader time.Duration

func (delay delayedReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(delay))
	return 0, io.EOF
}

// uploadChunksThen uploads two chunks, and then whatever tail returns.
func (cluster *cluster) uploadChunksThen(gateway *node, tail ...io.Reader) error {
	running := cluster.getProcess(gateway)
	body := io.MultiReader(bytes.NewReader(make([]byte, 2*videoid.ChunkBytes)), io.MultiReader(tail...))
	_, err := running.dataPath.Upload(running.ctx, body, 0)
	return err
}

func (cluster *cluster) requireStagedCount(expectedCount int) {
	cluster.t.Helper()
	stagedCount := 0
	for _, member := range cluster.listNodes() {
		if running := cluster.getProcess(member); running != nil {
			stagedCount += running.dataPath.Local.CountUploads()
		}
	}
	if stagedCount != expectedCount {
		cluster.t.Errorf("stagedCount=%d, expectedCount=%d", stagedCount, expectedCount)
	}
}

// stallDisks blocks every write of targets until the returned function is called. They still answer pings.
func (cluster *cluster) stallDisks(targets ...*node) (resume func()) {
	resumed := make(chan struct{})
	cluster.setInterceptor(func(current step) error {
		if current.write != nil && slices.Contains(targets, current.process.node) {
			select {
			case <-resumed:
			case <-cluster.ctx.Done():
			}
		}
		return nil
	})
	return func() { close(resumed) }
}

func (cluster *cluster) requireSuccessWithin(maxDuration time.Duration, operation func() error) {
	cluster.t.Helper()
	startedAt := time.Now()
	cluster.requireSuccess(operation())
	if duration := time.Since(startedAt); duration > maxDuration {
		cluster.t.Errorf("duration=%v, maxDuration=%v", duration, maxDuration)
	}
}

func (cluster *cluster) requireUploadWithin(maxDuration time.Duration, sizeBytes int) {
	cluster.t.Helper()
	cluster.requireSuccessWithin(maxDuration, func() error {
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
		return err
	})
}

// The limit follows from a control upload without the stall.
func TestUploadDoesNotWaitForStalledDisk(t *testing.T) {
	const margin = crossRegionRoundTrip * 3 / 4
	const forwardingTime = 25 * time.Millisecond // A write in the forwarder's region, and the forwarder's grace period.
	// Slot 0 is in the gateway's region, slot 3 forwards the first chunk, and slot 4 receives it.
	for _, slot := range []int{0, 3, 4} {
		for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
			t.Run(fmt.Sprintf("slot=%d/sizeBytes=%d", slot, sizeBytes), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					cluster.waitUntilReady()
					startedAt := time.Now()
					cluster.requireUploadWithin(2*crossRegionRoundTrip+margin, sizeBytes)
					roundTripCount := time.Since(startedAt).Milliseconds() / crossRegionRoundTrip.Milliseconds()
					time.Sleep(peer.LagTimeout) // The control's sixth write ends before the stall.
					resume := cluster.stallDisks(cluster.getHolder(slot))
					for range 3 {
						cluster.requireUploadWithin(time.Duration(roundTripCount)*maxCrossRegionRoundTrip+forwardingTime, sizeBytes)
						time.Sleep(peer.LagTimeout)
					}
					resume()
					cluster.finishScenario()
				})
			})
		}
	}
}

func TestUploadReplacesTwoStalledDisks(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				resume := cluster.stallDisks(cluster.getHolders(3, 7)...)
				cluster.requireUploadWithin(2*peer.LagTimeout, sizeBytes)
				time.Sleep(2 * peer.LagTimeout)
				// By now the gateway avoids both.
				cluster.requireUploadWithin(3*crossRegionRoundTrip, sizeBytes)
				resume()
				cluster.finishScenario()
			})
		})
	}
}

func TestUploadBypassesForwarderThatRunsNoHandler(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.waitUntilReady()
				forwarder := cluster.getHolder(3)
				cluster.delaySteps(time.Minute, func(current step) bool { return current.process.node == forwarder })
				cluster.requireUploadWithin(3*peer.LagTimeout, sizeBytes)
				time.Sleep(3 * peer.LagTimeout)
				cluster.requireUploadWithin(3*crossRegionRoundTrip, sizeBytes)
			})
		})
	}
}

func TestTargetThatLagsInAppendsIsDroppedAndFreed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		lagging := cluster.getHolder(0)
		// The cancel overtakes the delayed appends, which must not stage the upload again.
		var requestCount atomic.Int32
		cluster.delaySteps(3*peer.LagTimeout, func(current step) bool {
			return isRequest(current, wire.WriteReplica, lagging) && requestCount.Add(1) <= 5
		})
		cluster.requireUploadWithin(3*crossRegionRoundTrip, streamedVideoBytes)
		time.Sleep(4 * peer.LagTimeout)
		cluster.requireStagedCount(0)
		cluster.finishScenario()
	})
}

// A peer whose pings are late is still working. Dropping it would leave its chunks, and cost a second copy.
func TestUploadKeepsTargetsThatAreBrieflyUnresponsive(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		time.AfterFunc(2*time.Second, cluster.isolateRegion(1))
		time.AfterFunc(2*time.Second, cluster.isolateRegion(2))
		uploaded, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, streamedVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(crossRegionRoundTrip)
		for _, holder := range cluster.getHolders(0, 1, 3, 4, 6, 7) {
			cluster.requireRecords(holder, uploaded, replicaRecord)
		}
		cluster.requireStagedCount(0)
		cluster.finishScenario()
	})
}

func TestSlowClientKeepsItsUpload(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.requireSuccess(cluster.uploadChunksThen(cluster.getSpareNode(0), delayedReader(190*time.Second), strings.NewReader("end")))
	})
}

func TestFailedBodyFreesItsChunks(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		if err := cluster.uploadChunksThen(cluster.getSpareNode(0), iotest.ErrReader(errInjected)); !errors.Is(err, errInjected) {
			cluster.t.Errorf("err=%v, expected the error of the body", err)
		}
		time.Sleep(2 * crossRegionRoundTrip)
		cluster.requireStagedCount(0)
	})
}

func TestChunksOfDeadGatewayEndWithTheirLease(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		go func() { _ = cluster.uploadChunksThen(gateway, delayedReader(time.Minute)) }()
		time.Sleep(time.Second)
		cluster.requireStagedCount(6)
		cluster.powerOffNodes(gateway)
		time.Sleep(localstore.UploadLeaseDuration + time.Second)
		cluster.requireStagedCount(0)
	})
}

func TestRefusalNamesNodesAndCause(t *testing.T) {
	upload := func(sizeBytes int) func(*cluster, *video) error {
		return func(cluster *cluster, _ *video) error {
			_, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, sizeBytes)
			return err
		}
	}
	operations := map[string]func(*cluster, *video) error{
		"whole upload":    upload(smallVideoBytes),
		"streamed upload": upload(streamedVideoBytes),
		"delete": func(cluster *cluster, subject *video) error {
			return cluster.deleteVideo(cluster.getSpareNode(0), subject)
		},
		"demotion": func(cluster *cluster, subject *video) error {
			return cluster.demoteVideo(cluster.getSpareNode(0), subject)
		},
	}
	// A nil error of the store stands for a cut.
	causes := map[wire.Status]error{wire.StatusDiskFull: blobstore.ErrFull, wire.StatusDiskFailed: blobstore.ErrUnavailable, wire.StatusUnreachable: nil}
	for name, operation := range operations {
		for expectedStatus, storeErr := range causes {
			t.Run(fmt.Sprintf("%s/%s", name, expectedStatus), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					subject := cluster.createHotVideo()
					time.Sleep(time.Second)
					if storeErr == nil {
						defer cluster.isolateRegion(0)()
					}
					cluster.setInterceptor(func(current step) error {
						if current.write != nil && current.process.region != 0 {
							return storeErr
						}
						return nil
					})
					startedAt := time.Now()
					err := operation(cluster, subject)
					if wire.GetStatus(err) != expectedStatus || time.Since(startedAt) > 5*time.Second {
						cluster.t.Fatalf("err=%v duration=%v, expectedStatus=%s", err, time.Since(startedAt), expectedStatus)
					}
					for _, expectedText := range []string{"region=central", "region=west", cluster.getHolder(3).name} {
						if !strings.Contains(err.Error(), expectedText) {
							cluster.t.Errorf("err=%v lacks expectedText=%q", err, expectedText)
						}
					}
				})
			})
		}
	}
}

func TestShortUploadIsRefusedPromptlyWhenTwoRegionsStall(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.delaySteps(time.Minute, func(current step) bool { return current.write != nil && current.process.region != 0 })
		startedAt := time.Now()
		if _, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, 1000); err == nil || time.Since(startedAt) > 5*time.Second {
			cluster.t.Errorf("err=%v duration=%v, expected a refusal within 5 s", err, time.Since(startedAt))
		}
	})
}
