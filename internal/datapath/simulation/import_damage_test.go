package simulation

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) importVideo(gateway *node, subject *video) error {
	return cluster.getProcess(gateway).dataPath.Import(cluster.ctx, subject.id, bytes.NewReader(subject.content))
}

func TestImportRestoresLatentDamageInBothTiers(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(smallVideoBytes), cluster.getSpareNode(0)
		hot, err := cluster.uploadVideo(gateway, 2, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Second)
		for _, subject := range []*video{hot, cold} {
			if err := cluster.importVideo(gateway, subject); !errors.Is(err, upload.ErrAlreadyStored) {
				t.Errorf("video=%d is intact: err=%v", subject.number, err)
			}
			// The damage exceeds the fault budget. isDeleteRequested suspends the durability invariant for subject.
			cluster.withLock(func() { subject.isDeleteRequested = true })
			for slot := range cluster.getMap().GetAllSlots(0).All() {
				cluster.corruptRecords(cluster.getHolder(slot), subject, replicaRecord|fragmentRecords)
			}
			err := cluster.importVideo(gateway, subject)
			// The holders discard asynchronously, so the test retries as admin.Importer does.
			for attempt := 1; attempt < 5 && err != nil && !errors.Is(err, upload.ErrAlreadyStored); attempt++ {
				time.Sleep(200 * time.Millisecond)
				err = cluster.importVideo(gateway, subject)
			}
			cluster.requireSuccess(err)
			_, err = cluster.readSlice(cluster.getSpareNode(1), subject, 0, 1)
			cluster.requireSuccess(err)
			time.Sleep(time.Minute)
			cluster.withLock(func() { subject.isDeleteRequested = false })
		}
	})
}

// The import's first inspection fails, so it sends the video as a new one, and the holders answer with their markers.
func TestImportCountsNoMarkerOfLostStripe(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideoOfSize(smallVideoBytes)
		cluster.withLock(func() { subject.isDeleteRequested = true }) // It suspends the durability invariant.
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			cluster.corruptRecords(cluster.getHolder(slot), subject, fragmentRecords)
			_, _ = cluster.getLocalStore(slot).ReadFragment(subject.id, slot) // The failed read discards the fragment.
		}
		var hasWritten atomic.Bool
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.WriteReplica) {
				hasWritten.Store(true)
			}
			return isRequest(current, wire.Inspect) && !hasWritten.Load()
		})
		if err := cluster.importVideo(cluster.getSpareNode(0), subject); !errors.Is(err, wire.ErrCommitted) {
			cluster.fail(subject, "the import of a video without fragments has err=%v, expected wire.ErrCommitted", err)
		}
	})
}
