package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// Source is the cluster of an export, as *client.Client provides it.
type Source interface {
	// List yields the videos in the byte order of their IDs.
	List(ctx context.Context) iter.Seq2[client.Video, error]
	// ListDeleted yields the deleted videos.
	ListDeleted(ctx context.Context) iter.Seq2[client.Video, error]
	// Download writes only verified bytes.
	Download(ctx context.Context, id string, destination io.Writer) (int64, error)
	Stat(ctx context.Context, id string) (client.Video, error)
}

type exporter struct {
	*batch
	source Source
}

// Export brings options.Directory up to date with source: it records the tombstones, downloads the missing
// and the damaged videos, and moves the deleted ones to deleted/. Its memory does not grow with the library.
func Export(ctx context.Context, source Source, options Options) (Summary, error) {
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	if err := prepareDirectory(ctx, options); err != nil {
		return Summary{}, err
	}
	// Tombstones come first, so that even an interrupted export restores no video that was deleted before it.
	summary, err := exportTombstones(ctx, options, parseIDs(source.ListDeleted(ctx)))
	if err != nil {
		return summary, err
	}
	exporter := exporter{batch: newBatch(ctx, options), source: source}
	if summary, err = exporter.waitForSummary(exporter.startCopies()); err != nil {
		return summary, err
	}
	if summary.Tombstones, err = countTombstones(options.Directory); err != nil {
		return summary, err
	}
	return summary, writeManifest(options.Directory, Manifest{
		IsComplete: true, Videos: summary.Copied + summary.Present, SizeBytes: summary.CopiedBytes + summary.PresentBytes,
		Tombstones: summary.Tombstones,
	})
}

// lockDirectory creates directory if needed, and excludes other exports until the result is closed.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	handle, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock directory %q, which another export may be writing: %w", directory, err), handle.Close())
	}
	return handle, nil
}

// prepareDirectory marks an empty directory, or an earlier export, as an incomplete export of formatVersion.
func prepareDirectory(ctx context.Context, options Options) error {
	directory := options.Directory
	var earlier Manifest
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != "lost+found" && name[0] != '.' {
			if earlier, err = ReadManifest(directory); err != nil {
				return fmt.Errorf("an export needs an empty directory or an earlier export: %w", err)
			}
		}
	}
	if earlier.Version == 1 {
		if _, err := exportTombstones(ctx, options, listTombstones(directory, earlier.Version)); err != nil {
			return err
		}
	}
	if err := writeManifest(directory, Manifest{}); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(directory, incompleteDirectoryName)); err != nil {
		return err
	}
	for _, name := range []string{videoDirectoryName, tombstoneDirectoryName, deletedDirectoryName, incompleteDirectoryName} {
		if err := os.MkdirAll(filepath.Join(directory, name), directoryMode); err != nil {
			return err
		}
	}
	return nil
}

// startCopies merges the cluster's list with the directory's. The latter stays ahead of every
// started download, so it yields only the files of earlier runs.
func (exporter exporter) startCopies() error {
	nextStored, stop := iter.Pull2(listVideos(exporter.Directory, orderAscending))
	defer stop()
	stored, storedErr, hasStored := nextStored()
	// skipStored passes the files up to listed, or all of them if it is nil.
	skipStored := func(listed *videoid.ID) error {
		for ; hasStored && storedErr == nil && (listed == nil || videoid.Compare(stored, *listed) <= 0); stored, storedErr,
			hasStored = nextStored() {
			if listed == nil || stored != *listed {
				if err := exporter.startCopy(stored, exporter.checkUnlisted); err != nil {
					return err
				}
			}
		}
		return storedErr
	}
	var previous videoid.ID
	for id, err := range parseIDs(exporter.source.List(exporter.ctx)) {
		if err != nil {
			return err
		}
		if videoid.Compare(previous, id) >= 0 {
			return fmt.Errorf("the cluster listed video %s after %s, which is out of order", id.GetLabel(), previous.GetLabel())
		}
		previous = id
		if err := skipStored(&id); err != nil {
			return err
		}
		if err := exporter.startCopy(id, exporter.exportVideo); err != nil {
			return err
		}
	}
	return skipStored(nil)
}

// checkUnlisted handles a file whose video the cluster did not list. Only a tombstone takes it out
// of the export: for any other cause, the file may be the last copy.
func (exporter exporter) checkUnlisted(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	switch _, err := exporter.source.Stat(ctx, id.String()); {
	case errors.Is(err, client.ErrDeleted):
		return false, exporter.moveToDeleted(id)
	case err != nil:
		return false, fmt.Errorf("the cluster does not list it, so its file is kept: %w", err)
	}
	return exporter.exportVideo(ctx, id)
}

// moveToDeleted returns client.ErrDeleted once the video has a tombstone, and no file under videos/.
func (exporter exporter) moveToDeleted(id videoid.ID) error {
	if err := writeTombstone(exporter.Directory, id); err != nil {
		return err
	}
	path := getVideoPath(exporter.Directory, id)
	err := os.Rename(path, filepath.Join(exporter.Directory, deletedDirectoryName, id.String()))
	if err == nil {
		err = fsutil.SyncDirectory(filepath.Dir(path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return client.ErrDeleted
}

func (exporter exporter) exportVideo(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	path := getVideoPath(exporter.Directory, id)
	if VerifyFile(path, id) == nil {
		return false, removeTombstone(exporter.Directory, id)
	}
	if err := exporter.downloadFile(ctx, id, path); errors.Is(err, client.ErrDeleted) {
		return false, exporter.moveToDeleted(id)
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(syncTreePath(path), removeTombstone(exporter.Directory, id))
}

func (exporter exporter) downloadFile(ctx context.Context, id videoid.ID, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Join(exporter.Directory, incompleteDirectoryName)))
	if err != nil {
		return err
	}
	if _, err = exporter.source.Download(ctx, id.String(), pending); err == nil {
		err = pending.CloseAtomicallyReplace()
	}
	return errors.Join(err, pending.Cleanup())
}
