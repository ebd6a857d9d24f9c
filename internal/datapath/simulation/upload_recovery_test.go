package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func isReplicaCommit(current step) bool {
	return isWrite(current, current.process.node) && current.write.Operation != memorystore.OperationDrop &&
		len(current.write.Keys) == 1 && current.write.Keys[0].Kind == blobstore.KindReplica
}

// The gateway's region stores the video, and the demotion ends before the other regions receive it.
func TestUploadSucceedsIfDemotionOvertakesIt(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.waitUntilReady()
				first, lateHolders := cluster.getHolder(0), cluster.getHolders(2, 3, 4, 5, 6, 7, 8)
				demoted, appendCount := make(chan struct{}), 0
				if sizeBytes == streamedVideoBytes {
					appendCount = 4 * (sizeBytes/videoid.ChunkBytes + 1)
				}
				cluster.setInterceptor(func(current step) error {
					switch {
					case isReplicaCommit(current) && current.process.node == first:
						time.AfterFunc(crossRegionRoundTrip, func() {
							defer close(demoted)
							if err := current.process.dataPath.Demoter.Release(cluster.ctx, current.write.Keys[0].ID); err != nil {
								t.Error(err)
							}
						})
					case isRequest(current, wire.WriteReplica, lateHolders...):
						isAppend := false
						cluster.withLock(func() {
							isAppend = appendCount > 0
							appendCount--
						})
						if !isAppend {
							<-demoted
						}
					}
					return nil
				})
				subject, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
				cluster.requireSuccess(err)
				cluster.requireReplicaCount(subject, 0)
				cluster.finishScenario()
			})
		})
	}
}

func TestDrainDuringSlowSealRepeatsNoWrite(t *testing.T) {
	const writeDuration = 2 * time.Second
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		gateway, drained := cluster.getSpareNode(0), cluster.getHolder(5)
		cluster.delaySteps(writeDuration, isReplicaCommit)
		time.AfterFunc(writeDuration*3/4, func() { cluster.drainNodes(drained) })
		cluster.requireSuccessWithin(writeDuration+6*crossRegionRoundTrip, func() error {
			_, err := cluster.uploadVideo(gateway, 1, streamedVideoBytes)
			return err
		})
		cluster.finishScenario()
	})
}

// The tombstones are lost, so only the cancellation can stop the copies.
func TestAbandonedUploadCancelsItsReplacements(t *testing.T) {
	const rangeCount, rangeDuration = 8, 250 * time.Millisecond
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		failed := cluster.getHolders(6, 7, 8)
		var fetchedAt time.Time
		cluster.setInterceptor(func(current step) error {
			switch {
			case isRequest(current, wire.PutTombstones):
				return errInjected
			case isReplicaCommit(current) && slices.Contains(failed, current.process.node):
				return blobstore.ErrUnavailable
			case isRequest(current, wire.ReadChunks):
				cluster.withLock(func() { fetchedAt = time.Now() })
				time.Sleep(rangeDuration)
			}
			return nil
		})
		gateway := cluster.getProcess(cluster.getSpareNode(0))
		ctx, cancel := context.WithTimeout(gateway.ctx, time.Second)
		defer cancel()
		_, err := gateway.dataPath.Upload(ctx, bytes.NewReader(make([]byte, rangeCount*wire.MaxRangeChunks*videoid.ChunkBytes)), 0)
		abandonedAt := time.Now()
		time.Sleep(rangeCount * rangeDuration)
		cluster.withLock(func() {
			if !errors.Is(err, context.DeadlineExceeded) || fetchedAt.IsZero() || fetchedAt.Sub(abandonedAt) > rangeDuration {
				t.Errorf("err=%v: a replacement fetched for duration=%v more, expected at most one range", err, fetchedAt.Sub(abandonedAt))
			}
		})
	})
}
