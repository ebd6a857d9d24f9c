package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// errFileRetained is the outcome of a video that is within its retention, and whose file stays in the export.
var errFileRetained = errors.New("the video is deleted, and its file is kept for a restore")

func getBlockPath(directory string, id videoid.ID) string {
	return getTreePath(filepath.Join(directory, blockDirectoryName), id)
}

func getRetainedPath(directory string, id videoid.ID) string {
	return getTreePath(filepath.Join(directory, retainedDirectoryName), id)
}

func listBlocks(directory string) iter.Seq2[videoid.ID, error] {
	return listTree(filepath.Join(directory, blockDirectoryName), orderAscending)
}

// getRequiredVersion keeps an export without a hidden video readable for release 0.6.0.
func getRequiredVersion(directory string) (int, error) {
	if hasHiddenVideos, err := hasFile(filepath.Join(directory, blockDirectoryName)); !hasHiddenVideos {
		return minWrittenVersion, err
	}
	return formatVersion, nil
}

// raiseVersion precedes the first file for a hidden video, which an earlier release would ignore, and import as a readable one.
func raiseVersion(directory string) error {
	manifest, err := ReadManifest(directory)
	if err == nil {
		err = os.MkdirAll(filepath.Join(directory, blockDirectoryName), directoryMode)
	}
	if err != nil {
		return err
	}
	return writeManifest(directory, manifest)
}

// createMarker creates path, which is under blocks/ or retained/, durably.
func (exporter exporter) createMarker(path string) error {
	if exists, err := hasFile(path); exists || err != nil {
		return err
	}
	if err := exporter.raiseVersion(); err != nil {
		return err
	}
	if err := createEmptyFile(path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(exporter.Directory)
}

// removeMarker removes path durably, if it exists.
func removeMarker(path string) error {
	if err := os.Remove(path); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

func (exporter exporter) recordBlock(_ context.Context, id videoid.ID) error {
	return exporter.createMarker(getBlockPath(exporter.Directory, id))
}

// listBlockedPart is Source.ListBlocked in the form of Source.ListPart.
func (exporter exporter) listBlockedPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error] {
	return func(yield func(client.Video, error) bool) {
		exporter.source.ListBlocked(ctx, part)(func(video client.HiddenVideo, err error) bool { return yield(video.Video, err) })
	}
}

// downloadBlocked records the block first, which may be newer than the listing of the blocks.
func (exporter exporter) downloadBlocked(ctx context.Context, id videoid.ID, path string) error {
	if err := exporter.recordBlock(ctx, id); err != nil {
		return err
	}
	err := exporter.writeVideoFile(path, func(file io.Writer) error { return exporter.source.DownloadHidden(ctx, id.String(), file) })
	if errors.Is(err, client.ErrUnauthorized) {
		return isolatedError{errors.New("the video is blocked, and only the admin token can read it: repeat the export with that token")}
	}
	return err
}

// confirmDeletion follows a read's client.ErrDeleted, which does not prove a tombstone.
func (exporter exporter) confirmDeletion(ctx context.Context, id videoid.ID) error {
	return cmp.Or(exporter.source.ConfirmNotDeleted(ctx, id.String()), errors.New("the video was deleted and restored during its download"))
}

// recordRetained writes no tombstone, because its import would purge the video even after a restore.
func (exporter exporter) recordRetained(id videoid.ID) error {
	if isExported, err := hasFile(getVideoPath(exporter.Directory, id)); !isExported {
		return cmp.Or(err, client.ErrDeleted)
	}
	return cmp.Or(exporter.createMarker(getRetainedPath(exporter.Directory, id)), errFileRetained)
}

// explainRetainedFile adds the remedies to the failure of a video that an import skips. A cluster that was restored from the
// export has neither that video nor its deletion, so every later export fails too.
func (exporter exporter) explainRetainedFile(id videoid.ID, failure error) error {
	if isRetained, _ := hasFile(getRetainedPath(exporter.Directory, id)); !isRetained {
		return failure
	}
	return fmt.Errorf("%w; an earlier export found it deleted, so an import skips it: to keep it, remove its file under %s/ and import again; "+
		"to drop it, run 'coralreel delete --purge'", failure, retainedDirectoryName)
}

// findEndedBlocks returns the recorded blocks whose videos are unblocked or have a tombstone, and the number of the others.
// It follows the cluster's verification of every video, so a cluster that has yet to import a video cannot end its block.
func (exporter exporter) findEndedBlocks(ctx context.Context) (endedIDs []videoid.ID, keptCount int64, err error) {
	var mutex sync.Mutex
	checked, err := copyTombstones(ctx, exporter.Options, listBlocks(exporter.Directory), func(ctx context.Context, id videoid.ID) error {
		hasEnded, err := exporter.hasBlockEnded(ctx, id)
		if hasEnded {
			mutex.Lock()
			defer mutex.Unlock()
			endedIDs = append(endedIDs, id)
		}
		return err
	})
	return endedIDs, checked.Tombstones - int64(len(endedIDs)), err
}

func (exporter exporter) hasBlockEnded(ctx context.Context, id videoid.ID) (bool, error) {
	if isDeleted, err := hasFile(getTombstonePath(exporter.Directory, id)); isDeleted || err != nil {
		return isDeleted, err
	}
	state, err := exporter.source.GetState(ctx, id.String())
	if errors.Is(err, client.ErrDeleted) { // The export has no tombstone for it before the next run.
		return false, nil
	}
	return err == nil && !state.IsBlocked, err
}

// checkBlockCount precedes an import, because a missing block would publish its video.
func checkBlockCount(directory string, manifest Manifest) error {
	count, err := countIDs(listBlocks(directory))
	if err == nil && count < manifest.Blocks {
		err = fmt.Errorf("export %q has %d blocks, but its manifest says %d, so nothing is imported: copy its directory %s/ again",
			directory, count, manifest.Blocks, blockDirectoryName)
	}
	return err
}
