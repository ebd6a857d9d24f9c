package localstore

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

type staticMapSource struct {
	peer.MapSource
	current *clustermap.Map
}

func (source staticMapSource) GetMap() *clustermap.Map { return source.current }

// openStore opens the store of the node with index 0, under a format version at which empty disks need no commit.
func openStore(t *testing.T, blobs blobstore.Store, current *clustermap.Map) *Store {
	t.Helper()
	current = current.Clone()
	current.FormatVersion = clustermap.FormatVersion3
	local, err := Open(Options{
		Blobs: blobs, Network: peer.NewNetwork(t.Context(), 0, staticMapSource{current: current}, nil),
		Logger: slog.New(slog.DiscardHandler), OnDeletion: func([]videoid.ID) {},
	})
	storetest.ExpectError(t, err, nil)
	return local
}

func markAllReady(local *Store) {
	view := local.Network.GetView()
	local.Groups.StartObservation(view).MarkReady(view.GetNodeGroups(view.Self))
}

// newFillableStore returns a store that refuses every write while isFull is set.
func newFillableStore() (blobs *memorystore.Store, isFull *atomic.Bool) {
	isFull = new(atomic.Bool)
	return memorystore.New(memorystore.Options{OnWrite: func(memorystore.Write) error {
		if isFull.Load() {
			return blobstore.ErrFull
		}
		return nil
	}}), isFull
}

func TestFailedSaveOfGroupTableIsRepeated(t *testing.T) {
	blobs, isFull := newFillableStore()
	current := placementtest.CreateMap(t, 3, 3)
	local := openStore(t, blobs, current)
	isFull.Store(true)
	markAllReady(local)
	local.RetryFailedUpdates()
	isFull.Store(false)
	local.RetryFailedUpdates()
	if !openStore(t, blobs, current).Groups.IsSynced(0) {
		t.Fatal("the node is unsynced after a restart")
	}
}

func TestLargestGroupTableIsSaved(t *testing.T) {
	const groupCount = 1 << 16
	options := diskstore.Options{CapacityDirectories: []string{"/data"}, ClusterID: "cluster", NodeName: "node", FileSystem: vfs.NewMem()}
	_, err := diskstore.Format(options)
	storetest.ExpectError(t, err, nil)
	blobs, err := diskstore.Open(options)
	storetest.ExpectError(t, err, nil)
	defer blobs.Close()
	current := placementtest.CreateMap(t, 3, 3).Clone()
	current.Groups = slices.Repeat(current.Groups[:1], groupCount)
	markAllReady(openStore(t, blobs, current))
	if !openStore(t, blobs, current).Groups.IsSynced(groupCount - 1) {
		t.Fatal("the node is unsynced after a restart")
	}
}

func TestFullStoreCanBeMarkedReplacedOrCopied(t *testing.T) {
	for name, mark := range map[string]func(blobstore.Store) error{"replaced": MarkUnsynced, "copied": MarkCopied} {
		blobs, isFull := newFillableStore()
		current := placementtest.CreateMap(t, 3, 3)
		markAllReady(openStore(t, blobs, current))
		isFull.Store(true)
		if err := mark(blobs); err != nil || openStore(t, blobs, current).Groups.IsSynced(0) {
			t.Errorf("%s: err=%v, expected an unsynced node", name, err)
		}
	}
}

// stalledListingStore fails ListReplicas while isStalled is set.
type stalledListingStore struct {
	blobstore.Store
	isStalled *atomic.Bool
}

func (store stalledListingStore) ListReplicas() ([]blobstore.Entry, bool, error) {
	if store.isStalled.Load() {
		return nil, false, blobstore.ErrStalled
	}
	return store.Store.ListReplicas()
}

func TestFailedReloadKeepsReplicaTableAndIsRepeated(t *testing.T) {
	blobs, replicas := stalledListingStore{memorystore.New(memorystore.Options{}), new(atomic.Bool)}, storetest.NewRecords(0, 2, blobstore.KindReplica, 10)
	storetest.PutRecords(t, blobs, replicas[0])
	local := openStore(t, blobs, placementtest.CreateMap(t, 3, 3))
	storetest.PutRecords(t, blobs, replicas[1]) // A volume has returned with it.
	blobs.isStalled.Store(true)
	if local.HandleVolumeChange(); !local.HasReplica(replicas[0].ID) {
		t.Error("the failed reload has emptied the table")
	}
	blobs.isStalled.Store(false)
	if local.RetryFailedUpdates(); !local.HasReplica(replicas[1].ID) {
		t.Error("the failed reload was not repeated")
	}
}

// loadingStore lists replicas as DiskStore does until its locators are loaded.
type loadingStore struct {
	blobstore.Store
	isLoading bool
}

func (store *loadingStore) ListReplicas() ([]blobstore.Entry, bool, error) {
	entries, _, err := store.Store.ListReplicas()
	for index := range entries {
		entries[index].IsCommitted = entries[index].IsCommitted && !store.isLoading
	}
	return entries, !store.isLoading, err
}

func TestReplicaTableLearnsOfCommitMarkersOnceLocatorsAreLoaded(t *testing.T) {
	blobs, replica := &loadingStore{memorystore.New(memorystore.Options{}), true}, storetest.NewRecord(0, blobstore.KindReplica, 10)
	storetest.PutRecords(t, blobs, replica, storetest.NewRecord(0, blobstore.KindCommitMarker, 0))
	local := openStore(t, blobs, placementtest.CreateMap(t, 3, 3))
	expectReplica := func(expectedIsCommitted bool) {
		t.Helper()
		if actual, isFound := local.FindReplica(replica.ID); !isFound || actual.IsCommitted != expectedIsCommitted {
			t.Errorf("isFound=%t isCommitted=%t expectedIsCommitted=%t", isFound, actual.IsCommitted, expectedIsCommitted)
		}
	}
	expectReplica(false)
	blobs.isLoading = false
	local.RetryFailedUpdates()
	expectReplica(true)
	blobs.isLoading = true // Another volume has joined.
	local.HandleVolumeChange()
	expectReplica(true)
}
