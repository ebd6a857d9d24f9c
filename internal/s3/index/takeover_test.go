package index

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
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
		requireSuccess(t, f.Close()) // Its renewals would mark the database as outdated.
		reader := f.openReader(f.openDatabase())
		reader.requireText("key", "old")
		f.promoteCopy(dumpTables(t, reader.database)).startGateway().putObject("key", "new")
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

// The former writer has no renewal of a read lease that could tell it.
func TestBatchFailsIfATakeoverPrecedesItsDeletion(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		former := f.openReader(f.openDatabase())
		promoted := f.promoteCopy(dumpTables(t, former.database))
		former.store = deletionHookStore{f.videos, func() { promoted.startGateway().putObject("key", "new") }}
		w := newWriter(former.Index)
		current, err := readHead(t.Context(), former.database)
		requireSuccess(t, err)
		_, err = w.claimLease(t.Context(), current.lease)
		requireSuccess(t, err)
		w.queue.pushBack(format.EncodeValue(&format.Submission{Request: model.Request{Barrier: &model.Barrier{}}}))
		requireError(t, w.commitNextBatch(t.Context()), ErrStaleDatabase)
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
		options := buildOptions(path, f.videos)
		options.IsGateway = false // A gateway would take over.
		copied := f.openProcess(options)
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

// countSimultaneousTakeovers returns how many of the copies of two databases succeed. Both confirm every marker
// before either deletes one, and then proceed in step.
func (f *fixture) countSimultaneousTakeovers(first, second sqldb.Database) int32 {
	var takeovers sync.WaitGroup
	var successCount atomic.Int32
	for _, backup := range []tableDump{dumpTables(f.t, first), dumpTables(f.t, second)} {
		promoted := f.promoteCopy(backup)
		promoted.store = lockstepStore{deletionHookStore{promoted.store, func() { time.Sleep(time.Second) }}}
		w := newWriter(promoted.Index)
		current, err := readHead(f.t.Context(), promoted.database)
		requireSuccess(f.t, err)
		_, err = w.claimLease(f.t.Context(), current.lease)
		requireSuccess(f.t, err)
		takeovers.Go(func() {
			if w.recoverPendingBatch(f.t.Context()) == nil {
				successCount.Add(1)
			}
		})
	}
	takeovers.Wait()
	return successCount.Load()
}

func TestSimultaneousTakeoversDoNotBothSucceed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		if f.countSimultaneousTakeovers(f.openDatabase(), f.openDatabase()) > 1 {
			t.Fatal("both takeovers have succeeded")
		}
		f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil)).putObject("key", "new")
	})
}

// lockstepStore confirms a video after all deletions of the same instant.
type lockstepStore struct{ Store }

func (s lockstepStore) ConfirmNotDeleted(ctx context.Context, videoID string) error {
	time.Sleep(time.Millisecond)
	return s.Store.ConfirmNotDeleted(ctx, videoID)
}

func TestRebuiltDatabaseConfirmsEachReadUntilItsTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		opened, err := openStorage(f.rebuildWith(f.videos, RebuildOptions{}, nil), sqldb.Open)
		requireSuccess(t, err)
		defer opened.database.Close()
		rebuilt := f.openReader(opened.database)
		rebuilt.requireText("key", "")
		f.putObject("key", "text")
		rebuilt.requireOutdated("key")
	})
}

func TestIdleSQLiteGatewayDetectsTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		f.requireText("key", "old")
		f.promoteCopy(dumpTables(t, f.database)).startGateway().putObject("key", "new")
		f.requireOutdated("key")
	})
}

// The segment is durable before its batch deletes a marker, so a rebuild either has it or is fenced by it.
func TestRebuildDuringSlowUploadIsFenced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			time.Sleep(2 * time.Second)
			return upload()
		})
		var slowWrite sync.WaitGroup
		slowWrite.Go(func() { f.putObjects([]string{"key"}) })
		time.Sleep(time.Second)
		options, _ := f.rebuildCopy()
		slowWrite.Wait()
		_, err := Open(t.Context(), options)
		requireError(t, err, ErrStaleDatabase)
	})
}

// unreachableStore confirms no video.
type unreachableStore struct{ Store }

func (unreachableStore) ConfirmNotDeleted(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

// A gateway without its loops is one that is suspended between its reads.
func TestResumedSQLiteGatewayAsksTheStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		requireSuccess(t, f.Close())
		suspended := f.openReader(f.openDatabase())
		suspended.gatewayLock = f.gatewayLock
		suspended.requireText("key", "old")

		suspended.store = unreachableStore{f.videos}
		time.Sleep(time.Minute)
		suspended.requireText("key", "old")

		suspended.store = f.videos
		f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil)).putObject("key", "new")
		suspended.requireOutdated("key")
	})
}
