package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// twoRangeVideoBytes is the size of a video that wire.SplitVideo splits in two.
const twoRangeVideoBytes = 17 * videoid.ChunkBytes

// simulateWithEachRelease runs scenario with holders of this release, and with holders that lack wire.VerifyReplicas.
func simulateWithEachRelease(t *testing.T, scenario func(cluster *cluster)) {
	for _, isUpgraded := range []bool{true, false} {
		t.Run(fmt.Sprint("isUpgraded=", isUpgraded), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.setInterceptor(func(current step) error {
					if !isUpgraded && isRequest(current, wire.VerifyReplicas) {
						return &rpc.RemoteError{Message: "unknown method"}
					}
					return nil
				})
				scenario(cluster)
			})
		})
	}
}

// uploadWithoutIntactReplica damages the last range of the replica in slot 0, and the first range of all others.
func (cluster *cluster) uploadWithoutIntactReplica() *video {
	subject, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, twoRangeVideoBytes)
	cluster.requireSuccess(err)
	time.Sleep(time.Second)
	// The damage exceeds the fault budget. isDeleteRequested suspends the durability invariant for subject.
	cluster.withLock(func() { subject.isDeleteRequested = true })
	manifest, _ := videoid.ComputeManifest(subject.content)
	for slot := range cluster.getMap().GetPrimarySlots(0).All() {
		record := blobstore.Record{Key: localstore.GetReplicaKey(subject.id)}
		record.Payload = slices.Concat(subject.content, []byte(manifest))
		if slot == 0 {
			record.Payload[twoRangeVideoBytes-1]++
		} else {
			record.Payload[0]++
		}
		cluster.requireSuccess(cluster.getLocalStore(slot).Blobs.Put([]blobstore.Record{record})[0])
	}
	return subject
}

// A holder of release 0.4.0 may restore its replica from the intact ranges of the others, and then confirms it.
func TestVerificationConfirmsOnlyReadableVideo(t *testing.T) {
	simulateWithEachRelease(t, func(cluster *cluster) {
		subject, gateway := cluster.uploadWithoutIntactReplica(), cluster.getHolder(0)
		if cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, subject.id) != nil {
			cluster.requireSuccess(cluster.importVideo(gateway, subject))
		}
		cluster.requireRestored(subject)
	})
}

func TestImportStoresVideoWithoutIntactReplica(t *testing.T) {
	simulateWithEachRelease(t, func(cluster *cluster) {
		subject := cluster.uploadWithoutIntactReplica()
		if err := cluster.importVideo(cluster.getHolder(0), subject); !errors.Is(err, upload.ErrAlreadyStored) {
			cluster.requireSuccess(err)
		}
		cluster.requireRestored(subject)
	})
}

func (cluster *cluster) requireRestored(subject *video) {
	_, err := cluster.readSlice(cluster.getSpareNode(1), subject, 0, subject.id.GetChunkCount())
	cluster.requireSuccess(err)
	time.Sleep(time.Minute)
	cluster.withLock(func() { subject.isDeleteRequested = false })
}

func TestVerificationOfHotVideoTransfersAndWritesNothing(t *testing.T) {
	simulateWithEachRelease(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		subject, err := cluster.uploadVideo(gateway, 1, twoRangeVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Second)
		cluster.crashNodes(cluster.getHolders(0, 1)...)
		cluster.limitLinks(32 << 10)
		defer cluster.limitLinks(0)
		startedAt := time.Now()
		cluster.requireSuccess(cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, subject.id))
		latency, hasThirdReplica := time.Since(startedAt), cluster.getLocalStore(2).HasReplica(subject.id)
		if latency > 2*time.Second || hasThirdReplica {
			cluster.t.Errorf("latency=%v hasThirdReplica=%t", latency, hasThirdReplica)
		}
	})
}
