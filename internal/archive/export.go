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
	"slices"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// Source is the cluster of an export, as *client.Client provides it.
type Source interface {
	// ListPart yields the videos in the byte order of their IDs.
	ListPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error]
	// ListDeletedPart yields the deleted videos.
	ListDeletedPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error]
	ListBlocked(ctx context.Context, part client.Part) iter.Seq2[client.HiddenVideo, error]
	GetState(ctx context.Context, id string) (client.State, error)
	// DownloadHidden returns nil only if the bytes that it has written are verified.
	DownloadHidden(ctx context.Context, id string, destination io.Writer) error
	// Download writes only verified bytes.
	Download(ctx context.Context, id string, destination io.Writer) (int64, error)
	Stat(ctx context.Context, id string) (client.Video, error)
	// VerifyVideo fails unless the cluster can read every byte of the video.
	VerifyVideo(ctx context.Context, id string) error
	// ConfirmNotDeleted also succeeds for a video that the cluster has lost.
	ConfirmNotDeleted(ctx context.Context, id string) error
}

type exporter struct {
	Options
	source Source
	// earlier is the manifest that stays in force unless this run completes.
	earlier Manifest
	s3      *s3Snapshot
	// raiseVersion is that function for Directory, run at most once.
	raiseVersion func() error
}

// Export brings options.Directory up to date with source: it records the tombstones and the blocks, downloads the missing and
// the damaged videos, and moves the purged ones to deleted/. Its memory grows only with the S3 journal and the ended blocks.
func Export(ctx context.Context, source Source, options Options) (Summary, error) {
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	exporter := exporter{Options: options, source: source, s3: new(s3Snapshot)}
	exporter.raiseVersion = sync.OnceValue(func() error { return raiseVersion(options.Directory) })
	if exporter.earlier, err = readEarlierManifest(options.Directory, options.Part); err != nil {
		return Summary{}, err
	}
	if err := exporter.checkSource(ctx); err != nil {
		return Summary{}, err
	}
	if err := exporter.prepareDirectory(ctx); err != nil {
		return Summary{}, err
	}
	// Tombstones come first, so that even an interrupted export restores no video that was deleted before it.
	summary, err := copyTombstones(ctx, options, exporter.listSource(ctx, source.ListDeletedPart), exporter.recordDeletion)
	if err != nil {
		return summary, err
	}
	if blocks, err := copyTombstones(ctx, options, exporter.listSource(ctx, exporter.listBlockedPart), exporter.recordBlock); err != nil {
		return Summary{Failed: blocks.Failed}, err
	}
	if err := exporter.listS3Journal(ctx); err != nil {
		return Summary{}, err
	}
	batch := newBatch(ctx, options)
	if summary, err = batch.waitForSummary(exporter.startCopies(batch)); err != nil {
		return summary, err
	}
	if err := exporter.checkS3Snapshot(ctx); err != nil {
		return summary, err
	}
	return exporter.completeExport(ctx, summary)
}

// completeExport replaces the earlier manifest, once the directory has every video of this run.
func (exporter exporter) completeExport(ctx context.Context, summary Summary) (_ Summary, err error) {
	unblockedIDs, blockCount, err := exporter.findEndedBlocks(ctx)
	if err != nil {
		return summary, err
	}
	moment, err := exporter.commitS3Snapshot(ctx)
	if err != nil {
		return summary, err
	}
	if summary.Tombstones, err = countIDs(listTombstones(exporter.Directory, formatVersion)); err != nil {
		return summary, err
	}
	// In the other order, a crash would leave IDs marked as added that the manifest counts.
	if err := clearIncomplete(exporter.Directory, ""); err != nil {
		return summary, err
	}
	err = writeManifest(exporter.Directory, Manifest{
		IsComplete: true, Videos: summary.Copied + summary.Present + summary.Retained, SizeBytes: summary.CopiedBytes + summary.PresentBytes,
		Tombstones: summary.Tombstones, Blocks: blockCount, Part: exporter.Part, S3Moment: moment,
	})
	if err != nil {
		return summary, err
	}
	for _, id := range unblockedIDs { // The earlier manifest has counted them.
		if err := removeMarker(getBlockPath(exporter.Directory, id)); err != nil {
			return summary, err
		}
	}
	summary.Blocks, summary.S3Time = blockCount, moment.S3Time
	return summary, nil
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

// readEarlierManifest returns an incomplete Manifest for an empty directory. It refuses an export of another part.
func readEarlierManifest(directory string, part videoid.Part) (Manifest, error) {
	entries, err := os.ReadDir(directory)
	if err != nil || !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" && entry.Name()[0] != '.' }) {
		return Manifest{Part: part}, err
	}
	manifest, err := ReadManifest(directory)
	switch {
	case err != nil:
		return Manifest{}, fmt.Errorf("an export needs an empty directory or an earlier export: %w", err)
	case manifest.readErr != nil: // Files of another part stay in the export, like all that the cluster does not list.
		manifest.Part = part
	case manifest.Part != part:
		return Manifest{}, fmt.Errorf("export %q has part=%s, not %s: each part needs its own directory", directory, manifest.Part, part)
	}
	return manifest, nil
}

