package memorystore

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestConformance(t *testing.T) {
	storetest.RunSuite(t, func(_ *testing.T, onLoss func([]blobstore.Key)) storetest.Subject {
		store := New(Options{OnLoss: onLoss})
		return storetest.Subject{
			Store:   store,
			Corrupt: func(key blobstore.Key) { store.Corrupt(key) },
			Restart: func() blobstore.Store {
				store = store.Clone(Options{OnLoss: onLoss})
				return store
			},
		}
	})
}

func TestCrashBeforeAndAfterWrite(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		var store *Store
		store = New(Options{OnWrite: func(write Write) error {
			if write.IsApplied == isApplied {
				store.Crash()
			}
			return nil
		}})
		record := storetest.NewRecord(1, blobstore.KindReplica, 10)
		storetest.ExpectError(t, store.Put([]blobstore.Record{record})[0], blobstore.ErrUnavailable)
		if entry, err := store.Clone(Options{}).GetEntry(record.ID); err != nil || entry.HasReplica != isApplied {
			t.Errorf("isApplied=%t: entry=%+v err=%v", isApplied, entry, err)
		}
	}
}

func TestHookErrorPreventsWrite(t *testing.T) {
	injectedErr := errors.New("injected")
	store := New(Options{OnWrite: func(Write) error { return injectedErr }})
	record := storetest.NewRecord(1, blobstore.KindReplica, 10)
	storetest.ExpectError(t, store.Put([]blobstore.Record{record})[0], injectedErr)
	storetest.ExpectError(t, store.Verify(record.Key), blobstore.ErrNotFound)
}

func TestCloneSurvivesCorruptionAndWipe(t *testing.T) {
	lossCount := 0
	store := New(Options{OnLoss: func([]blobstore.Key) { lossCount++ }})
	record := storetest.NewRecord(1, blobstore.KindReplica, 10)
	storetest.PutRecords(t, store, record)
	storetest.ExpectError(t, store.SetValue("name", []byte("value")), nil)
	snapshot := store.Clone(Options{})

	if !store.Corrupt(record.Key) || store.GetIntactEntry(record.ID).HasReplica {
		t.Error("the corrupt replica counts as intact")
	}
	store.Wipe()
	if value, _ := store.GetValue("name"); value != nil || lossCount != 1 || len(store.ListGroups()) != 0 {
		t.Errorf("after Wipe: value=%q lossCount=%d groups=%v", value, lossCount, store.ListGroups())
	}
	storetest.ExpectRecords(t, snapshot, record)
}
