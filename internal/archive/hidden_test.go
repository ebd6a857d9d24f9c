package archive

import (
	"context"
	"io"
	"iter"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// errMockRetained is the answer to a verification, a confirmation or an import of a retained video.
var errMockRetained = &client.StatusError{StatusCode: http.StatusConflict, Detail: videoid.ErrRetained.Error()}

func (cluster *mockCluster) ListBlocked(_ context.Context, part client.Part) iter.Seq2[client.HiddenVideo, error] {
	return func(yield func(client.HiddenVideo, error) bool) {
		for _, id := range slices.SortedFunc(maps.Keys(cluster.blocked), videoid.Compare) {
			if part.Contains(id) && !yield(client.HiddenVideo{Video: client.Video{ID: id.String()}}, nil) {
				return
			}
		}
	}
}

func (cluster *mockCluster) GetState(_ context.Context, text string) (client.State, error) {
	id, _ := videoid.Parse(text)
	return client.State{IsBlocked: cluster.blocked[id]}, nil
}

func (cluster *mockCluster) DownloadHidden(_ context.Context, text string, destination io.Writer) error {
	id, _ := videoid.Parse(text)
	_, err := destination.Write(cluster.videos[id])
	return err
}

// ImportBlock fails for a stored video without a block, which has been readable meanwhile.
func (cluster *mockCluster) ImportBlock(_ context.Context, id videoid.ID) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.videos[id] != nil && !cluster.blocked[id] {
		return &client.StatusError{StatusCode: http.StatusBadRequest, Detail: "the block follows its video"}
	}
	cluster.blocked[id] = true
	return nil
}

// listTokenCluster refuses the read of a blocked video, and has listed no block.
type listTokenCluster struct{ *mockCluster }

func (listTokenCluster) DownloadHidden(context.Context, string, io.Writer) error {
	return client.ErrUnauthorized
}

func (listTokenCluster) ListBlocked(context.Context, client.Part) iter.Seq2[client.HiddenVideo, error] {
	return func(func(client.HiddenVideo, error) bool) {}
}

type blockRefusingCluster struct{ *mockCluster }

func (blockRefusingCluster) ImportBlock(context.Context, videoid.ID) error {
	return client.ErrUnavailable
}

// retainingCluster answers for one video as during its retention. A read's 410 does not tell that from a tombstone.
type retainingCluster struct {
	*mockCluster
	retainedID videoid.ID
	isListed   bool // The deletion follows the listing.
}

func (cluster retainingCluster) ListPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error] {
	return func(yield func(client.Video, error) bool) {
		cluster.mockCluster.ListPart(ctx, part)(func(video client.Video, err error) bool {
			return video.ID == cluster.retainedID.String() && !cluster.isListed || yield(video, err)
		})
	}
}

func (cluster retainingCluster) Download(ctx context.Context, id string, destination io.Writer) (int64, error) {
	if id == cluster.retainedID.String() {
		return 0, client.ErrDeleted
	}
	return cluster.mockCluster.Download(ctx, id, destination)
}

func (cluster retainingCluster) VerifyVideo(ctx context.Context, id string) error {
	return cluster.ConfirmNotDeleted(ctx, id)
}

func (cluster retainingCluster) ConfirmNotDeleted(_ context.Context, id string) error {
	if id == cluster.retainedID.String() {
		return errMockRetained
	}
	return nil
}

func (h harness) requireVersion(expected int) {
	h.Helper()
	if manifest, err := ReadManifest(h.directory); err != nil || manifest.Version != expected {
		h.Fatalf("version=%d expected=%d err=%v", manifest.Version, expected, err)
	}
}

