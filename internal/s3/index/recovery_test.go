package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

func (f *fixture) listJournalVideos(kind journal.Kind) (videos []journal.Video) {
	inventory, err := f.readInventory(f.t.Context(), nil)
	requireSuccess(f.t, err)
	for _, video := range inventory.videos {
		if video.Kind == kind {
			videos = append(videos, video)
		}
	}
	return videos
}

// rebuildWith rebuilds the index of store in a new database.
func (f *fixture) rebuildWith(store Store, rebuildOptions RebuildOptions, expectedErr error) Options {
	f.t.Helper()
	options := buildOptions(f.createDatabase(f.t), store)
	_, err := Rebuild(f.t.Context(), options, rebuildOptions)
	requireError(f.t, err, expectedErr)
	return options
}

// awaitJournaledTerm waits until the gateway has taken over, and has stored its first segment.
func (f *fixture) awaitJournaledTerm() {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if current := f.getHead(); !current.awaitsTakeover() && current.hasJournaledTerm() {
			return
		}
		if time.Now().After(deadline) {
			f.t.Fatal("the gateway does not take over")
		}
	}
}

// putBeforeInstant returns a time that follows the batch of the write, and precedes every later one.
func (f *fixture) putBeforeInstant(key, text string) time.Time {
	f.putObject(key, text)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now()
}

// payloadDamagingStore delivers only the header of the videos that isDamaged selects.
type payloadDamagingStore struct {
	Store
	isDamaged func(videoID string) bool
}

func (s payloadDamagingStore) ReadPrefix(ctx context.Context, videoID string, maxBytes int64) ([]byte, error) {
	if maxBytes < 0 && s.isDamaged(videoID) {
		return nil, client.ErrUnavailable
	}
	return s.Store.ReadPrefix(ctx, videoID, maxBytes)
}

func testFailedRebuildKeepsDatabase(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	requireSuccess(t, errors.Join(f.WriteCheckpoint(t.Context()), f.Close()))
	pageID := f.listJournalVideos(journal.KindPage)[0].ID
	options := buildOptions(f.options.Database, payloadDamagingStore{f.videos, func(videoID string) bool { return videoID == pageID }})
	_, err := Rebuild(t.Context(), options, RebuildOptions{ShouldReplace: true})
	requireError(t, err, client.ErrUnavailable)

	f = f.openProcess(options)
	f.requireText("key", "text")
	requireEqual(t, "problemCount", len(f.runCheck(CheckOptions{}).Problems), 1)
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	requireEqual(t, "problems", f.runCheck(CheckOptions{}).Problems, []string{})
}

func testDiscardIsJournaled(t testing.TB, f *fixture) {
	until := f.putBeforeInstant("key", "text")
	f.submitRequest(buildDelete("key"), nil)
	for keyIndex := range 5 {
		f.putObject(fmt.Sprint(keyIndex), "text")
	}
	requireSuccess(t, f.Close())
	rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil))
	rebuilt.awaitJournaledTerm()
	rebuilt.requireText("key", "text")
	rebuilt.requireEqualRebuild()

	// The discarded segments make no checkpoint due, and fsck deletes them with their extents.
	requireSuccess(t, rebuilt.WriteCheckpoint(t.Context()))
	requireEqual(t, "registeredCount", len(dumpTables(t, rebuilt.database, "s3_journal")["s3_journal"]), 3*columnCounts["s3_journal"])
	rebuilt.runCheck(CheckOptions{ShouldDeleteOrphans: true})
	rebuilt.collectAllGarbage(1)
	for _, segment := range rebuilt.listJournalVideos(journal.KindSegment) {
		requireEqual(t, "isDiscarded", segment.Epoch < rebuilt.getHead().Lineage.Term, false)
	}
	rebuilt.requireEqualRebuild()
}

func testUntilNeedsExtents(t testing.TB, f *fixture) {
	until := f.putBeforeInstant("key", "old")
	f.putObject("key", "new")
	f.collectAllGarbage(1)
	requireSuccess(t, f.Close())
	_, err := Rebuild(t.Context(), f.options, RebuildOptions{Until: until, ShouldReplace: true})
	requireError(t, err, errMissingExtent)

	// The newer version is the only one with bytes, so fsck spares it.
	rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{Until: until, AllowsMissingExtents: true}, nil))
	report := rebuilt.runCheck(CheckOptions{ShouldDeleteOrphans: true})
	requireEqual(t, "counts", [2]int{len(report.MissingExtents), report.DeletedOrphanCount}, [2]int{1, 0})
}

