package index

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// collectAllGarbage runs collection as if Options.CollectionDelay had passed.
func (f *fixture) collectAllGarbage(expectedExtentCount int) {
	f.t.Helper()
	_, err := f.collectVideos(f.t.Context(), time.Now().Add(DefaultCollectionDelay), skipFence)
	requireSuccess(f.t, err)
	requireEqual(f.t, "extentCount", countVideos(f.t, f.videos.Store, videoid.ContentTypeS3Extent), expectedExtentCount)
}

func (f *fixture) setLifecycle(rules ...model.LifecycleRule) {
	f.submitRequest(model.Request{UpdateBucket: &model.UpdateBucket{Name: testBucket, Fields: model.FieldLifecycle, Settings: model.BucketSettings{Lifecycle: rules}}}, nil)
}

// getLaterCalendar returns the first calendar in which a row that is written now has ageDays.
func getLaterCalendar(ageDays int) calendar {
	return calendar{time.Now().Add(time.Duration(ageDays+1)*DefaultDayDuration - time.Millisecond), DefaultDayDuration}
}

func testCollection(t testing.TB, f *fixture) {
	f.putObject("source", "shared")
	f.submitRequest(buildCopy("copy", "source", f.requireText("source", "shared")), nil)
	f.submitRequest(buildCopy("copy", "copy", f.requireText("copy", "shared")), nil)
	f.putObject("source", "replacement")
	f.collectAllGarbage(2)
	f.requireText("copy", "shared")

	f.submitRequest(buildDelete("copy"), nil)
	requireSuccess(t, f.collectGarbage(t.Context()))
	requireSuccess(t, f.PauseCollection(t.Context(), time.Now().Add(time.Hour)))
	f.collectAllGarbage(2)
	requireSuccess(t, f.PauseCollection(t.Context(), time.Now()))
	f.collectAllGarbage(1)
	f.requireText("source", "replacement")
	requireEqual(t, "videoRowCount", len(dumpTables(t, f.database, "s3_videos")["s3_videos"])/columnCounts["s3_videos"], 1)
}

// deletionRefusingStore fails every Delete while isRefusing is set.
type deletionRefusingStore struct {
	Store
	isRefusing atomic.Bool
}

func (s *deletionRefusingStore) Delete(ctx context.Context, videoID string) error {
	if s.isRefusing.Load() {
		return client.ErrUnavailable
	}
	return s.Store.Delete(ctx, videoID)
}

func testRefusedDeletions(t testing.TB, f *fixture) {
	requireSuccess(t, f.Close())
	store := &deletionRefusingStore{Store: f.videos}
	f = f.openProcess(buildOptions(f.options.Database, store))
	f.putObject("key", "first")
	f.putObject("key", "second")
	store.isRefusing.Store(true)
	_, err := f.collectVideos(t.Context(), time.Now().Add(DefaultCollectionDelay), skipFence)
	requireError(t, err, client.ErrUnavailable)

	store.isRefusing.Store(false)
	f.collectAllGarbage(2)
	videoCount, err := f.collectVideos(t.Context(), time.Now().Add(2*DefaultCollectionDelay), skipFence)
	requireSuccess(t, err)
	requireEqual(t, "videoCount", videoCount, 1)
	f.requireText("key", "second")
}

func testLifecycle(t testing.TB, f *fixture) {
	f.setLifecycle(
		model.LifecycleRule{Prefix: "stories/", ExpirationDays: 10},
		model.LifecycleRule{Prefix: "stories/short/", ExpirationDays: 3},
		model.LifecycleRule{Prefix: "disabled/", ExpirationDays: 1, IsDisabled: true},
		model.LifecycleRule{Prefix: "long/", ExpirationDays: math.MaxInt32},
		model.LifecycleRule{AbortUploadDays: 1},
	)
	f.putObjects([]string{"stories/a", "stories/short/a", "disabled/a", "long/a", "other"})
	requireSuccess(t, f.expireRows(t.Context(), getLaterCalendar(1)))
	f.collectAllGarbage(5)
	requireSuccess(t, f.expireRows(t.Context(), getLaterCalendar(3)))
	f.collectAllGarbage(4)
	f.requireText("stories/short/a", "")

	scannedRows, err := readRange(t.Context(), f.database, scanSummariesStatement, rowkey.GetPrefixRange(rowkey.KindObject), 10)
	requireSuccess(t, err)
	f.putObject("stories/a", "replaced after the scan")
	requireSuccess(t, f.expireObjects(t.Context(), getLaterCalendar(100), scannedRows))
	f.requireText("stories/a", "replaced after the scan")
	requireSuccess(t, f.expireRows(t.Context(), getLaterCalendar(100)))
	f.requireText("stories/a", "")
	f.collectAllGarbage(3)
}

