package index

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

func (s *schema1Index) migrateDatabase(t testing.TB) sqldb.Database {
	requireSuccess(t, s.migrateSchema(t.Context()))
	return s.database
}

func (s *schema1Index) rebuildDatabase(t testing.TB) sqldb.Database {
	opened, err := openStorage(s.fixture.rebuildWith(s.store, RebuildOptions{}, nil), sqldb.Open)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, opened.database.Close()) })
	return opened.database
}

// buildCommandFixture returns a fixture that runs no loop.
func (s *schema1Index) buildCommandFixture(t testing.TB) *fixture {
	return &fixture{newIndex(s.storage, s.options), t, s.fixture.videos, createSQLitePath}
}

func TestFirstTakeoversAfterTheUpgradeDoNotBothSucceed(t *testing.T) {
	for name, createDatabases := range map[string][2]func(*schema1Index, testing.TB) sqldb.Database{
		"MigratedCopies":     {(*schema1Index).migrateDatabase, (*schema1Index).migrateDatabase},
		"RebuiltCopies":      {(*schema1Index).rebuildDatabase, (*schema1Index).rebuildDatabase},
		"MigratedAndRebuilt": {(*schema1Index).migrateDatabase, (*schema1Index).rebuildDatabase},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))) // The stored index has real timestamps.
				s := restoreSchema1Index(t, createSQLitePath)
				f := s.buildCommandFixture(t)
				if f.countSimultaneousTakeovers(createDatabases[0](s, t), createDatabases[1](s, t)) > 1 {
					t.Fatal("both takeovers have succeeded")
				}
				f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil)).putObject("key", "new")
			})
		})
	}
}

// The batch of release 0.5.0 runs after the takeover's first confirmation, and before its first deletion.
func TestRebuiltDatabaseAndBatchOfFormerReleaseDoNotBothSucceed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s := restoreSchema1Index(t, createSQLitePath)
		inventory, err := s.readInventory(t.Context(), nil)
		requireSuccess(t, err)
		markers := slices.DeleteFunc(inventory.videos, func(video journal.Video) bool { return video.Kind != journal.KindMarker })
		slices.SortFunc(markers, func(left, right journal.Video) int { return cmp.Compare(left.Sequence, right.Sequence) })
		header := markers[0].Header
		header.Sequence-- // The stored index has a pending batch, which has already deleted this marker.
		oldestMarker, err := s.uploadJournalVideo(t.Context(), header, nil)
		requireSuccess(t, err)
		rebuilt := s.buildCommandFixture(t).promoteCopy(dumpTables(t, s.rebuildDatabase(t)))
		rebuilt.store = deletionHookStore{rebuilt.store, func() { time.Sleep(2 * time.Second) }}
		var batch sync.WaitGroup
		batch.Go(func() {
			time.Sleep(time.Second)
			requireSuccess(t, s.store.Delete(t.Context(), oldestMarker.ID))
			for _, marker := range markers {
				requireSuccess(t, s.store.ConfirmNotDeleted(t.Context(), marker.ID))
			}
		})
		w := newWriter(rebuilt.Index)
		current, err := readHead(t.Context(), rebuilt.database)
		requireSuccess(t, err)
		_, err = w.claimLease(t.Context(), current.lease)
		requireSuccess(t, err)
		requireError(t, w.recoverPendingBatch(t.Context()), ErrStaleDatabase)
		batch.Wait()
	})
}

// The first takeover after the upgrade has replaced the markers, but has not yet stored its first segment.
func TestRebuildDuringTheFirstTakeoverKeepsTheRolesOfItsMarkers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s := restoreSchema1Index(t, createSQLitePath)
		production := s.buildCommandFixture(t).promoteCopy(dumpTables(t, s.migrateDatabase(t)))
		w := newWriter(production.Index)
		current, err := readHead(t.Context(), production.database)
		requireSuccess(t, err)
		_, err = w.claimLease(t.Context(), current.lease)
		requireSuccess(t, err)
		requireSuccess(t, w.takeOverIndex(t.Context()))
		rebuilt, err := readHead(t.Context(), s.rebuildDatabase(t))
		requireSuccess(t, err)
		requireEqual(t, "markerIDs", rebuilt.MarkerIDs, w.state.MarkerIDs)
		requireEqual(t, "ownerMarkerIDs", rebuilt.OwnerMarkerIDs, w.state.OwnerMarkerIDs)
		requireEqual(t, "awaitsJournaledRebuild", rebuilt.awaitsJournaledRebuild(), true)
	})
}

func TestRebuildFromTheFormerReleaseCollectsBeforeItsTakeover(t *testing.T) {
	rebuilt, err := readHead(t.Context(), restoreSchema1Index(t, createSQLitePath).rebuildDatabase(t))
	requireSuccess(t, err)
	requireEqual(t, "awaitsJournaledRebuild", rebuilt.awaitsJournaledRebuild(), false)
}

// formerReleaseStore is a cluster of release 0.5.0.
type formerReleaseStore struct{ Store }

func (formerReleaseStore) DeriveIDs(context.Context, string) ([]string, error) {
	return nil, client.ErrNotFound
}

func TestMigrationBeforeTheUpgradeOfTheNodesChangesNothing(t *testing.T) {
	s := restoreSchema1Index(t, createSQLitePath)
	s.store = formerReleaseStore{s.store}
	if err := s.migrateSchema(t.Context()); err == nil || !strings.Contains(err.Error(), "upgrade every node") {
		t.Fatalf("err=%v", err)
	}
	s.requireVersion(t, 1)
}
