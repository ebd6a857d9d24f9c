package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestDeletionPrevailsOverAnOlderExportInEitherOrder(t *testing.T) {
	older, newer := harness{t, t.TempDir()}, harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	older.checkExport(source, Summary{Copied: 10}, "")
	_ = source.ImportTombstone(t.Context(), ids[3])
	newer.checkExport(source, Summary{Copied: 9, Tombstones: 1}, "")

	destination, _ := newMockCluster(0)
	older.checkImport(destination, Summary{Copied: 10}, "")
	newer.checkImport(destination, Summary{Present: 9, Tombstones: 1}, "")
	older.checkImport(destination, Summary{Present: 9, Deleted: 1}, "1 are deleted permanently")
	destination, _ = newMockCluster(0)
	newer.checkImport(destination, Summary{Copied: 9, Tombstones: 1}, "")
	older.checkImport(destination, Summary{Present: 9, Deleted: 1}, "1 are deleted permanently")

	if err := os.Remove(getTombstonePath(newer.directory, ids[3])); err != nil {
		t.Fatal(err)
	}
	newer.checkImport(destination, Summary{Present: 9}, "has 0 tombstones, but its manifest says 1")
}

func TestInterruptedUpdateRestoresNoDeletedVideo(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(source, Summary{Copied: 10}, "")
	_ = source.ImportTombstone(t.Context(), ids[3])
	source.listErr = client.ErrUnavailable
	h.checkExport(source, Summary{}, "unavailable")
	destination, _ := newMockCluster(0)
	h.checkImport(destination, Summary{Copied: 9, Deleted: 1, Tombstones: 1}, "")
	// That success needs every video of the complete run. The file of the deleted one replaces none.
	testsupport.RequireSuccess(t, os.Remove(getVideoPath(h.directory, ids[4])))
	h.checkImport(newEmptyCluster(), Summary{Copied: 8, Deleted: 1, Tombstones: 1}, "has 9 videos, but its manifest says 10")
}

func TestInterruptedUpdateOfUnfinishedExportFailsImport(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(11)
	source.failures[ids[10]] = client.ErrUnavailable
	h.checkExport(source, Summary{Copied: 10, Failed: 1}, "unavailable")
	_ = source.ImportTombstone(t.Context(), ids[3])
	source.listErr = client.ErrUnavailable
	h.checkExport(source, Summary{}, "unavailable")
	h.checkImport(newEmptyCluster(), Summary{Copied: 9, Deleted: 1, Tombstones: 1}, "did not finish")
}

// A successful export restores every video that its cluster serves.
func TestExportOfLiveVideoWithTombstoneDoesNotSucceed(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(3)
	_ = source.ImportTombstone(t.Context(), ids[0])
	h.checkExport(source, Summary{Copied: 2, Tombstones: 1}, "")
	restored, _ := newMockCluster(3)
	h.checkExport(restored, Summary{Present: 2, Failed: 1}, "export to an empty directory to keep it")
	h.checkImport(newEmptyCluster(), Summary{Copied: 2, Tombstones: 1}, "")

	empty := harness{t, t.TempDir()}
	empty.checkExport(restored, Summary{Copied: 3}, "")
	empty.checkImport(newEmptyCluster(), Summary{Copied: 3}, "")
}

func TestVersion1ImportsAndUpgrades(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(5)
	h.checkExport(source, Summary{Copied: 5}, "")
	if err := errors.Join(os.Remove(filepath.Join(h.directory, tombstoneDirectoryName)),
		os.Rename(getVideoPath(h.directory, ids[0]), filepath.Join(h.directory, deletedDirectoryName, ids[0].String()))); err != nil {
		t.Fatal(err)
	}
	// This video was deleted, restored in another cluster, and exported again.
	h.writeFile(filepath.Join(h.directory, deletedDirectoryName, ids[1].String()), nil)
	h.writeFile(filepath.Join(h.directory, manifestFileName), []byte(`{"format": "coralreel-export", "version": 1, "complete": true, "videos": 4}`))
	destination, _ := newMockCluster(0)
	h.checkImport(destination, Summary{Copied: 4, Tombstones: 1}, "")
	delete(source.videos, ids[0])
	h.checkExport(source, Summary{Present: 4, Tombstones: 1}, "")
}

func TestDescendingOrderStartsWithTheHighestGroup(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(30)
	h.checkExport(source, Summary{Copied: 30}, "")
	var listed []videoid.ID
	for id, err := range listVideos(h.directory, orderDescending) {
		if err != nil {
			t.Fatal(err)
		}
		listed = append(listed, id)
	}
	if slices.Reverse(listed); !slices.Equal(listed, ids) {
		t.Error("the descending list is not the reverse of the byte order")
	}
}
