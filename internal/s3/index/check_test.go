package index

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

func (f *fixture) runCheck(options CheckOptions) CheckReport {
	f.t.Helper()
	time.Sleep(2 * time.Millisecond) // An ID has its time in milliseconds.
	report, err := f.Check(f.t.Context(), options)
	requireSuccess(f.t, err)
	return report
}

func testOrphans(t testing.TB, f *fixture) {
	nativeID := f.videos.AddVideo("image/png", []byte("not an extent"))
	f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
		_, duplicateErr := upload()
		videoID, err := upload()
		return videoID, errors.Join(duplicateErr, err)
	})
	f.putObject("key", "text")
	f.videos.setUploadHook(nil)
	f.putPart(f.createUpload("upload"), 1, "part", nil)
	lateRequest := f.buildPut("late", "text")

	requireEqual(t, "report", f.runCheck(CheckOptions{OrphanAge: DefaultOrphanAge, ShouldDeleteOrphans: true}),
		CheckReport{ObjectCount: 1, ExtentCount: 2, MissingExtents: []MissingExtent{}, Problems: []string{}})
	// The orphans are the late extent, and the duplicates of a segment and a marker.
	requireEqual(t, "orphanCount", f.runCheck(CheckOptions{}).OrphanCount, 3)
	requireEqual(t, "deletedOrphanCount", f.runCheck(CheckOptions{ShouldDeleteOrphans: true}).DeletedOrphanCount, 3)
	requireEqual(t, "orphanCount", f.runCheck(CheckOptions{}).OrphanCount, 0)

	f.submitRequest(lateRequest, model.ErrExtentExpired)
	requireSuccess(t, f.videos.Stat(t.Context(), nativeID))
	f.collectAllGarbage(2)
	f.requireEqualRebuild()
}

func testDamageIsReported(t testing.TB, f *fixture) {
	f.deleteSegment(f.putObject("key", "text").Version)
	videoID := f.requireText("key", "text").Extents[0].VideoID
	requireSuccess(t, f.videos.Delete(t.Context(), videoID))
	report := f.runCheck(CheckOptions{})
	requireEqual(t, "missingExtents", report.MissingExtents, []MissingExtent{{Bucket: testBucket, Key: "key", VideoID: videoID}})
	requireEqual(t, "problemCount", len(report.Problems), 1)

	f.putObject("key", "replacement")
	requireEqual(t, "problemCount", len(f.runCheck(CheckOptions{}).Problems), 1)
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	requireEqual(t, "problems", f.runCheck(CheckOptions{}).Problems, []string{})

	_, err := f.database.Execute(t.Context(), "DELETE FROM s3_videos")
	requireSuccess(t, err)
	requireEqual(t, "problemCount", len(f.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems), 1)
	f.requireText("key", "replacement")
}

func testUnregisteredCheckpoint(t testing.TB, f *fixture) {
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	f.putObject("key", "text")
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	c := &consistencyCheck{Index: f.Index, startedAt: time.Now(), orphanCutoff: time.Now(), extents: newExtentListing()}
	requireSuccess(t, errors.Join(c.listStore(t.Context()), c.checkRowsRepeatedly(t.Context())))
	for _, video := range c.inventory.videos {
		if video.Kind == journal.KindPage || video.Kind == journal.KindCheckpoint {
			video.UnixMillis -= 2 * DefaultOrphanAge.Milliseconds()
			requireEqual(t, "mayBeOrphan", c.mayBeOrphan(video), video.Sequence < c.start.Applied.Sequence)
		}
	}
}

func testForeignJournalStopsFsck(t testing.TB, f *fixture) {
	f.videos.AddVideo(videoid.ContentTypeS3Journal, []byte("segment of another index"))
	f.videos.AddVideo(videoid.ContentTypeS3Extent, []byte("extent of another index"))
	requireEqual(t, "problemCount", len(f.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems), 1)
	f.collectAllGarbage(1)
	requireEqual(t, "foreignCount", f.requireEqualRebuild().ForeignCount, 1)
}

func TestScansReadEachRowOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		const nameCount = 3*scanPageRowCount - 1 // With the bucket, the rows end exactly at the end of a page.
		f.preloadNames(nameCount)
		requireSuccess(t, f.OverwriteJournal(t.Context()))
		rebuilt, err := Rebuild(t.Context(), buildOptions(createSQLitePath(t), f.videos), RebuildOptions{AllowsMissingExtents: true})
		requireSuccess(t, err)
		requireEqual(t, "rebuiltCounts", [2]int{int(rebuilt.ObjectCount), rebuilt.MissingExtentCount}, [2]int{nameCount, nameCount})
		report := f.runCheck(CheckOptions{})
		requireEqual(t, "objectCount", report.ObjectCount, nameCount)
		requireEqual(t, "problems", report.Problems, []string{})
		requireEqual(t, "missingCount", len(report.MissingExtents), nameCount)
	})
}

// slowClockStore is a cluster as a command sees it whose own clock is two days ahead.
type slowClockStore struct{ Store }

func (slowClockStore) GetNodeTime(context.Context) (time.Time, error) {
	return time.Now().Add(-48 * time.Hour), nil
}

func TestCheckUnderAFastClockStoresNoFutureCutoff(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		options := f.options
		options.IsGateway, options.Store = false, slowClockStore{options.Store}
		f.openProcess(options).runCheck(CheckOptions{OrphanAge: DefaultOrphanAge, ShouldDeleteOrphans: true})
		if cutoff := time.UnixMilli(f.getHead().OrphanCutoffMillis); time.Since(cutoff) < 48*time.Hour {
			t.Errorf("cutoff=%s follows the time of the nodes", cutoff)
		}
	})
}

func TestRebuildTakesNoFutureCutoffFromAFastWriter(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.Close())
		rebuilt := f.openProcess(f.rebuildWith(slowClockStore{f.videos}, RebuildOptions{}, nil))
		if cutoff := time.UnixMilli(rebuilt.getHead().OrphanCutoffMillis); time.Since(cutoff) < 47*time.Hour {
			t.Errorf("cutoff=%s follows the time of the nodes", cutoff)
		}
	})
}
