package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// An S3 name depends on a set of journal videos and extents, which an export cannot determine: the journal is encrypted.
// But the names of any moment need only videos that exist at that moment. So a run fixes a moment by listing the journal, and
// completes only if a second listing gives it every S3 video of that moment. Until then it keeps every S3 video of the earlier export.

const (
	// markerBytes is the size of the journal videos that each batch deletes, also while collection is paused. No name needs one.
	markerBytes = 135
	// laterVideoMargin is by how much the time in an ID must exceed s3Snapshot.newestAt, for its video to count as later.
	laterVideoMargin = time.Minute
)

// s3Snapshot is the state of one run. Its methods are safe for concurrent use, except listS3Journal and commitS3Snapshot.
type s3Snapshot struct {
	// journalIDs were listed after the tombstones, and before the videos to copy.
	journalIDs []videoid.ID
	// time is the end of that listing. newestAt is the latest of that and the times in the listed S3 videos' IDs.
	time, newestAt time.Time
	// hasVideos is set once the source has listed an S3 video, or the tombstone of one.
	hasVideos atomic.Bool
	// missingID is a video that may have existed at time, and was deleted before it was copied.
	missingID atomic.Pointer[videoid.ID]
}

// isS3Content reports whether an S3 name can depend on the video.
func isS3Content(id videoid.ID) bool {
	return id.GetMediaType().IsS3() && (id.GetMediaType() != videoid.MediaTypeS3Journal || id.GetSizeBytes() != markerBytes)
}

// listS3Journal fixes the moment. The result has the segment of every batch that was acknowledged before the call,
// and the ancestors and extents of each of its segments exist when it returns.
func (exporter exporter) listS3Journal(ctx context.Context) error {
	snapshot := exporter.s3
	if exporter.takesS3Videos() {
		for id, err := range exporter.listSource(ctx, exporter.source.ListPart) {
			if err != nil {
				return fmt.Errorf("list the S3 journal: %w", err)
			}
			if id.GetMediaType() == videoid.MediaTypeS3Journal {
				snapshot.journalIDs = append(snapshot.journalIDs, id)
			}
			if id.GetMediaType().IsS3() && id.GetCreatedAt().After(snapshot.newestAt) {
				snapshot.newestAt = id.GetCreatedAt()
			}
		}
	}
	snapshot.time = time.Now().UTC().Truncate(time.Millisecond)
	if snapshot.time.After(snapshot.newestAt) {
		snapshot.newestAt = snapshot.time
	}
	return nil
}

func (snapshot *s3Snapshot) recordMissing(id videoid.ID) {
	if id.GetCreatedAt().Before(snapshot.newestAt.Add(laterVideoMargin)) {
		snapshot.missingID.CompareAndSwap(nil, &id)
	}
}

// takesS3Videos holds for the first part, which takes all of them: parts that run at different times share no moment.
func (exporter exporter) takesS3Videos() bool { return exporter.Part.Index == 0 }

// listSource yields what list has for this run.
func (exporter exporter) listSource(ctx context.Context, list func(context.Context, client.Part) iter.Seq2[client.Video, error],
) iter.Seq2[videoid.ID, error] {
	listedPart, takesS3Videos := exporter.Part, exporter.takesS3Videos()
	if takesS3Videos {
		listedPart = videoid.Part{}
	}
	return func(yield func(videoid.ID, error) bool) {
		for id, err := range parseIDs(list(ctx, listedPart)) {
			isSelected := exporter.Part.Contains(id)
			if id.GetMediaType().IsS3() {
				if isSelected = takesS3Videos; isSelected {
					exporter.s3.hasVideos.Store(true)
				}
			}
			if (isSelected || err != nil) && !yield(id, err) {
				return
			}
		}
	}
}

func getDeferredTombstoneRoot(directory string) string {
	return filepath.Join(directory, incompleteDirectoryName, tombstoneDirectoryName)
}

// recordDeletion writes a tombstone, but defers one that the names of the earlier export may not survive.
func (exporter exporter) recordDeletion(_ context.Context, id videoid.ID) error {
	if !isS3Content(id) {
		return exporter.writeTombstone(id)
	}
	if isRecorded, err := hasFile(getTombstonePath(exporter.Directory, id)); isRecorded || err != nil {
		return err
	}
	return createEmptyFile(getTreePath(getDeferredTombstoneRoot(exporter.Directory), id))
}

func (exporter exporter) hasDeferredTombstone(id videoid.ID) (bool, error) {
	if !isS3Content(id) {
		return false, nil
	}
	return hasFile(getTreePath(getDeferredTombstoneRoot(exporter.Directory), id))
}

// checkS3Snapshot fails if an S3 video was deleted since the first listing of the tombstones, and has no file.
func (exporter exporter) checkS3Snapshot(ctx context.Context) error {
	if !exporter.s3.hasVideos.Load() {
		return nil
	}
	for id, err := range exporter.listSource(ctx, exporter.source.ListDeletedPart) {
		if err == nil && isS3Content(id) {
			err = exporter.checkDeletedS3Video(id)
		}
		if err != nil {
			return fmt.Errorf("look for S3 videos that were deleted during the export: %w", err)
		}
	}
	if id := exporter.s3.missingID.Load(); id != nil {
		return fmt.Errorf("S3 video %s was deleted before it was copied, so the export may lack S3 objects: "+
			"run 'coralreel-s3 collection pause' with a --for that outlasts the export, wait a minute, and repeat the export", id.GetLabel())
	}
	return nil
}

func (exporter exporter) checkDeletedS3Video(id videoid.ID) error {
	directory := exporter.Directory
	for _, path := range []string{getTombstonePath(directory, id), getTreePath(getDeferredTombstoneRoot(directory), id), getVideoPath(directory, id)} {
		if exists, err := hasFile(path); exists || err != nil {
			return err
		}
	}
	exporter.s3.recordMissing(id)
	return nil
}

// commitS3Snapshot moves the earlier manifest to the new moment, and only then applies the deferred tombstones.
func (exporter exporter) commitS3Snapshot(ctx context.Context) (moment S3Moment, err error) {
	if !exporter.s3.hasVideos.Load() {
		return S3Moment{}, nil
	}
	moment.S3Time = exporter.s3.time
	for _, id := range exporter.s3.journalIDs {
		// A marker, or the video of a failed upload, can be gone before it is copied, and a listing can overtake a deletion.
		isCopied, fileErr := hasFile(getVideoPath(exporter.Directory, id))
		isDropped, tombstoneErr := exporter.hasDeferredTombstone(id)
		if err := errors.Join(fileErr, tombstoneErr); err != nil {
			return S3Moment{}, err
		}
		if isCopied && !isDropped {
			moment.S3JournalIDs = append(moment.S3JournalIDs, id.String())
		}
	}
	if manifest := exporter.earlier; manifest.IsComplete {
		manifest.S3Moment = moment
		if err := writeManifest(exporter.Directory, manifest); err != nil {
			return S3Moment{}, err
		}
	}
	_, err = copyTombstones(ctx, exporter.Options, listTree(getDeferredTombstoneRoot(exporter.Directory), orderAscending),
		func(_ context.Context, id videoid.ID) error { return exporter.moveToDeleted(id) })
	return moment, err
}
