package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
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
