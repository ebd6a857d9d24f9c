package index

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// openReader returns a gateway without its loops, which polls only when it reads.
func (f *fixture) openReader(database sqldb.Database) *fixture {
	reader := &fixture{newIndex(storage{database, f.videos, f.key}, f.options), f.t, f.videos, nil}
	reader.readPool = database
	return reader
}

func (f *fixture) openDatabase() sqldb.Database {
	database, err := sqldb.Open(f.options.Database)
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { requireSuccess(f.t, database.Close()) })
	return database
}

// putWithBackup returns the tables as they were while the batch of the write was pending.
func (f *fixture) putWithBackup(key, text string) tableDump {
	backups := make(chan tableDump, 2)
	f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
		backups <- dumpTables(f.t, f.database)
		return upload()
	})
	defer f.videos.setUploadHook(nil)
	f.putObject(key, text)
	return <-backups
}

// failOver lets write return a backup, which replaces the primary while the acknowledging gateway stops.
// It returns a gateway that has seen nothing of that write.
func (f *fixture) failOver(write func() tableDump) *fixture {
	server := &databaseServer{Database: f.openDatabase()}
	reader := f.openReader(server)
	reader.requireText("key", "")
	backup := write()
	requireSuccess(f.t, f.Close())
	restoreTables(f.t, reader.database, backup)
	server.failoverCount.Add(1)
	return reader
}

func TestFailoverDetectsUnseenLostBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		reader := f.failOver(func() tableDump {
			defer f.putObject("key", "text")
			return dumpTables(t, f.database)
		})
		_, err := reader.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, ErrUnavailable)
		_, err = reader.List(t.Context(), testBucket, ListQuery{Limit: 1})
		requireError(t, err, ErrUnavailable)
		time.Sleep(cacheValidity)
		_, err = reader.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, ErrStaleDatabase)
	})
}

func TestFailoverAwaitsPendingBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		reader := f.failOver(func() tableDump { return f.putWithBackup("key", "text") })
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(election.LeaseDuration)
			f.openProcess(f.options)
		})
		time.Sleep(cacheValidity)
		reader.requireText("key", "text")
	})
}

func TestFailoverResumesReadsWithoutWriter(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("earlier", "text")
		reader := f.failOver(func() tableDump { return f.putWithBackup("key", "text") })
		time.Sleep(cacheValidity)
		startedAt := time.Now()
		reader.requireText("earlier", "text")
		time.Sleep(cacheValidity)
		reader.requireText("earlier", "text")
		requireEqual(t, "duration", time.Since(startedAt), cacheValidity)

		time.Sleep(time.Minute)
		_, err := reader.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, errInheritedBatch)
		_, err = reader.List(t.Context(), testBucket, ListQuery{Limit: 2})
		requireError(t, err, errInheritedBatch)
		reader.listAll(ListQuery{Prefix: "e"}, 1)
	})
}

func TestFailoverIsDetectedBeforeThePoll(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		backup := dumpTables(t, f.database)
		f.putObject("key", "text")
		restoreTables(t, f.database, backup)
		_, err := f.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, ErrUnavailable)
		_, err = f.List(t.Context(), testBucket, ListQuery{Limit: 1})
		requireError(t, err, ErrUnavailable)
	})
}

// formerPrimary confirms no commit, because its synchronous standby was promoted.
type formerPrimary struct{ sqldb.Database }

func (d formerPrimary) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	err := d.Database.RunTransaction(ctx, body)
	<-ctx.Done()
	return errors.Join(err, ctx.Err())
}

func TestFirstPollRefusesAFormerPrimary(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		reader := f.failOver(func() tableDump {
			defer f.putObject("key", "text")
			return dumpTables(t, f.database)
		})
		// The gateway moves to the new primary only afterwards, whose takeover lasts longer than this.
		ctx, cancel := context.WithTimeout(t.Context(), readLeaseDuration)
		defer cancel()
		requireError(t, f.openReader(formerPrimary{reader.database}).pollHead(ctx), ErrStaleDatabase)
		requireSuccess(t, ctx.Err())
	})
}

func TestReadLeaseEndsReadsFromAFormerPrimary(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		database := f.openDatabase()
		reader := f.openReader(formerPrimary{database})
		reader.requireText("key", "old")
		backup := dumpTables(t, database)
		f.putObject("key", "new")
		requireSuccess(t, f.Close())
		restoreTables(t, database, backup)
		time.Sleep(readLeaseDuration)
		_, err := reader.Lookup(t.Context(), testBucket, "key")
		requireError(t, err, ErrStaleDatabase)
	})
}

// silentDatabase never answers a query that contains statementPart, and starts while isSilent is set.
type silentDatabase struct {
	sqldb.Database
	statementPart string
	isSilent      atomic.Bool
}

func (d *silentDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	if d.isSilent.Load() && strings.Contains(statement, d.statementPart) {
		<-ctx.Done()
		return ctx.Err()
	}
	return d.Database.Query(ctx, statement, arguments, visit)
}

