package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// createExport returns a complete export of 10 videos.
func createExport(t *testing.T) (harness, *mockCluster, []videoid.ID) {
	t.Helper()
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(source, Summary{Copied: 10}, "")
	return h, source, ids
}

func newEmptyCluster() *mockCluster {
	cluster, _ := newMockCluster(0)
	return cluster
}

func (cluster *mockCluster) addVideo(seed uint64, group uint32) videoid.ID {
	id, content := videotest.GenerateVideo(seed, group, 100)
	cluster.videos[id] = content
	return id
}

func (h harness) createFile(path string, content []byte) {
	h.Helper()
	testsupport.RequireSuccess(h.T, os.MkdirAll(filepath.Dir(path), directoryMode))
	h.writeFile(path, content)
}

// fixedStatCluster answers every Stat with statErr.
type fixedStatCluster struct {
	*mockCluster
	statErr error
}

func (cluster fixedStatCluster) Stat(context.Context, string) (client.Video, error) {
	return client.Video{}, cluster.statErr
}

func (cluster *mockCluster) ConfirmNotDeleted(ctx context.Context, id string) error {
	if err := cluster.VerifyVideo(ctx, id); errors.Is(err, client.ErrDeleted) {
		return err
	}
	return nil
}

// overloadedCluster answers every request about a video with 503, as a proxy without a healthy node does.
type overloadedCluster struct{ fixedStatCluster }

func (cluster overloadedCluster) ConfirmNotDeleted(context.Context, string) error {
	return cluster.statErr
}

// refusingCluster fails the import of the videos and the tombstones in refusals.
type refusingCluster struct {
	*mockCluster
	refusals map[videoid.ID]error
}

func (cluster refusingCluster) ImportTombstone(ctx context.Context, id videoid.ID) error {
	if err := cluster.refusals[id]; err != nil {
		return err
	}
	return cluster.mockCluster.ImportTombstone(ctx, id)
}

func (cluster refusingCluster) Import(ctx context.Context, id videoid.ID, content io.ReaderAt) (bool, error) {
	if err := cluster.refusals[id]; err != nil {
		return false, err
	}
	return cluster.mockCluster.Import(ctx, id, content)
}

func TestIsolatedNodeDoesNotUndoExportedDeletion(t *testing.T) {
	h, source, ids := createExport(t)
	_ = source.ImportTombstone(t.Context(), ids[3])
	h.checkExport(fixedStatCluster{source, nil}, Summary{Present: 9, Deleted: 1, Tombstones: 1}, "")
	h.checkImport(newEmptyCluster(), Summary{Copied: 9, Tombstones: 1}, "")
}

func TestExportOfHalfRestoredClusterKeepsTombstones(t *testing.T) {
	h, source, ids := createExport(t)
	_ = source.ImportTombstone(t.Context(), ids[0])
	h.checkExport(source, Summary{Present: 9, Deleted: 1, Tombstones: 1}, "")
	restored, _ := newMockCluster(10)
	h.checkExport(restored, Summary{Present: 9, Failed: 1}, "the export records its deletion")
	h.checkImport(restored, Summary{Present: 9, Tombstones: 1}, "")
	h.checkExport(restored, Summary{Present: 9, Tombstones: 1}, "")
}

func TestExportOfAnotherClusterKeyChangesNothing(t *testing.T) {
	h, _, _ := createExport(t)
	other := newEmptyCluster()
	other.addVideo(100, 1)
	_ = other.ImportTombstone(t.Context(), other.addVideo(101, 1))
	h.checkExport(fixedStatCluster{other, client.ErrNotFound}, Summary{}, "another cluster key")
	for _, failure := range []error{client.ErrUnavailable, &client.StatusError{StatusCode: 503}} {
		h.checkExport(overloadedCluster{fixedStatCluster{other, failure}}, Summary{}, "compare the cluster key")
	}
	h.checkImport(newEmptyCluster(), Summary{Copied: 10}, "")
}

// mismatchedCluster has the admin endpoints of another cluster key than its public ones, which answer for videos.
type mismatchedCluster struct {
	*mockCluster
	videos map[videoid.ID][]byte
}

func (cluster mismatchedCluster) Stat(_ context.Context, text string) (client.Video, error) {
	if id, _ := videoid.Parse(text); cluster.videos[id] == nil {
		return client.Video{}, client.ErrNotFound
	}
	return client.Video{}, nil
}

func TestExportRefusesTombstonesOfAnotherClusterKey(t *testing.T) {
	h, source, _ := createExport(t)
	other := newEmptyCluster()
	other.deleteVideos(other.addVideo(101, 1))
	h.checkExport(mismatchedCluster{other, source.videos}, Summary{}, "different cluster keys")
	h.checkImport(newEmptyCluster(), Summary{Copied: 10}, "")
}