// checkSource fails unless the source has the cluster key of the earlier export, and lists the tombstones of that key.
func (exporter exporter) checkSource(ctx context.Context) error {
	ids := sampleIDs(filepath.Join(exporter.Directory, videoDirectoryName))
	if len(ids) == 0 {
		ids = sampleIDs(filepath.Join(exporter.Directory, tombstoneDirectoryName))
	}
	switch err := checkClusterKey(ctx, ids, exporter.checkIssued); {
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("export %q belongs to a cluster with another cluster key: check --endpoint, or use an empty directory",
			exporter.Directory)
	case err != nil:
		return fmt.Errorf("compare the cluster key with that of export %q: %w", exporter.Directory, err)
	}
	// A listing comes from the admin endpoints. A video of another key would fail its download, but a tombstone has none.
	for id, err := range parseIDs(exporter.source.ListDeletedPart(ctx, exporter.Part)) {
		if err == nil {
			err = checkClusterKey(ctx, []videoid.ID{id}, exporter.checkIssued)
		}
		if errors.Is(err, client.ErrNotFound) {
			return errors.New("--endpoint and --admin-endpoint belong to clusters with different cluster keys")
		}
		return err
	}
	return nil
}

// checkIssued fails with client.ErrNotFound for an ID of another cluster key.
func (exporter exporter) checkIssued(ctx context.Context, id videoid.ID) error {
	err := exporter.checkReadable(ctx, id)
	// Lost videos must not stop the others. But a 503 proves nothing: a proxy or a node at its connection limit sends it for any ID.
	if errors.Is(err, client.ErrUnavailable) {
		return exporter.source.ConfirmNotDeleted(ctx, id.String())
	}
	return err
}

// prepareDirectory turns an empty directory, or an earlier export, into an export of at least minWrittenVersion.
func (exporter exporter) prepareDirectory(ctx context.Context) error {
	directory, manifest := exporter.Directory, exporter.earlier
	if manifest.Version == 1 {
		summary, err := copyTombstones(ctx, exporter.Options, listTombstones(directory, manifest.Version),
			func(_ context.Context, id videoid.ID) error { return createEmptyFile(getTombstonePath(directory, id)) })
		if err != nil {
			return err
		}
		if manifest.IsComplete {
			manifest.Tombstones = summary.Tombstones
		}
	}
	if err := writeManifest(directory, manifest); err != nil {
		return err
	}
	for _, name := range []string{videoDirectoryName, tombstoneDirectoryName, deletedDirectoryName, incompleteDirectoryName} {
		if err := os.MkdirAll(filepath.Join(directory, name), directoryMode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Join(directory, incompleteDirectoryName, addedDirectoryName), directoryMode); err != nil {
		return err
	}
	return errors.Join(clearIncomplete(directory, addedDirectoryName), fsutil.SyncDirectory(directory))
}

// clearIncomplete durably removes every entry of incomplete/ but keptName.
func clearIncomplete(directory, keptName string) error {
	path := filepath.Join(directory, incompleteDirectoryName)
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name() != keptName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
	}
	return errors.Join(err, fsutil.SyncDirectory(path))
}

