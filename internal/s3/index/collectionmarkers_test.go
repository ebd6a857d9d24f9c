package index

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func refuseUpload(func() (string, error)) (string, error) { return "", client.ErrUnavailable }

func (f *fixture) collectWithoutDelay() {
	f.t.Helper()
	_, err := f.collectVideos(f.t.Context(), time.Now().Add(DefaultCollectionDelay+time.Minute), f.commitEmptyBatch)
	requireSuccess(f.t, err)
}

func TestCollectionInAFullStoreOutdatesAnEarlierCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "old")
		f.putObject("key", "new")
		f.videos.setUploadHook(refuseUpload)
		options := f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil)
		f.collectWithoutDelay()
		requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
		_, err := Open(t.Context(), options)
		requireError(t, err, ErrStaleDatabase)
	})
}

func TestRebuildWithATimeFollowsManyCollectionMarkers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "old")
		f.putObject("key", "new")
		database, err := f.verifyDatabase(t.Context())
		requireSuccess(t, err)
		for range 2*videoid.DerivedIDCount + 1 {
			requireSuccess(t, f.fenceWithoutBatch(t.Context(), database))
		}
		f.putObject("other", "text")
		requireSuccess(t, f.Close())
		rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil))
		rebuilt.putObject("later", "text")
		rebuilt.requireText("key", "old")
	})
}

func TestRebuiltDatabaseFreesAFullStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		f.putObject("key", "new")
		requireSuccess(t, f.Close())
		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			if countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent) > 1 {
				return refuseUpload(upload)
			}
			return upload()
		})
		rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil))
		// A round that meets the takeover's change of the markers fails, but only after it has freed the space.
		if _, err := rebuilt.collectVideos(t.Context(), time.Now().Add(DefaultCollectionDelay+time.Minute), rebuilt.commitEmptyBatch); err != nil {
			requireError(t, err, errRetiredMarker)
		}
		requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
		rebuilt.requireText("key", "new")
		rebuilt.submitRequest(buildDelete("key"), nil)
	})
}

func TestUnsubmittedExtentStaysWhileCollectionIsPaused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		requireSuccess(t, f.PauseCollection(t.Context(), time.Now().Add(time.Hour)))
		_, err := f.database.Execute(t.Context(), "ALTER TABLE s3_head RENAME TO s3_unavailable_head")
		requireSuccess(t, err)
		time.Sleep(time.Minute)
		f.submitRequest(f.buildPut("key", "text"), ErrUnavailable)
		requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
	})
}
