package localstore

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// stalledStore blocks each Put until resumed is closed.
type stalledStore struct {
	blobstore.Store
	resumed chan struct{}
}

func (store stalledStore) GetResponsiveInventory() blobstore.Inventory { return store.Store }

func (store stalledStore) Put(records []blobstore.Record) []error {
	<-store.resumed
	return store.Store.Put(records)
}

type fixedMap struct{ peer.MapSource }

func (fixedMap) GetMap() *clustermap.Map { return &clustermap.Map{Nodes: make([]clustermap.Node, 1)} }

func TestTombstoneThatOutlastsItsCallUpdatesReplicaTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, replica := stalledStore{memorystore.New(memorystore.Options{}), make(chan struct{})}, storetest.NewRecord(0, blobstore.KindReplica, 10)
		storetest.PutRecords(t, store.Store, replica)
		local := &Store{Options: Options{Blobs: store, Network: peer.NewNetwork(t.Context(), 0, fixedMap{}, nil)}, replicas: newReplicaTable(store), drops: &dropFence{}}
		local.uploads = newUploadTable()
		storetest.ExpectError(t, local.replicas.reload(), nil)
		if err := local.putMarkers([]videoid.ID{replica.ID}, blobstore.KindTombstone)[0]; !errors.Is(err, wire.ErrDiskStalled) || !local.HasReplica(replica.ID) {
			t.Fatalf("during the stall: err=%v hasReplica=%t", err, local.HasReplica(replica.ID))
		}
		close(store.resumed)
		synctest.Wait()
		if local.HasReplica(replica.ID) {
			t.Fatal("the table keeps the deleted replica")
		}
	})
}
