package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// twoRangeVideoBytes is the size of a video that wire.SplitVideo splits in two.
const twoRangeVideoBytes = 17 * videoid.ChunkBytes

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

func TestVerificationConfirmsOnlyReadableVideo(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.uploadWithoutIntactReplica(), cluster.getHolder(0)
		if cluster.getProcess(gateway).dataPath.VerifyVideo(cluster.ctx, subject.id) != nil {
			cluster.requireSuccess(cluster.importVideo(gateway, subject))
		}
		cluster.requireRestored(subject)
	})
}

func TestImportStoresVideoWithoutIntactReplica(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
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
	simulateScenario(t, func(cluster *cluster) {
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
