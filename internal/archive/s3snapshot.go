package archive

import (
	"context"
	"fmt"
	"iter"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// An S3 name depends on a set of journal videos and extents, which an export cannot determine: the journal is encrypted.
// But the names of any moment need only videos that exist at that moment. So a run fixes a moment, and completes only if it has
// every S3 video of that moment. Until then it keeps every S3 video of the earlier export.

const (
	// markerBytes is the size of the journal videos that each batch deletes, also while collection is paused. No name needs one.
	markerBytes = 135
	// gatewayClockSkew is by how much the time in a journal video may precede a node's.
	gatewayClockSkew = 3 * time.Second
	// nodeClockSkew is by how much the time in an ID may exceed that in the journal video which names it.
	nodeClockSkew = time.Minute
)

// s3Snapshot is the state of one run. Its methods are safe for concurrent use, except fixTime.
type s3Snapshot struct {
	// time follows the listing of the tombstones, and precedes that of the videos.
	time time.Time
	// hasVideos is set once the source has listed an S3 video, or the tombstone of one.
	hasVideos atomic.Bool
	// missingID is a video that may have existed at time, and was deleted before it was copied.
	missingID atomic.Pointer[videoid.ID]
}

// isS3Content reports whether an S3 name can depend on the video.
func isS3Content(id videoid.ID) bool {
	return id.GetMediaType().IsS3() && (id.GetMediaType() != videoid.MediaTypeS3Journal || id.GetSizeBytes() != markerBytes)
}

// fixTime takes the later of this machine's time and a node's. A time that precedes the gateways' would make a rebuild
// omit acknowledged changes, and one that follows it would include changes that the export may have only in part.
func (snapshot *s3Snapshot) fixTime(ctx context.Context, source Source) error {
	snapshot.time = time.Now().UTC().Truncate(time.Millisecond)
	if !snapshot.hasVideos.Load() {
		return nil
	}
	nodeTime, err := source.GetNodeTime(ctx)
	if err != nil {
		return err
	}
	if snapshot.time.Sub(nodeTime) > gatewayClockSkew+time.Second {
		return fmt.Errorf("this machine's clock is ahead of a node's, so the time of the S3 names is unknown: synchronize them: localTime=%s nodeTime=%s",
			snapshot.time.Format(time.RFC3339), nodeTime.UTC().Format(time.RFC3339))
	}
	if nodeTime.After(snapshot.time) {
		snapshot.time = nodeTime.UTC().Add(time.Second) // The node's time is rounded down.
	}
	if !wait.Sleep(ctx, snapshot.time.Sub(nodeTime)+gatewayClockSkew) {
		return context.Cause(ctx)
	}
	return nil
}

// getTime returns Manifest.S3Time.
func (snapshot *s3Snapshot) getTime() time.Time {
	if !snapshot.hasVideos.Load() {
		return time.Time{}
	}
	return snapshot.time
}

func (snapshot *s3Snapshot) recordMissing(id videoid.ID) {
	if id.GetCreatedAt().Before(snapshot.time.Add(nodeClockSkew)) {
		snapshot.missingID.CompareAndSwap(nil, &id)
	}
}

// listSource yields what list has for this run. The first part takes all S3 videos, because parts that run at
// different times share no moment.
func (exporter exporter) listSource(ctx context.Context, list func(context.Context, client.Part) iter.Seq2[client.Video, error],
) iter.Seq2[videoid.ID, error] {
	listedPart, takesS3Videos := exporter.Part, exporter.Part.Index == 0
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
func (exporter exporter) commitS3Snapshot(ctx context.Context) error {
	if !exporter.s3.hasVideos.Load() {
		return nil
	}
	if manifest := exporter.earlier; manifest.IsComplete {
		manifest.S3Time = exporter.s3.time
		if err := writeManifest(exporter.Directory, manifest); err != nil {
			return err
		}
	}
	_, err := copyTombstones(ctx, exporter.Options, listTree(getDeferredTombstoneRoot(exporter.Directory), orderAscending),
		func(_ context.Context, id videoid.ID) error { return exporter.moveToDeleted(id) })
	return err
}
