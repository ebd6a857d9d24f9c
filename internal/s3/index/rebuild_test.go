package index

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// minJournalVideoCount counts a checkpoint's record and page, the segment at its start and the markers.
const minJournalVideoCount = 3 + markerCount + 1 + tiebreakerCount

// requireEqualRebuild checks that a rebuild reproduces the rows, the usage and the reference counts.
func (f *fixture) requireEqualRebuild() RebuildReport {
	f.t.Helper()
	options, report := f.rebuildCopy()
	database, err := sqldb.Open(options.Database)
	requireSuccess(f.t, err)
	defer database.Close()
	requireEqual(f.t, "tables", dumpTables(f.t, database, "s3_rows"), dumpTables(f.t, f.database, "s3_rows"))
	requireEqual(f.t, "counters", readCounters(f.t, database), readCounters(f.t, f.database))
	return report
}

// readCounters returns the reference counts and usages that are not 0.
func readCounters(t testing.TB, database sqldb.Database) counterDeltas {
	counters := counterDeltas{referenceCounts: map[string]int64{}, usages: map[int64]Usage{}}
	dump := dumpTables(t, database, "s3_videos", "s3_usage")
	for values := dump["s3_videos"]; len(values) > 0; values = values[columnCounts["s3_videos"]:] {
		if count := values[1].(int64); count != 0 {
			counters.referenceCounts[videoid.ID(values[0].([]byte)).String()] = count / format.ReferenceCountUnit
		}
	}
	for values := dump["s3_usage"]; len(values) > 0; values = values[columnCounts["s3_usage"]:] {
		usage := Usage{values[1].(int64), values[2].(int64), values[3].(int64), values[4].(int64)}
		if usage != (Usage{}) {
			counters.usages[values[0].(int64)] = usage
		}
	}
	return counters
}

func (f *fixture) deleteSegment(sequence int64) {
	inventory, err := f.readInventory(f.t.Context(), nil)
	requireSuccess(f.t, err)
	for _, video := range inventory.videos {
		if video.Kind == journal.KindSegment && video.Sequence == sequence {
			requireSuccess(f.t, f.videos.Delete(f.t.Context(), video.ID))
		}
	}
}

func testInitialization(t testing.TB, f *fixture) {
	requireError(t, Initialize(t.Context(), f.options), ErrInitialized)
	_, err := Rebuild(t.Context(), f.options, RebuildOptions{})
	requireError(t, err, ErrInitialized)

	options := buildOptions(f.createDatabase(t), f.videos)
	_, err = Open(t.Context(), options)
	requireError(t, err, ErrNotInitialized)
	requireError(t, Initialize(t.Context(), options), ErrJournalExists)

	options.NamesKey = bytes.ToUpper(testNamesKey)
	_, err = Rebuild(t.Context(), options, RebuildOptions{})
	requireError(t, err, ErrWrongKey)
	options.Database = f.options.Database
	options.IsGateway = false
	_, err = Open(t.Context(), options)
	requireError(t, err, ErrWrongKey)

	options.NamesKey = testNamesKey
	_, err = f.database.Execute(t.Context(), "UPDATE s3_schema SET version = version + 1")
	requireSuccess(t, err)
	_, err = Open(t.Context(), options)
	requireError(t, err, ErrUnknownSchema)
}

func testRebuild(t testing.TB, f *fixture) {
	f.putObjects([]string{"a", "b", "c"})
	f.submitRequest(buildCopy("copy", "a", f.requireText("a", "a")), nil)
	f.submitRequest(buildDelete("a", "b"), nil)
	f.putPart(f.createUpload("upload"), 1, "part", nil)
	requireEqual(t, "objectCount", f.requireEqualRebuild().ObjectCount, 2)

	previous := f.putObject("previous", "text")
	last := f.putObject("last", "text")
	f.deleteSegment(previous.Version)
	options := buildOptions(f.createDatabase(t), f.videos)
	_, err := Rebuild(t.Context(), options, RebuildOptions{})
	requireError(t, err, journal.ErrGap)
	f.deleteSegment(last.Version)
	_, err = Rebuild(t.Context(), options, RebuildOptions{})
	requireError(t, err, journal.ErrGap)

	report, err := Rebuild(t.Context(), options, RebuildOptions{Until: previous.ModifiedAt.Add(-time.Millisecond)})
	requireSuccess(t, err)
	requireEqual(t, "sequence", report.Sequence, previous.Version-1)
	requireSuccess(t, f.Close())
	f.deleteSegment(report.Sequence) // An upload that was not acknowledged may be lost.
	rebuilt := f.openProcess(options)
	rebuilt.putObject("new", "text")
	rebuilt.requireEqualRebuild()
}

