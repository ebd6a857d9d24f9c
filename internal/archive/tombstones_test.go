package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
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
	older.checkImport(destination, Summary{Present: 9, Deleted: 1}, "")
	destination, _ = newMockCluster(0)
	newer.checkImport(destination, Summary{Copied: 9, Tombstones: 1}, "")
	older.checkImport(destination, Summary{Present: 9, Deleted: 1}, "")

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