func TestFailoverFromSilentPrimaryEndsTerm(t *testing.T) {
	for name, statementPart := range map[string]string{"PollTimesOut": "", "PollReachesNewServer": "s3_requests"} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newFixture(t, createSQLitePath)
				requireSuccess(t, f.Close())
				server := &databaseServer{Database: f.openDatabase()}
				renewals := &silentDatabase{Database: server, statementPart: "renewal_count + 1"}
				database := &silentDatabase{Database: renewals, statementPart: statementPart}
				f = f.openReader(database)
				requireSuccess(t, f.startLoops(t.Context()))
				defer f.Close()
				f.putObject("key", "text")
				database.isSilent.Store(true)
				renewals.isSilent.Store(true)
				time.Sleep(time.Second)
				renewals.isSilent.Store(false)
				database.isSilent.Store(false)
				if statementPart != "" {
					server.failoverCount.Add(1)
				}
				time.Sleep(readTimeout)
				f.putObject("other", "text")
			})
		})
	}
}

func TestFailoverServesStaleBucketFromMemory(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.submitRequest(model.Request{CreateBucket: &model.CreateBucket{Name: "strict"}}, nil)
		update := &model.UpdateBucket{Name: testBucket, Fields: model.FieldStaleSeconds, Settings: model.BucketSettings{StaleSeconds: 60}}
		f.submitRequest(model.Request{UpdateBucket: update}, nil)
		f.putObjects([]string{"cached", "uncached"})
		database := &silentDatabase{Database: f.database}
		reader := f.openReader(database)
		reader.requireText("cached", "cached")
		database.isSilent.Store(true)
		expiry := time.After(time.Minute)

		time.Sleep(30 * time.Second)
		reader.requireText("cached", "cached")
		reader.standby = &standby{database: f.database}
		reader.requireText("uncached", "uncached")
		_, err := reader.Lookup(t.Context(), testBucket, "absent")
		requireError(t, err, ErrUnavailable)
		_, err = reader.GetBucket(t.Context(), "strict")
		requireError(t, err, ErrUnavailable)
		<-expiry
		_, err = reader.Lookup(t.Context(), testBucket, "cached")
		requireError(t, err, ErrUnavailable)
	})
}

// damagedStore cannot read one video.
type damagedStore struct {
	Store
	unreadableID string
}

func (s damagedStore) ReadPrefix(ctx context.Context, videoID string, maxBytes int64) ([]byte, error) {
	if videoID == s.unreadableID {
		return nil, client.ErrUnavailable
	}
	return s.Store.ReadPrefix(ctx, videoID, maxBytes)
}

func (s damagedStore) Stat(ctx context.Context, videoID string) error {
	_, err := s.ReadPrefix(ctx, videoID, 0)
	return err
}

func testUnreadableMarker(t testing.TB, f *fixture) {
	outdatedOptions, _ := f.rebuildCopy()
	outdatedOptions.Store = damagedStore{f.videos, f.getHead().MarkerIDs[0]}
	f.putObject("key", "text")
	_, err := ReplaceMarkers(t.Context(), outdatedOptions)
	requireError(t, err, ErrStaleDatabase)

	requireSuccess(t, f.Close())
	options := buildOptions(f.options.Database, damagedStore{f.videos, f.getHead().MarkerIDs[0]})
	_, err = Open(t.Context(), options)
	requireError(t, err, errUnreadableMarker)
	rebuiltOptions := buildOptions(f.createDatabase(t), options.Store)
	_, err = Rebuild(t.Context(), rebuiltOptions, RebuildOptions{})
	requireError(t, err, errUnreadableMarker)
	_, rebuildErr := Rebuild(t.Context(), rebuiltOptions, RebuildOptions{SkipsUnreadableMarkers: true})
	replacedCount, err := ReplaceMarkers(t.Context(), options)
	requireSuccess(t, errors.Join(rebuildErr, err))
	requireEqual(t, "replacedCount", replacedCount, 1)

	f = f.openProcess(options)
	f.putObject("other", "text")
	f.requireText("key", "text")
	f.requireEqualRebuild()
}

// deletionHookStore runs hook before each Delete.
type deletionHookStore struct {
	Store
	hook func()
}

func (s deletionHookStore) Delete(ctx context.Context, videoID string) error {
	s.hook()
	return s.Store.Delete(ctx, videoID)
}

func TestFailoverDuringCollectionKeepsReferenceCounts(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "first")
		backup := f.putWithBackup("key", "second")
		collector := f.openReader(f.database)
		collector.store = deletionHookStore{f.videos, func() { restoreTables(t, f.database, backup) }}
		_, err := collector.collectVideos(t.Context(), time.Now().Add(DefaultCollectionDelay), skipFence)
		requireError(t, err, errChangedDatabase)
		time.Sleep(election.LeaseDuration)
		f.requireEqualRebuild()
	})
}

// losingStore loses one video once lostID is set.
type losingStore struct {
	Store
	lostID atomic.Pointer[string]
}

func (s *losingStore) Stat(ctx context.Context, videoID string) error {
	if lostID := s.lostID.Load(); lostID != nil && *lostID == videoID {
		return client.ErrUnavailable
	}
	return s.Store.Stat(ctx, videoID)
}

func TestLostMarkerBlocksBatches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		store := &losingStore{Store: f.videos}
		f = f.openProcess(buildOptions(f.options.Database, store))
		f.putObject("key", "old")
		store.lostID.Store(&f.getHead().OwnerMarkerIDs[0])
		f.submitRequest(f.buildPut("key", "new"), ErrUnavailable)

		replacedCount, err := ReplaceMarkers(t.Context(), f.options)
		requireSuccess(t, err)
		requireEqual(t, "replacedCount", replacedCount, 1)
		f.putObject("key", "new")
		f.requireEqualRebuild()
	})
}