func testRebuildDiscardsLaterBatches(t testing.TB, f *fixture) {
	until := f.putObject("kept", "text").ModifiedAt
	f.putObject("discarded", "text")
	options := buildOptions(f.createDatabase(t), f.videos)
	_, err := Rebuild(t.Context(), options, RebuildOptions{Until: until})
	requireSuccess(t, err)
	options.IsGateway = false
	rebuilt := f.openProcess(options)
	requireEqual(t, "problems", rebuilt.runCheck(CheckOptions{}).Problems, []string{})
	rebuilt.requireText("discarded", "")
	rebuilt.putObject("new", "text")
	rebuilt.requireEqualRebuild()
}

func testCheckpoint(t testing.TB, f *fixture) {
	f.putObjects([]string{"a", "b", "c"})
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	f.putObject("d", "d")

	// These batches follow the scan, and precede the record.
	f.videos.pageHook.Store(new(func() {
		f.submitRequest(buildDelete("a"), nil)
		f.putObject("e", "e")
	}))
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	f.collectAllGarbage(4)
	requireEqual(t, "journalVideoCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Journal), minJournalVideoCount+2)
	report := f.requireEqualRebuild()
	requireEqual(t, "videoCounts", [2]int{report.PageCount, report.SegmentCount}, [2]int{1, 3})
}

func testRestoredBackup(t testing.TB, f *fixture) {
	backup := dumpTables(t, f.database)
	f.putObject("key", "text")
	requireSuccess(t, f.Close())
	database, err := sqldb.Open(f.options.Database)
	requireSuccess(t, err)
	defer database.Close()
	restoreTables(t, database, backup)

	_, err = Open(t.Context(), f.options)
	requireError(t, err, ErrStaleDatabase)
	_, err = Rebuild(t.Context(), f.options, RebuildOptions{})
	requireSuccess(t, err)
	f.openProcess(f.options).requireText("key", "text")
}

func (f *fixture) requireFenced() {
	f.t.Helper()
	f.submitRequest(f.buildPut("refused", "text"), ErrUnavailable)
	time.Sleep(cacheValidity)
	requireError(f.t, f.CheckHealth(f.t.Context()), ErrStaleDatabase)
}

func testRebuildFencesOriginal(_ testing.TB, f *fixture) {
	options, _ := f.rebuildCopy()
	rebuilt := f.openProcess(options)
	rebuilt.putObject("key", "text")
	f.requireFenced()
	rebuilt.requireEqualRebuild()
}

func testOriginalFencesRebuild(t testing.TB, f *fixture) {
	options, _ := f.rebuildCopy()
	options.IsGateway = false // A gateway would take over.
	rebuilt := f.openProcess(options)
	f.putObject("key", "text")
	rebuilt.requireOutdated("key")
	rebuilt.requireFenced()
	_, err := Open(t.Context(), buildOptions(options.Database, f.videos))
	requireError(t, err, ErrStaleDatabase)
	f.putObject("other", "text")
	f.requireEqualRebuild()
}

// pausingStore runs an action from pauses between a Stat and its response.
type pausingStore struct {
	Store
	pauses chan func()
}

func (s pausingStore) Stat(ctx context.Context, videoID string) error {
	err := s.Store.Stat(ctx, videoID)
	select {
	case action := <-s.pauses:
		action()
	default:
	}
	return err
}

func testRebuildFencesPausedWriter(t testing.TB, f *fixture) {
	requireSuccess(t, f.Close())
	store := pausingStore{f.videos, make(chan func(), 1)}
	f = f.openProcess(buildOptions(f.options.Database, store))
	f.putObject("key", "first")
	options, _ := f.rebuildCopy()
	options.IsGateway = false // A gateway would take over before the pause.
	rebuilt := f.openProcess(options)
	store.pauses <- func() { rebuilt.putObjects([]string{"key"}) }
	f.requireFenced()
	rebuilt.requireEqualRebuild()
}

func testUnjournaledRowIsHidden(t testing.TB, f *fixture) {
	f.putObject("key", "first")
	hasFailed := make(chan struct{})
	reportFailure := sync.OnceFunc(func() { close(hasFailed) })
	f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
		defer reportFailure()
		_, err := upload()
		return "", errors.Join(err, client.ErrUnavailable)
	})
	putErrors := make(chan error)
	go func() {
		_, err := f.Submit(t.Context(), f.buildPut("key", "second"))
		putErrors <- err
	}()
	<-hasFailed
	time.Sleep(2 * cacheValidity)
	f.requireText("key", "first")

	f.videos.setUploadHook(nil)
	requireSuccess(t, <-putErrors)
	f.requireText("key", "second")
	f.requireEqualRebuild()
}