func testPauseSurvivesRebuild(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	requireSuccess(t, f.PauseCollection(t.Context(), time.Now().Add(time.Hour)))
	f.submitRequest(buildDelete("key"), nil)
	requireSuccess(t, errors.Join(f.WriteCheckpoint(t.Context()), f.Close()))
	rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil))
	rebuilt.awaitJournaledTerm()
	rebuilt.collectAllGarbage(1)
	requireSuccess(t, rebuilt.PauseCollection(t.Context(), time.UnixMilli(0)))
	rebuilt.collectAllGarbage(0)
}

func testGarbageSurvivesRebuild(t testing.TB, f *fixture) {
	const key = "private-name"
	f.putObject(key, "text")
	f.submitRequest(buildDelete(key), nil)
	requireSuccess(t, errors.Join(f.WriteCheckpoint(t.Context()), f.Close()))
	rebuilt := f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil))
	rebuilt.awaitJournaledTerm()
	requireSuccess(t, rebuilt.writeCheckpointIfDue(t.Context()))
	rebuilt.collectAllGarbage(0)
	for _, video := range append(f.listJournalVideos(journal.KindSegment), f.listJournalVideos(journal.KindPage)...) {
		payload, err := f.downloadEncodedPayload(t.Context(), video.ID)
		requireSuccess(t, err)
		requireEqual(t, "hasDeletedName", bytes.Contains(payload, []byte(key)), false)
	}
}

func testLostLastSegment(t testing.TB, f *fixture) {
	f.deleteSegment(f.putObject("key", "text").Version)
	f.rebuildWith(f.videos, RebuildOptions{}, journal.ErrGap)
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	f.collectAllGarbage(1)
	f.requireEqualRebuild()
}

func testRowsDifferFromJournal(t testing.TB, f *fixture) {
	f.putObjects([]string{"a", "b", "c"})
	requireSuccess(t, f.WriteCheckpoint(t.Context()))
	f.putObject("d", "d")
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	for _, key := range []string{"b", "d"} { // One row is in a page, and the other in a segment.
		lostRow := format.ChangeSet{Rows: []format.Row{{Key: rowkey.EncodeObjectKey(bucket.ID, key)}}}
		requireSuccess(t, applyChanges(t.Context(), f.database, lostRow, map[string]format.Row{}))
		requireError(t, f.WriteCheckpoint(t.Context()), errDifferentRows)
		requireEqual(t, "problemCount", len(f.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems), 1)
		requireSuccess(t, f.OverwriteJournal(t.Context()))
		requireEqual(t, "problems", f.runCheck(CheckOptions{}).Problems, []string{})
		f.putObject("d", "d")
	}
}

func testWriterDecidesOrphans(_ testing.TB, f *fixture) {
	f.putObject("key", "text")
	current := f.getHead()
	for _, videoID := range []string{
		f.requireText("key", "text").Extents[0].VideoID, f.listJournalVideos(journal.KindSegment)[0].ID,
		current.OwnerMarkerIDs[0], current.TiebreakerIDs[0][0],
	} {
		f.submitRequest(model.Request{Barrier: &model.Barrier{OrphanIDs: []string{videoID}}}, evaluator.ErrOrphanInUse)
	}
}

// listingHookStore yields the videos that existed both before and after hook, as a listing does that passes each new
// video's position before its upload, and reaches that of each deleted one afterwards.
type listingHookStore struct {
	Store
	hook func()
}

func (s listingHookStore) List(ctx context.Context) iter.Seq2[client.Video, error] {
	earlierIDs := videoIDSet{}
	for video, err := range s.Store.List(ctx) {
		earlierIDs[video.ID] = err == nil
	}
	s.hook()
	return func(yield func(client.Video, error) bool) {
		for video, err := range s.Store.List(ctx) {
			if earlierIDs[video.ID] && !yield(video, err) {
				return
			}
		}
	}
}

func TestRebuildBesideWriterIsOutdated(t *testing.T) {
	for batchCount := 1; batchCount <= markerCount+1; batchCount++ {
		runInBubble(t, func(t *testing.T) {
			f := newFixture(t, createSQLitePath)
			store := listingHookStore{f.videos, func() {
				for range batchCount {
					f.putObject("key", "text")
				}
			}}
			for _, rebuildOptions := range []RebuildOptions{{}, {Until: time.Now()}} {
				options := f.rebuildWith(store, rebuildOptions, nil)
				_, err := Open(t.Context(), buildOptions(options.Database, f.videos))
				requireError(t, err, ErrStaleDatabase)
			}
			_, err := Rebuild(t.Context(), buildOptions(f.options.Database, store), RebuildOptions{ShouldReplace: true})
			requireError(t, err, errConcurrentWriter)
			f.putObject("other", "text")
		})
	}
}

