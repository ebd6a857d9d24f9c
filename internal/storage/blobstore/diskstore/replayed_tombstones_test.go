package diskstore_test

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestLatestTombstonesAreListedAfterCrash(t *testing.T) {
	t.Parallel()
	const expectedCount = 512
	harness := newMemoryHarness(t)
	earlier, latest := storetest.NewRecords(0, 100, blobstore.KindTombstone, 0), storetest.NewRecords(100, expectedCount, blobstore.KindTombstone, 0)
	for _, records := range [][]blobstore.Record{earlier, latest, storetest.NewRecords(1000, 10, blobstore.KindCommitMarker, 0)} {
		storetest.PutRecords(t, harness, records...)
	}
	harness.crashAndRestart()
	ids := harness.ListReplayedTombstones()
	if len(ids) != expectedCount || slices.ContainsFunc(latest, func(record blobstore.Record) bool { return !slices.Contains(ids, record.ID) }) {
		t.Errorf("idCount=%d after a crash, expected the latest %d tombstones", len(ids), expectedCount)
	}
	harness.restartWith(func() {})
	if ids := harness.ListReplayedTombstones(); len(ids) != 0 {
		t.Errorf("idCount=%d after a checkpoint, expected 0", len(ids))
	}
}