func TestBatchesAndPagesAreSplit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		const extentCount = 250
		object := model.Object{Summary: model.Summary{SizeBytes: extentCount * model.MaxInlineBytes}}
		for range extentCount {
			object.Extents = append(object.Extents, model.Extent{SizeBytes: model.MaxInlineBytes, Inline: make([]byte, model.MaxInlineBytes)})
		}
		object.Version = f.submitRequest(model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: "source", Object: object}}, nil).Version
		var copies sync.WaitGroup
		for _, key := range "abcdefghijkl" {
			copies.Go(func() { f.submitRequest(buildCopy(string(key), "source", &object), nil) })
		}
		copies.Wait()
		requireEqual(t, "sequence", f.getHead().Applied.Sequence, object.Version+2)
		requireSuccess(t, f.WriteCheckpoint(t.Context()))
		requireEqual(t, "pageCount", f.requireEqualRebuild().PageCount, 2)
	})
}

func TestSQLiteAdmitsOneGateway(t *testing.T) {
	f := newFixture(t, createSQLitePath)
	_, err := Open(t.Context(), f.options)
	requireError(t, err, errSecondGateway)
}

func TestRebuildReleasesNothingForAnUnacknowledgedCheckpoint(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			videoID, err := upload()
			if len(f.listJournalVideos(journal.KindCheckpoint)) > 0 {
				return "", errInjected
			}
			return videoID, err
		})
		requireError(t, f.WriteCheckpoint(t.Context()), errInjected)
		f.videos.setUploadHook(nil)
		requireSuccess(t, f.Close())
		rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil))
		rebuilt.runCheck(CheckOptions{ShouldDeleteOrphans: true})
		rebuilt.collectAllGarbage(1)
		// The only replica of the failed upload is lost.
		requireSuccess(t, f.videos.Delete(t.Context(), f.listJournalVideos(journal.KindCheckpoint)[0].ID))
		rebuilt.requireEqualRebuild()
	})
}

func TestRebuiltDatabaseHidesABatchThatMayNotBeDurable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("acknowledged", "text")
		openWithoutWriter := func(rebuildOptions RebuildOptions) *fixture {
			store := &deletionRefusingStore{Store: f.videos}
			store.isRefusing.Store(true)
			return f.openProcess(f.rebuildWith(store, rebuildOptions, nil))
		}
		openWithoutWriter(RebuildOptions{}).requireText("acknowledged", "text")

		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			_, _ = upload()
			return "", errInjected
		})
		f.submitRequest(f.buildPut("failed", "text"), ErrUnavailable)
		requireSuccess(t, f.Close())
		openWithoutWriter(RebuildOptions{}).requireText("failed", "")
		rebuilt := openWithoutWriter(RebuildOptions{Until: time.Now()})
		rebuilt.requireText("acknowledged", "text")
		_, err := rebuilt.Lookup(t.Context(), testBucket, "failed")
		requireError(t, err, errInheritedBatch)
	})
}

func TestRebuildFollowsATakeoverWhoseMarkersAreGone(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		// A takeover has deleted the owner marker. Its own markers may have a lower epoch, or be deleted too.
		_, err := f.deleteVideos(t.Context(), append(f.getHead().OwnerMarkerIDs, f.getHead().TiebreakerIDs[0]...))
		requireSuccess(t, err)
		f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil)).putObject("other", "text")
	})
}

func TestMarkersAreReplacedDespiteALostSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		store := damagedStore{damagedStore{f.videos, f.getHead().MarkerIDs[0]}, f.listJournalVideos(journal.KindSegment)[0].ID}
		options := buildOptions(f.options.Database, store)
		_, err := ReplaceMarkers(t.Context(), options)
		requireSuccess(t, err)
		f = f.openProcess(options)
		f.putObject("other", "text")
		requireSuccess(t, f.WriteCheckpoint(t.Context()))
		f.requireEqualRebuild()
	})
}

func TestRebuildWithoutWritesServesAKeyOfAFailedBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "acknowledged")
		requireSuccess(t, f.Close())
		store := &deletionRefusingStore{Store: f.videos}
		store.isRefusing.Store(true)
		f = f.openProcess(buildOptions(f.options.Database, store))
		f.submitRequest(f.buildPut("key", "failed"), ErrUnavailable)
		requireSuccess(t, f.Close())
		rebuilt := f.openProcess(f.rebuildWith(store, RebuildOptions{}, nil))
		rebuilt.requireText("key", "acknowledged")
		store.isRefusing.Store(false)
		rebuilt.awaitJournaledTerm()
		rebuilt.requireText("key", "acknowledged")
		rebuilt.requireEqualRebuild()
	})
}
