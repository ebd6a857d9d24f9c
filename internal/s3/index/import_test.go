package index

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// The source is idle after the first export, which has its last write, but names an earlier time.
func TestSecondImportDropsNoWriteOfTheFirstExport(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		firstTime := source.putBeforeInstant("key", "old")
		source.putObject("key", "new")
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		first := destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{Until: firstTime}, nil))
		first.awaitJournaledTerm()
		requireSuccess(t, first.Close())

		choice := RebuildOptions{Until: destination.importVideos(source)}
		destination.rebuildWith(destination.videos, choice, journal.ErrFork)
		choice.KeptBranch = source.getHead().getBranch().GetName()
		second := destination.openProcess(destination.rebuildWith(destination.videos, choice, nil))
		second.awaitJournaledTerm()
		second.requireText("key", "new")
		second.requireEqualRebuild()
	})
}

func TestUnchangedImportKeepsItsJournal(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		requireSuccess(t, source.WriteCheckpoint(t.Context()))
		source.setLifecycle(model.LifecycleRule{Prefix: "incoming/", ExpirationDays: 1})
		source.putObject("incoming/video", "shared")
		source.putObject("key", "old")
		destination := newEmptyCluster(t)
		options := destination.rebuildWith(destination.videos, RebuildOptions{Until: destination.importVideos(source)}, nil)
		options.DayDuration = time.Second
		options.CollectionDelay = time.Second
		first := destination.openProcess(options)
		time.Sleep(3 * checkpointDays * options.DayDuration)
		requireSuccess(t, first.Close())

		source.putObject("key", "new")
		source.submitRequest(buildCopy("copy", "incoming/video", source.requireText("incoming/video", "shared")), nil)
		second := destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{Until: destination.importVideos(source)}, nil))
		second.requireText("key", "new")
		second.requireText("copy", "shared")
	})
}

func TestMarkerProvesOnlyTheParentOfItsBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		requireSuccess(t, f.Close())
		current := f.getHead()
		_, err := f.deleteVideos(t.Context(), current.MarkerIDs) // As in an export.
		requireSuccess(t, err)
		header := current.buildHeader(journal.KindMarker, current.Applied)
		// The segment beside the first marker may have failed. The second marker follows a durable one.
		for _, expectedErr := range []error{nil, journal.ErrGap} {
			header.Sequence++
			_, err := f.uploadJournalVideo(t.Context(), header, nil)
			requireSuccess(t, err)
			f.rebuildWith(f.videos, RebuildOptions{Until: time.Now()}, expectedErr)
		}
	})
}

func TestOrphanDeletionOutdatesARebuiltCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		uploadObject(f.videos.Store, "orphan")
		options := f.options
		options.IsGateway = false
		var rebuiltOptions Options
		options.Store = deletionHookStore{f.videos, func() { rebuiltOptions, _ = f.rebuildCopy() }}
		requireEqual(t, "deletedOrphanCount", f.openProcess(options).runCheck(CheckOptions{ShouldDeleteOrphans: true}).DeletedOrphanCount, 1)
		rebuiltOptions.IsGateway = false
		x, err := Open(t.Context(), rebuiltOptions)
		if err == nil {
			requireSuccess(t, x.Close())
		}
		requireError(t, err, ErrStaleDatabase)
	})
}

// listJournalIDs is the first listing of an export.
func (f *fixture) listJournalIDs() map[string]bool {
	inventory, err := f.readInventory(f.t.Context(), nil)
	requireSuccess(f.t, err)
	return inventory.collectVideoIDs()
}

func TestManifestFixesTheRestoredMomentWithoutAClock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "old")
		source.putObject("other", "old")
		source.putObject("key", "exported")
		listedIDs, lastSequence := source.listJournalIDs(), source.getHead().Applied.Sequence
		source.putObject("key", "later")
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		// A listing misses the videos that are created behind its position.
		for _, segment := range source.listJournalVideos(journal.KindSegment) {
			if segment.Sequence == lastSequence-1 {
				delete(listedIDs, segment.ID)
			}
		}
		restored := destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{ExportedIDs: listedIDs}, nil))
		restored.requireText("key", "exported")
		restored.requireText("other", "old")
		restored.putObject("new", "text")
		restored.requireEqualRebuild()
	})
}

func TestListedMarkerSelectsTheParentOfItsBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "old")
		listedIDs := source.listJournalIDs()
		source.putObject("key", "exported")
		source.putObject("key", "later")
		markerIDs := source.getHead().MarkerIDs
		listedIDs[markerIDs[len(markerIDs)-1]] = true
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{ExportedIDs: listedIDs}, nil)).requireText("key", "exported")
	})
}

func TestRebuildRefusesAnImportThatLacksTheLastSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "old")
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		source.putObject("key", "new")
		destination.rebuildWith(destination.videos, RebuildOptions{ExportedIDs: source.listJournalIDs()}, errIncompleteImport)
	})
}

// A gateway of the former database uploads a segment after the rebuild, and is fenced before it can acknowledge that.
func TestUntilAlsoDiscardsTheBatchThatItsTakeoverFences(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		until := f.putBeforeInstant("key", "old")
		f.putObject("key", "discarded")
		options := f.rebuildWith(f.videos.Store, RebuildOptions{Until: until}, nil)
		isUploading, isFenced := make(chan struct{}, 2), make(chan struct{})
		f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
			isUploading <- struct{}{}
			<-isFenced
			return upload()
		})
		var submission sync.WaitGroup
		submission.Go(func() {
			_, err := f.Submit(t.Context(), f.buildPut("key", "fenced"))
			requireError(t, err, ErrUnavailable)
		})
		<-isUploading
		restored := f.openProcess(options)
		restored.awaitJournaledTerm()
		close(isFenced)
		submission.Wait()
		restored.requireText("key", "old")
		restored.requireEqualRebuild()
	})
}

// At a standby site, fsck deletes the later videos of the first export, and no import can restore them.
func TestRebuildRefusesAnImportWhoseLastSegmentWasDeleted(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "old")
		source.putObject("key", "new")
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		for _, segment := range source.listJournalVideos(journal.KindSegment) {
			if segment.Sequence == source.getHead().Applied.Sequence {
				requireSuccess(t, destination.videos.Delete(t.Context(), segment.ID))
			}
		}
		destination.rebuildWith(destination.videos, RebuildOptions{ExportedIDs: source.listJournalIDs()}, errIncompleteImport)
	})
}

func TestManifestMayListJournalVideosOfAnotherKey(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "text")
		listedIDs := source.listJournalIDs()
		listedIDs[source.videos.AddVideo(videoid.ContentTypeS3Journal, make([]byte, 2*journal.MarkerBytes))] = true
		destination := newEmptyCluster(t)
		destination.importVideos(source)
		destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{ExportedIDs: listedIDs}, nil)).requireText("key", "text")
	})
}

// Until discards the next batch too, which the store cannot tell from one that its takeover has fenced.
func TestCheckReportsOneImportedBatchAfterUntil(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newFixture(t, createSQLitePath)
		source.putObject("key", "old")
		destination := newEmptyCluster(t)
		first := destination.openProcess(destination.rebuildWith(destination.videos, RebuildOptions{Until: destination.importVideos(source)}, nil))
		first.awaitJournaledTerm()
		source.putObject("key", "new")
		destination.importVideos(source)
		var violation error
		if len(first.runCheck(CheckOptions{}).Problems) == 0 {
			violation = errors.New("fsck reports no change of another database")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
