package index

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// laggingStore never learns of a deletion, except from a quorum.
type laggingStore struct{ Store }

func (s laggingStore) Stat(ctx context.Context, videoID string) error {
	if err := s.Store.Stat(ctx, videoID); !errors.Is(err, client.ErrDeleted) {
		return err
	}
	return nil
}

// restoreCopy returns the path of a new database that has the tables of backup, and a connection to it.
func (f *fixture) restoreCopy(backup tableDump) (string, sqldb.Database) {
	path := createSQLitePath(f.t)
	database, err := sqldb.OpenOrCreate(path)
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { requireSuccess(f.t, database.Close()) })
	requireSuccess(f.t, replaceSchema(f.t.Context(), database, f.key))
	restoreTables(f.t, database, backup)
	return path, database
}

// promoteCopy returns a gateway without its loops, on a second server that has the tables of backup and no writer.
func (f *fixture) promoteCopy(backup tableDump) *fixture {
	_, database := f.restoreCopy(backup)
	_, err := database.Execute(f.t.Context(), "UPDATE s3_head SET writer_id = 0")
	requireSuccess(f.t, err)
	server := &databaseServer{Database: database}
	server.failoverCount.Add(1)
	promoted := f.openReader(server)
	promoted.store = laggingStore{f.videos}
	return promoted
}

func (f *fixture) startGateway() *fixture {
	requireSuccess(f.t, f.startLoops(f.t.Context()))
	f.t.Cleanup(func() { requireSuccess(f.t, f.Close()) })
	return f
}

func (f *fixture) requireOutdated(key string) {
	f.t.Helper()
	_, err := f.Lookup(f.t.Context(), testBucket, key)
	requireError(f.t, err, ErrStaleDatabase)
}

func TestTakeoverOutlastsReadLeases(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		reader := f.openReader(f.database)
		reader.requireText("key", "old")
		f.promoteCopy(dumpTables(t, f.database)).startGateway().putObject("key", "new")
		reader.requireOutdated("key")
	})
}

// The former primary is two commits ahead: it has applied the pending batch, and has begun the next.
func TestTakeoverFencesBatchOfFormerPrimary(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		store := laggingStore{f.videos}
		releaseDeletion := make(chan struct{}, 1)
		f = f.openProcess(buildOptions(f.options.Database, deletionHookStore{store, func() { <-releaseDeletion }}))
		releaseDeletion <- struct{}{}
		promoted := f.promoteCopy(f.putWithBackup("key", "text"))
		var formerWrite sync.WaitGroup
		formerWrite.Go(f.requireFenced)
		time.Sleep(time.Second)
		promoted.startGateway().putObject("key", "new")
		close(releaseDeletion)
		formerWrite.Wait()
		promoted.putObject("other", "text")
		promoted.createDatabase = createSQLitePath
		promoted.requireEqualRebuild()
	})
}

func TestBatchOfFormerPrimaryFencesTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		promoted := f.promoteCopy(dumpTables(t, f.database))
		promoted.requireText("key", "")
		isWritten := make(chan struct{})
		promoted.store = deletionHookStore{promoted.store, func() { <-isWritten }}
		time.AfterFunc(time.Second, func() {
			defer close(isWritten)
			f.putObjects([]string{"key"})
		})
		w := newWriter(promoted.Index)
		_, err := w.claimLease(t.Context(), promoted.getHead().lease)
		requireSuccess(t, err)
		requireError(t, w.recoverPendingBatch(t.Context()), ErrStaleDatabase)
	})
}

func TestReadBeforeTakeoverNeedsItsOwnLease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		promoted := f.promoteCopy(dumpTables(t, f.database))
		promoted.requireText("key", "")
		f.putObject("key", "text")
		promoted.requireOutdated("key")
	})
}

func TestCopyOfSQLiteFileIsFenced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		path, _ := f.restoreCopy(dumpTables(t, f.database))
		copied := f.openProcess(buildOptions(path, f.videos))
		time.Sleep(time.Second) // Lets the gateway of the copy become its writer.
		f.putObject("key", "text")
		copied.requireFenced()
	})
}

func TestRestoredSQLiteFileAwaitsItsPendingBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		path, _ := f.restoreCopy(f.putWithBackup("key", "text"))
		store := &deletionRefusingStore{Store: f.videos}
		store.isRefusing.Store(true)
		restored := f.openProcess(buildOptions(path, store))
		_, err := restored.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, errInheritedBatch)
		store.isRefusing.Store(false)
		restored.requireText("key", "text")
	})
}

func TestBatchWaitsForTheDeletionOfItsMarker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		store := &deletionRefusingStore{Store: f.videos}
		store.isRefusing.Store(true)
		f = f.openProcess(buildOptions(f.options.Database, store))
		markerID := f.getHead().MarkerIDs[0]
		f.submitRequest(f.buildPut("key", "first"), ErrUnavailable)
		f.requireText("key", "")
		store.isRefusing.Store(false)
		f.putObject("key", "second")
		requireError(t, store.Stat(t.Context(), markerID), client.ErrDeleted)
	})
}

func TestFailoverEndsRequestInProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		server := &databaseServer{Database: f.openDatabase()}
		f = f.openReader(server)
		time.AfterFunc(time.Second, func() {
			server.failoverCount.Add(1)
			f.startGateway()
		})
		startedAt := time.Now()
		f.submitRequest(f.buildPut("failed", "text"), ErrUnavailable)
		requireEqual(t, "duration", time.Since(startedAt), time.Second)
		f.putObject("later", "text")
		f.requireText("failed", "")
	})
}

func TestRebuildFencesSlowUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		isRebuilt := make(chan struct{})
		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			<-isRebuilt
			return upload()
		})
		var slowWrite sync.WaitGroup
		defer slowWrite.Wait()
		defer close(isRebuilt)
		slowWrite.Go(f.requireFenced)
		time.Sleep(time.Second)
		f.videos.setUploadHook(nil)
		options, _ := f.rebuildCopy()
		f.openProcess(options).putObject("key", "text")
	})
}

func TestTakeoverFencesInterruptedTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		backup := dumpTables(t, f.database)
		store := &deletionRefusingStore{Store: f.videos}
		store.isRefusing.Store(true)
		interrupted := f.promoteCopy(backup)
		interrupted.store = store
		interrupted.startGateway()
		time.Sleep(time.Second)
		f.promoteCopy(backup).startGateway()
		time.Sleep(time.Second)
		store.isRefusing.Store(false)
		time.Sleep(2 * takeoverDelay)
		interrupted.requireOutdated("key")
	})
}