func TestExportAndImportKeepBlocks(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(source, Summary{Copied: 10}, "")
	h.requireVersion(2)

	newID := source.addVideo(100, 5)
	source.blocked = map[videoid.ID]bool{ids[1]: true, ids[2]: true, newID: true}
	h.checkExport(source, Summary{Copied: 1, Present: 10, Blocks: 3}, "")
	h.requireVersion(3)
	destination := newEmptyCluster()
	h.checkImport(blockRefusingCluster{destination}, Summary{Copied: 8, Failed: 3}, "unavailable")
	h.checkImport(destination, Summary{Copied: 3, Present: 8, Blocks: 3}, "")
	if !maps.Equal(destination.blocked, source.blocked) {
		t.Fatalf("blockCount=%d, expected those of the source", len(destination.blocked))
	}

	delete(source.blocked, ids[1])
	source.deleteVideos(ids[2])
	source.failures[ids[5]] = client.ErrUnavailable
	h.checkExport(source, Summary{Present: 9, Deleted: 1, Failed: 1}, "unavailable")
	h.checkImport(newEmptyCluster(), Summary{Copied: 10, Tombstones: 1, Blocks: 2}, "") // A failed run ends no block.
	delete(source.failures, ids[5])
	h.checkExport(source, Summary{Present: 10, Tombstones: 1, Blocks: 1}, "")
	h.checkImport(newEmptyCluster(), Summary{Copied: 10, Tombstones: 1, Blocks: 1}, "")

	if err := os.RemoveAll(filepath.Join(h.directory, blockDirectoryName)); err != nil {
		t.Fatal(err)
	}
	h.checkImport(newEmptyCluster(), Summary{}, "has 0 blocks, but its manifest says 1")
}

func TestBlockAfterItsListingIsRecordedWithoutTheAdminToken(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	source.blocked[ids[4]] = true
	h.checkExport(listTokenCluster{source}, Summary{Copied: 9, Failed: 1}, "only the admin token")
	h.requireVersion(3)
	if isRecorded, err := hasFile(getBlockPath(h.directory, ids[4])); !isRecorded {
		t.Fatalf("the block is not recorded: err=%v", err)
	}
	h.checkExport(source, Summary{Copied: 1, Present: 9, Blocks: 1}, "")
	h.checkExport(listTokenCluster{source}, Summary{Present: 10, Blocks: 1}, "")
}

func TestRetainedVideoIsNeitherATombstoneNorImported(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(retainingCluster{source, ids[3], true}, Summary{Copied: 9, Deleted: 1}, "")
	h.checkExport(source, Summary{Copied: 1, Present: 9}, "")
	h.requireVersion(2)

	h.checkExport(retainingCluster{source, ids[3], false}, Summary{Present: 9, Retained: 1}, "")
	h.requireVersion(3)
	destination := newEmptyCluster()
	h.checkImport(destination, Summary{Copied: 9, Retained: 1}, "")
	h.checkImport(destination, Summary{Present: 9, Retained: 1}, "remove the export's directory retained/")

	h.checkExport(source, Summary{Present: 10}, "")
	h.checkImport(destination, Summary{Copied: 1, Present: 9}, "")

	h.checkExport(retainingCluster{source, ids[3], false}, Summary{Present: 9, Retained: 1}, "")
	source.deleteVideos(ids[3])
	h.checkExport(source, Summary{Present: 9, Deleted: 1, Tombstones: 1}, "")
	h.checkImport(newEmptyCluster(), Summary{Copied: 9, Tombstones: 1}, "")
}

func TestExportNamesTheRemediesForARetainedVideoThatTheClusterLacks(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(source, Summary{Copied: 10}, "")
	h.checkExport(retainingCluster{source, ids[3], false}, Summary{Present: 9, Retained: 1}, "")
	restored := newEmptyCluster()
	h.checkImport(restored, Summary{Copied: 9, Retained: 1}, "")
	restored.failures[ids[3]] = &client.StatusError{StatusCode: http.StatusServiceUnavailable}
	h.checkExport(restored, Summary{Present: 9, Failed: 1}, "remove its file under retained/ and import again")
}

func TestImportThatOnlySkipsDeletedVideosFails(t *testing.T) {
	h := harness{t, t.TempDir()}
	cluster, ids := newMockCluster(10)
	h.checkExport(cluster, Summary{Copied: 10}, "")
	cluster.deleteVideos(ids[0], ids[1])
	h.checkImport(cluster, Summary{Present: 8, Deleted: 2}, "2 are deleted permanently")
	cluster.failures[ids[2]] = errMockRetained
	h.checkImport(cluster, Summary{Present: 7, Deleted: 3}, "'coralreel restore' can bring back 1")
}