func testUploadExpiry(t testing.TB, f *fixture) {
	f.setLifecycle(model.LifecycleRule{Prefix: "early", AbortUploadDays: 3}, model.LifecycleRule{Prefix: "late", AbortUploadDays: 30})
	names := map[string]model.UploadName{}
	for _, key := range []string{"early", "default", "late", "completed"} {
		names[key] = f.createUpload(key)
		f.putPart(names[key], 1, "text", nil)
	}
	f.submitRequest(buildCompletion(names["completed"], model.CompletedPart{Number: 1, ETag: "text"}), nil)
	for _, step := range []struct{ ageDays, expectedExtentCount int }{{1, 4}, {3, 3}, {7, 2}} {
		requireSuccess(t, f.expireRows(t.Context(), getLaterCalendar(step.ageDays)))
		f.collectAllGarbage(step.expectedExtentCount)
	}
	_, err := f.GetUpload(t.Context(), names["completed"])
	requireError(t, err, model.ErrNoSuchUpload)
	f.requireText("completed", "text")

	f.submitRequest(buildDelete("completed"), nil)
	f.submitRequest(model.Request{DeleteBucket: &model.DeleteBucket{Name: testBucket}}, nil)
	requireSuccess(t, f.expireRows(t.Context(), getLaterCalendar(0)))
	f.collectAllGarbage(0)
}

func TestAgeIsCountedToMidnight(t *testing.T) {
	createdAt := time.Date(2030, 1, 15, 10, 30, 0, 0, time.UTC)
	midnight := time.Date(2030, 1, 19, 0, 0, 0, 0, time.UTC)
	requireEqual(t, "ageDays", calendar{midnight.Add(-time.Second), DefaultDayDuration}.getAgeDays(createdAt), 2)
	requireEqual(t, "ageDays", calendar{midnight, DefaultDayDuration}.getAgeDays(createdAt), 3)
}

func TestMaintenanceRunsWithoutCommands(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		options := f.options
		options.DayDuration = 2 * time.Second
		options.CollectionDelay = time.Second
		f = f.openProcess(options)
		f.setLifecycle(model.LifecycleRule{Prefix: "stories/", ExpirationDays: 1})
		f.putObjects([]string{"stories/a", "kept"})
		time.Sleep((checkpointDays + 2) * options.DayDuration)

		f.requireText("stories/a", "")
		requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
		const collectionBatchCount = 2
		requireEqual(t, "journalVideoCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Journal), minJournalVideoCount+collectionBatchCount)
	})
}

// skipFence lets a test collect without batches, whose segments it would have to count.
func skipFence(context.Context) error { return nil }

func TestCollectionOutdatesARebuiltCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "text")
		f.submitRequest(buildDelete("key"), nil)
		options := f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil)
		time.Sleep(DefaultCollectionDelay + time.Minute)
		requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 0)
		_, err := Open(t.Context(), options)
		requireError(t, err, ErrStaleDatabase)
	})
}

func TestRefusedCheckpointKeepsNoPages(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.preloadNames(1)
		requireError(t, f.WriteCheckpoint(t.Context()), errDifferentRows)
		f.collectAllGarbage(0)
		requireEqual(t, "pageCount", len(f.listJournalVideos(journal.KindPage)), 0)
	})
}

func TestCollectionFreesAFullStore(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runInBubble(t, func(t *testing.T) {
			f := newFixture(t, createSQLitePath)
			f.putObject("key", "old")
			f.putObject("key", "new")
			f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
				if countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent) > 1 {
					return "", client.ErrUnavailable
				}
				return upload()
			})
			f.submitRequest(buildDelete("absent"), ErrUnavailable)
			if isRestarted { // The new server cannot upload the markers of its takeover.
				requireSuccess(t, f.Close())
				f = f.promoteCopy(dumpTables(t, f.openDatabase())).startGateway()
			}
			time.Sleep(DefaultCollectionDelay + time.Minute)
			requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
			f.submitRequest(buildDelete("key"), nil)
		})
	}
}