// startCopies merges the cluster's list with the directory's. The latter stays ahead of every
// started download, so it yields only the files of earlier runs.
func (exporter exporter) startCopies(batch *batch) error {
	nextStored, stop := iter.Pull2(listVideos(exporter.Directory, orderAscending))
	defer stop()
	stored, storedErr, hasStored := nextStored()
	// skipStored passes the files up to listed, or all of them if it is nil.
	skipStored := func(listed *videoid.ID) error {
		for ; hasStored; stored, storedErr, hasStored = nextStored() {
			var err error
			switch {
			case storedErr != nil:
				err = batch.skipStrayFile(storedErr)
			case listed == nil || videoid.Compare(stored, *listed) < 0:
				err = batch.startCopy(stored, exporter.checkUnlisted)
			case stored != *listed:
				return nil
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	var previous videoid.ID
	for id, err := range exporter.listSource(batch.ctx, exporter.source.ListPart) {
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
		if err := batch.startCopy(id, exporter.exportListed); err != nil {
			return err
		}
	}
	return skipStored(nil)
}

// checkUnlisted handles a file whose video the cluster did not list. Only a tombstone takes it out
// of the export: for any other cause, the file may be the last copy.
func (exporter exporter) checkUnlisted(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	// No node is asked about a recorded deletion, because an isolated one may still serve the video.
	switch isDeleted, err := hasFile(getTombstonePath(exporter.Directory, id)); {
	case err != nil:
		return false, err
	case isDeleted:
		return false, exporter.moveToDeleted(id)
	}
	return exporter.exportVideo(ctx, id)
}

// exportListed fails for a video that has a tombstone in the export, as in a cluster that was restored from an older one.
func (exporter exporter) exportListed(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	switch isDeleted, err := hasFile(getTombstonePath(exporter.Directory, id)); {
	case err != nil:
		return false, err
	case !isDeleted:
		return exporter.exportVideo(ctx, id)
	case errors.Is(exporter.checkReadable(ctx, id), client.ErrDeleted): // The listing overtook the deletion.
		return false, exporter.moveToDeleted(id)
	}
	return false, isolatedError{errors.New("the export records its deletion, but the cluster lists it: " +
		"import this export to delete it, or export to an empty directory to keep it")}
}

func (exporter exporter) exportVideo(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	if isDeleted, err := exporter.hasDeferredTombstone(id); isDeleted || err != nil {
		return false, cmp.Or(err, client.ErrDeleted)
	}
	path := getVideoPath(exporter.Directory, id)
	if isNew = VerifyFile(path, id) != nil; isNew {
		err = exporter.downloadFile(ctx, id, path)
	} else if err = exporter.source.VerifyVideo(ctx, id.String()); err != nil { // A lost video stays listed while any record of it is left.
		err = fmt.Errorf("the cluster does not serve it, so its file is kept: %w", err)
	}
	switch isDeleted := errors.Is(err, client.ErrDeleted); {
	case err == nil:
		return isNew, removeMarker(getRetainedPath(exporter.Directory, id))
	case errors.Is(err, client.ErrRetained):
		return false, exporter.recordRetained(id)
	case isDeleted && isS3Content(id) && !isNew: // The names of the snapshot may need it, so it stays until the next run.
		return false, nil
	case isDeleted && isS3Content(id):
		exporter.s3.recordMissing(id)
	case isDeleted:
		return false, exporter.moveToDeleted(id)
	case errors.Is(err, client.ErrNotFound):
		return false, newForeignFileError(path)
	}
	return isNew, exporter.explainRetainedFile(id, err)
}

func (exporter exporter) checkReadable(ctx context.Context, id videoid.ID) error {
	_, err := exporter.source.Stat(ctx, id.String())
	return err
}

// markAdded precedes the first file of id, so that this file cannot make up for a missing one in the counts of the manifest.
func (exporter exporter) markAdded(id videoid.ID) error {
	if !exporter.earlier.IsComplete {
		return nil
	}
	for _, path := range []string{getTombstonePath(exporter.Directory, id), getVideoPath(exporter.Directory, id)} {
		if exists, err := hasFile(path); exists || err != nil {
			return err
		}
	}
	return createEmptyFile(getAddedPath(exporter.Directory, id))
}

// writeTombstone records durably that a video is deleted.
func (exporter exporter) writeTombstone(id videoid.ID) error {
	if err := exporter.markAdded(id); err != nil {
		return err
	}
	return createEmptyFile(getTombstonePath(exporter.Directory, id))
}

// moveToDeleted returns client.ErrDeleted once the video has a tombstone, and no file under videos/.
func (exporter exporter) moveToDeleted(id videoid.ID) error {
	if err := exporter.writeTombstone(id); err != nil {
		return err
	}
	if err := removeMarker(getRetainedPath(exporter.Directory, id)); err != nil {
		return err
	}
	path := getVideoPath(exporter.Directory, id)
	// An operator may remove this directory for a takedown at any time.
	deletedDirectory := filepath.Join(exporter.Directory, deletedDirectoryName)
	if err := os.MkdirAll(deletedDirectory, directoryMode); err != nil {
		return err
	}
	if err := os.Rename(path, filepath.Join(deletedDirectory, id.String())); err != nil {
		if _, statErr := os.Lstat(path); errors.Is(statErr, fs.ErrNotExist) {
			return client.ErrDeleted
		}
		return err
	}
	return cmp.Or(fsutil.SyncDirectory(filepath.Dir(path)), client.ErrDeleted)
}

func (exporter exporter) downloadFile(ctx context.Context, id videoid.ID, path string) error {
	if err := exporter.markAdded(id); err != nil {
		return err
	}
	err := exporter.writeVideoFile(path, func(file io.Writer) error {
		_, err := exporter.source.Download(ctx, id.String(), file)
		return err
	})
	switch {
	case errors.Is(err, client.ErrBlocked):
		return exporter.downloadBlocked(ctx, id, path)
	case errors.Is(err, client.ErrDeleted) && !id.GetMediaType().IsS3(): // No S3 video has a retention.
		return exporter.confirmDeletion(ctx, id)
	}
	return err
}

// writeVideoFile creates path only if download succeeds.
func (exporter exporter) writeVideoFile(path string, download func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Join(exporter.Directory, incompleteDirectoryName)))
	if err != nil {
		return err
	}
	if err = download(pending); err == nil {
		err = errors.Join(pending.CloseAtomicallyReplace(), syncTreePath(path))
	}
	return errors.Join(err, pending.Cleanup())
}