func TestOverlappingRebuildsKeepTheFirstResult(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		options := buildOptions(createSQLitePath(t), f.videos)
		overtaken := buildOptions(options.Database, listingHookStore{f.videos, func() {
			_, err := Rebuild(t.Context(), options, RebuildOptions{})
			requireSuccess(t, err)
		}})
		_, err := Rebuild(t.Context(), overtaken, RebuildOptions{})
		requireError(t, err, errConcurrentWriter)
		f.openProcess(options).requireText("key", "text")
	})
}

func TestConcurrentInitializationsLeaveOneIndex(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newEmptyCluster(t)
		first := buildOptions(createSQLitePath(t), f.videos)
		second := buildOptions(createSQLitePath(t), listingHookStore{f.videos, func() { _ = Initialize(t.Context(), first) }})
		requireError(t, Initialize(t.Context(), second), ErrJournalExists)
		_, err := Open(t.Context(), buildOptions(second.Database, f.videos))
		requireError(t, err, ErrNotInitialized)
		f = f.openProcess(first)
		f.submitRequest(model.Request{CreateBucket: &model.CreateBucket{Name: testBucket}}, nil)
		f.requireEqualRebuild()
	})
}

func TestUntilPassesUnreadableLaterSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "text")
		f.putObject("later", "first")
		f.putObject("later", "second")
		requireSuccess(t, f.Close())
		for _, segment := range f.listJournalVideos(journal.KindSegment) {
			if segment.UnixMillis > until.UnixMilli() {
				for _, store := range []Store{
					damagedStore{f.videos, segment.ID},
					payloadDamagingStore{f.videos, func(videoID string) bool { return videoID == segment.ID }},
				} {
					_, err := Rebuild(t.Context(), buildOptions(createSQLitePath(t), store), RebuildOptions{})
					requireEqual(t, "isRefused", errors.Is(err, journal.ErrGap) || errors.Is(err, client.ErrUnavailable), true)
					options := f.rebuildWith(store, RebuildOptions{Until: until}, nil)
					options.IsGateway = false
					f.openProcess(options).requireText("key", "text")
				}
			}
		}
	})
}

func TestFsckBesideCheckpointFindsNoGap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		options := f.options
		options.IsGateway = false
		options.Store = listingHookStore{f.videos, func() {
			requireSuccess(t, f.WriteCheckpoint(t.Context()))
			f.collectAllGarbage(1)
		}}
		requireEqual(t, "problems", f.openProcess(options).runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems, []string{})
		f.requireEqualRebuild()
	})
}

func TestCheckpointIsReadBackBeforeItReleasesTheJournal(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		for _, kind := range []journal.Kind{journal.KindPage, journal.KindCheckpoint, journal.KindSegment} {
			damaged := f.openProcess(buildOptions(f.options.Database, payloadDamagingStore{f.videos, func(videoID string) bool {
				video, _ := f.videos.ReadPrefix(t.Context(), videoID, -1)
				header, _ := f.key.DecodeHeader(video)
				return header.Kind == kind
			}}))
			requireError(t, damaged.WriteCheckpoint(t.Context()), client.ErrUnavailable)
			segmentCount := len(f.listJournalVideos(journal.KindSegment))
			damaged.collectAllGarbage(1)
			requireEqual(t, "segmentCount", len(f.listJournalVideos(journal.KindSegment)), segmentCount)
			requireSuccess(t, damaged.Close())
		}
	})
}

func TestSkippedMarkerDoesNotKeepACopyValid(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "old")
		store := damagedStore{f.videos, f.getHead().MarkerIDs[0]}
		options := f.rebuildWith(store, RebuildOptions{SkipsUnreadableMarkers: true}, nil)
		f.putObject("key", "new") // The marker is readable for this gateway.
		_, err := Open(t.Context(), options)
		requireError(t, err, ErrStaleDatabase)
	})
}

func TestLostTiebreakerBlocksNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		store := damagedStore{f.videos, f.getHead().TiebreakerIDs[0][0]}
		f.openProcess(f.rebuildWith(store, RebuildOptions{}, nil)).putObject("key", "text")
	})
}

func newEmptyCluster(t testing.TB) *fixture {
	return &fixture{t: t, videos: &hookedStore{Store: indextest.NewStore()}, createDatabase: createSQLitePath}
}

// importVideos copies the videos of source that f has never had, and returns the time of that export.
func (f *fixture) importVideos(source *fixture) time.Time {
	defer time.Sleep(2 * time.Millisecond)
	for listed, err := range source.videos.List(f.t.Context()) {
		requireSuccess(f.t, err)
		if errors.Is(f.videos.Stat(f.t.Context(), listed.ID), client.ErrNotFound) {
			video, err := source.videos.ReadPrefix(f.t.Context(), listed.ID, -1)
			requireSuccess(f.t, err)
			f.videos.ImportVideo(listed.ID, video)
		}
	}
	return time.Now()
}

