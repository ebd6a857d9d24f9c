package localstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// measurementCounter counts the calls of ListDisks, each of which costs a statfs per nearly full volume.
type measurementCounter struct {
	blobstore.Store
	measurementCount int
}

func (store *measurementCounter) ListDisks() []blobstore.Disk {
	store.measurementCount++
	return store.Store.ListDisks()
}

func TestSlowWriteDoesNotPollFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &measurementCounter{Store: memorystore.New(memorystore.Options{})}
		network := &peer.Network{}
		defer network.Workers.Close()
		err := (&Store{Options: Options{Blobs: store, Network: network}}).RunUnlessStalled(func() error {
			time.Sleep(time.Minute)
			return nil
		})
		if err != nil || store.measurementCount > 0 {
			t.Errorf("err=%v measurementCount=%d, expected neither", err, store.measurementCount)
		}
	})
}