func TestImportContinuesPastFilesOfAnotherClusterKey(t *testing.T) {
	h, _, _ := createExport(t)
	other := newEmptyCluster()
	video, tombstone := other.addVideo(100, 99), other.addVideo(101, 99)
	h.createFile(getVideoPath(h.directory, video), other.videos[video])
	h.createFile(getTombstonePath(h.directory, tombstone), nil)
	destination := refusingCluster{newEmptyCluster(), map[videoid.ID]error{video: client.ErrNotFound, tombstone: client.ErrNotFound}}
	_, err := Import(t.Context(), destination, Options{Directory: h.directory, Concurrency: 1, OnProgress: func(int64) {}, OnFailure: func(error) {}})
	if err == nil || len(destination.videos) != 10 {
		t.Errorf("importedCount=%d err=%v", len(destination.videos), err)
	}
}

func TestFailedUpdateLeavesExportCompleteAndCounted(t *testing.T) {
	h, source, ids := createExport(t)
	source.addVideo(100, 1)
	source.failures[source.addVideo(101, 1)] = client.ErrUnavailable
	_ = source.ImportTombstone(t.Context(), source.addVideo(102, 1))
	_ = source.ImportTombstone(t.Context(), ids[0])
	h.checkExport(source, Summary{Copied: 1, Present: 9, Deleted: 1, Failed: 1}, "unavailable")
	h.checkExport(source, Summary{Present: 10, Failed: 1}, "unavailable")
	h.checkImport(newEmptyCluster(), Summary{Copied: 10, Tombstones: 2}, "")
	// The files that the failed runs added do not hide a missing one.
	testsupport.RequireSuccess(t, os.Remove(getVideoPath(h.directory, ids[1])))
	h.checkImport(newEmptyCluster(), Summary{Copied: 9, Tombstones: 2}, "has 9 videos, but its manifest says 10")
	delete(source.failures, source.addVideo(101, 1))
	h.checkExport(source, Summary{Copied: 2, Present: 9, Tombstones: 2}, "")
	h.checkImport(newEmptyCluster(), Summary{Copied: 11, Tombstones: 2}, "")
}

func TestExportReportsLostVideosThatAreStillListed(t *testing.T) {
	h, source, _ := createExport(t)
	source.addVideo(100, 1)
	h.checkExport(fixedStatCluster{source, &client.StatusError{StatusCode: 503}}, Summary{Copied: 1, Failed: 10}, "its file is kept")
	h.checkImport(newEmptyCluster(), Summary{Copied: 11}, "")
}

func TestDamagedManifestImportsAndIsRepaired(t *testing.T) {
	h, source, _ := createExport(t)
	path := filepath.Join(h.directory, manifestFileName)
	for _, damageFile := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 20) }} {
		testsupport.RequireSuccess(t, damageFile(path))
		h.checkImport(newEmptyCluster(), Summary{Copied: 10}, "has no valid manifest")
		h.checkExport(source, Summary{Present: 10}, "")
		h.checkImport(newEmptyCluster(), Summary{Copied: 10}, "")
	}
}

func TestStrayFilesStopNoVideo(t *testing.T) {
	h, source, _ := createExport(t)
	for _, name := range []string{videoDirectoryName, tombstoneDirectoryName} {
		h.createFile(filepath.Join(h.directory, name, "0000000005", "Thumbs.db"), nil)
	}
	source.addVideo(100, 99)
	h.checkExport(source, Summary{Copied: 1, Present: 10, Failed: 1}, "Thumbs.db")
	h.checkImport(newEmptyCluster(), Summary{Copied: 11, Failed: 2}, "Thumbs.db")
}

func TestFailedTombstoneNeitherStopsImportNorRestoresItsVideo(t *testing.T) {
	h, _, ids := createExport(t)
	h.createFile(getTombstonePath(h.directory, ids[0]), nil)
	destination := refusingCluster{newEmptyCluster(), map[videoid.ID]error{ids[0]: client.ErrUnavailable}}
	h.checkImport(destination, Summary{Copied: 9, Deleted: 1, Failed: 1}, "unavailable")
}

// listingHookCluster calls hook before it lists the deleted videos.
type listingHookCluster struct {
	*mockCluster
	hook func()
}

func (cluster listingHookCluster) ListDeletedPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error] {
	cluster.hook()
	return cluster.mockCluster.ListDeletedPart(ctx, part)
}

func TestDeletedVideoLeavesAnExportWhoseDeletedDirectoryIsRemoved(t *testing.T) {
	h, source, ids := createExport(t)
	_ = source.ImportTombstone(t.Context(), ids[0])
	h.checkExport(listingHookCluster{source, func() {
		if err := os.RemoveAll(filepath.Join(h.directory, deletedDirectoryName)); err != nil {
			t.Error(err)
		}
	}}, Summary{Present: 9, Deleted: 1, Tombstones: 1}, "")
	if _, err := os.Stat(getVideoPath(h.directory, ids[0])); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v, expected no file of the deleted video", err)
	}
}