func TestSecondImportRestoresTheNewerNames(t *testing.T) {
	for _, usesManifest := range []bool{true, false} {
		runInBubble(t, func(t *testing.T) {
			source := newFixture(t, createSQLitePath)
			source.putObject("key", "old")
			destination := newEmptyCluster(t)
			importNames := func() RebuildOptions {
				until := destination.importVideos(source)
				if usesManifest {
					return RebuildOptions{ExportedIDs: source.listJournalIDs()}
				}
				return RebuildOptions{Until: until}
			}
			first := destination.openProcess(destination.rebuildWith(destination.videos, importNames(), nil))
			first.runCheck(CheckOptions{ShouldDeleteOrphans: true})
			if !usesManifest {
				requireSuccess(t, source.commitEmptyBatch(t.Context())) // Until also discards the next batch.
			}
			source.putObject("key", "new")
			options := importNames()
			requireEqual(t, "problemCount", len(first.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems), 1)
			requireSuccess(t, first.Close())
			second := destination.openProcess(destination.rebuildWith(destination.videos, options, nil))
			second.requireText("key", "new")
			second.awaitJournaledTerm()
			second.requireEqualRebuild()
		})
	}
}

func TestRebuildRefusesTwoBranchesWithChanges(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		destination := newEmptyCluster(t)
		first := destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{Until: destination.importVideos(source)}, nil))
		first.putObject("key", "destination")
		requireSuccess(t, errors.Join(first.WriteCheckpoint(t.Context()), first.Close()))
		source.putObject("key", "source")
		until := destination.importVideos(source)
		destination.rebuildWith(destination.videos, RebuildOptions{Until: until}, journal.ErrFork)

		choice := RebuildOptions{Until: until, KeptBranch: source.getHead().getBranch().GetName()}
		second := destination.openProcess(destination.rebuildWith(destination.videos, choice, nil))
		second.requireText("key", "source")
		second.awaitJournaledTerm()
		second.requireEqualRebuild()
	})
}

func TestImportAfterInitializationCanBeRebuilt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		until := source.putBeforeInstant("key", "text")
		destination := newEmptyCluster(t)
		options := buildOptions(createSQLitePath(t), destination.videos)
		requireSuccess(t, Initialize(t.Context(), options))
		destination.importVideos(source)
		_, err := Rebuild(t.Context(), options, RebuildOptions{Until: until, ShouldReplace: true})
		requireSuccess(t, err)
		destination = destination.openProcess(options)
		destination.putObject("other", "text")
		destination.requireEqualRebuild()
		requireEqual(t, "problems", destination.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems, []string{})
		requireEqual(t, "extentCount", countVideos(t, destination.videos.Store, videoid.ContentTypeS3Extent), 2)
	})
}

func TestImportWithoutMarkersCanBeFenced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "old")
		requireSuccess(t, f.Close())
		_, err := f.deleteVideos(t.Context(), append(f.getHead().listMarkerIDs(), f.getHead().TiebreakerIDs[0]...))
		requireSuccess(t, err)
		first := f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil)
		f.openProcess(f.rebuildWith(f.videos, RebuildOptions{Until: until}, nil)).putObject("key", "new")
		_, err = Open(t.Context(), first)
		requireError(t, err, ErrStaleDatabase)
	})
}

// A rebuild cannot tell which copy of a segment comes from the upload that succeeded.
func TestRebuildKeepsEveryCopyOfASegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		for _, segment := range f.listJournalVideos(journal.KindSegment) {
			video, err := f.videos.ReadPrefix(t.Context(), segment.ID, -1)
			requireSuccess(t, err)
			f.videos.AddVideo(videoid.ContentTypeS3Journal, video)
		}
		segments := f.listJournalVideos(journal.KindSegment)
		f.openProcess(f.rebuildWith(f.videos, RebuildOptions{}, nil)).runCheck(CheckOptions{ShouldDeleteOrphans: true})
		for _, segment := range segments {
			requireSuccess(t, f.videos.Stat(t.Context(), segment.ID))
		}
	})
}

func TestPendingBatchIsUploadedOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		initialCount := countVideos(t, f.videos.Store, videoid.ContentTypeS3Journal)
		_, err := f.database.Execute(t.Context(), "CREATE TRIGGER is_full BEFORE INSERT ON s3_rows BEGIN SELECT RAISE(FAIL, 'full'); END")
		requireSuccess(t, err)
		f.submitRequest(f.buildPut("key", "text"), ErrUnavailable)
		// The batch has added its segment, and has replaced a marker.
		requireEqual(t, "journalVideoCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Journal), initialCount+1)
	})
}
