package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Destination is the cluster of an import, as *admin.Importer provides it.
type Destination interface {
	// Import returns once content is durable under id. isNew is false if it was already.
	Import(ctx context.Context, id videoid.ID, content io.ReaderAt) (isNew bool, err error)
	// ImportBlock returns once the block of id is durable, whether or not the cluster has the video.
	ImportBlock(ctx context.Context, id videoid.ID) error
	// ImportTombstone returns once the deletion of id is durable.
	ImportTombstone(ctx context.Context, id videoid.ID) error
}

// Import deletes the videos that options.Directory has tombstones for, and then stores those of its videos
// that destination lacks. It imports what an incomplete export has, and then fails, so that nobody takes the
// result for the whole library. It also fails if it stores no video and skips a deleted one.
//
// Both lists start with the highest placement group, so that a smaller cluster adds all that it lacks at once.
func Import(ctx context.Context, destination Destination, options Options) (Summary, error) {
	manifest, err := ReadManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	if !manifest.Part.Overlaps(options.Part) {
		return Summary{}, fmt.Errorf("export %q has only part=%s of the library, which has no video of part=%s: "+
			"omit --part, or name that part's directory", options.Directory, manifest.Part, options.Part)
	}
	if err := checkBlockCount(options.Directory, manifest); err != nil {
		return Summary{}, err
	}
	importer := &importer{directory: options.Directory, destination: destination}
	// The export of a first part also has the S3 videos of the other parts.
	isSelected := func(id videoid.ID) bool {
		return options.Part.Contains(id) || options.Part.Index == 0 && !manifest.Part.Contains(id)
	}
	var otherTombstoneCount int64
	tombstones := selectPart(listTombstones(options.Directory, manifest.Version), isSelected, func(id videoid.ID) error {
		otherTombstoneCount++
		return importer.countID(id)
	})
	videos := selectPart(listVideos(options.Directory, orderDescending), isSelected, importer.countVideo)
	importer.checkKey = sync.OnceValue(func() error { return importer.importSample(ctx) })
	deletions, err := copyTombstones(ctx, options, tombstones, importer.importTombstone)
	if hasStoppedEarly(err) {
		return deletions, err
	}
	if manifest.Version == 1 { // It does not count its deletions.
		manifest.Tombstones = deletions.Tombstones
	}
	summary, err := copyAll(ctx, options, videos, importer.importVideo)
	summary.Tombstones, summary.Failed = deletions.Tombstones, summary.Failed+deletions.Failed
	summary.Blocks = importer.blockCount.Load()
	tombstoneCount := summary.Tombstones + otherTombstoneCount
	var problem string
	switch videoCount := importer.manifestIDCount.Load() - manifest.Tombstones; {
	case hasStoppedEarly(err):
		return summary, err
	case summary.Failed > 0:
		return summary, failureCountError(summary.Failed)
	case manifest.readErr != nil:
		problem = fmt.Sprintf("has no valid manifest (%v), so it may lack videos", manifest.readErr)
	case !manifest.IsComplete:
		problem = "did not finish, so it may lack videos"
	case tombstoneCount < manifest.Tombstones:
		problem = fmt.Sprintf("has %d tombstones, but its manifest says %d", tombstoneCount, manifest.Tombstones)
	case videoCount < manifest.Videos:
		problem = fmt.Sprintf("has %d videos, but its manifest says %d", videoCount, manifest.Videos)
	case hasOtherS3Time(options.Directory, manifest):
		problem = "was updated meanwhile, so repeat the import, which may lack S3 videos of the new manifest"
	default:
		summary.S3Time = manifest.S3Time
		return summary, importer.checkRefusals(summary)
	}
	return summary, fmt.Errorf("export %q %s; those that it has are imported", options.Directory, problem)
}

// checkRefusals keeps an attempt to undo deletions with an import from passing for a success.
func (importer *importer) checkRefusals(summary Summary) error {
	var causes []string
	if count := importer.retainedCount.Load(); count > 0 {
		causes = append(causes, fmt.Sprintf("'coralreel restore' can bring back %d, which 'coralreel list --deleted' prints", count))
	}
	if count := importer.purgedCount.Load(); count > 0 {
		causes = append(causes, fmt.Sprintf("%d are deleted permanently: upload their files under new IDs, or import them into a new cluster", count))
	}
	if summary.Retained > 0 {
		causes = append(causes, fmt.Sprintf("%d were within their retention at the export: restore them in its cluster, "+
			"or remove the export's directory %s/ to import them into another", summary.Retained, retainedDirectoryName))
	}
	if summary.Copied > 0 || len(causes) == 0 {
		return nil
	}
	return errors.New("no video was imported, because an import undoes no deletion: " + strings.Join(causes, "; "))
}

// hasOtherS3Time reports whether an export has replaced the S3 names of start. It does not wait for an import, which may last days.
func hasOtherS3Time(directory string, start Manifest) bool {
	end, err := ReadManifest(directory)
	return err != nil || !end.S3Time.Equal(start.S3Time)
}

// selectPart yields the selected IDs. It passes the others to countOther, so that every part notices a missing file.
func selectPart(ids iter.Seq2[videoid.ID, error], isSelected func(videoid.ID) bool, countOther func(videoid.ID) error,
) iter.Seq2[videoid.ID, error] {
	return func(yield func(videoid.ID, error) bool) {
		for id, err := range ids {
			if err == nil && !isSelected(id) {
				err = countOther(id)
				if err == nil || errors.Is(err, client.ErrDeleted) {
					continue
				}
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

type importer struct {
	directory   string
	destination Destination
	// checkKey is importSample, run at most once.
	checkKey func() error
	// manifestIDCount counts the distinct IDs, of videos and of tombstones, that were not added after the manifest.
	manifestIDCount atomic.Int64
	blockCount      atomic.Int64
	// These count the videos that destination has refused as deleted.
	purgedCount, retainedCount atomic.Int64
}

func (importer *importer) importTombstone(ctx context.Context, id videoid.ID) error {
	if err := importer.countID(id); err != nil {
		return err
	}
	return importer.classifyError(importer.destination.ImportTombstone(ctx, id), getTombstonePath(importer.directory, id))
}

func (importer *importer) importVideo(ctx context.Context, id videoid.ID) (isNew bool, err error) {
	if err := importer.countVideo(id); err != nil {
		return false, err
	}
	isNew, isBlocked, err := importer.storeVideo(ctx, id)
	if isBlocked {
		importer.blockCount.Add(1)
	}
	switch {
	case errors.Is(err, client.ErrRetained):
		importer.retainedCount.Add(1)
	case errors.Is(err, client.ErrDeleted) && (isS3Content(id) || !id.GetMediaType().IsS3()): // Each S3 batch deletes a marker.
		importer.purgedCount.Add(1)
	}
	return isNew, importer.classifyError(err, getVideoPath(importer.directory, id))
}

// storeVideo skips a retained video, and imports a blocked one only once its block is durable.
func (importer *importer) storeVideo(ctx context.Context, id videoid.ID) (isNew, isBlocked bool, err error) {
	if isRetained, err := hasFile(getRetainedPath(importer.directory, id)); isRetained || err != nil {
		return false, false, cmp.Or(err, errFileRetained)
	}
	if isBlocked, err = hasFile(getBlockPath(importer.directory, id)); isBlocked {
		err = importer.destination.ImportBlock(ctx, id)
	}
	if err != nil {
		return false, false, err
	}
	isNew, err = importFile(ctx, importer.destination, id, getVideoPath(importer.directory, id))
	return isNew, isBlocked, err
}

// countVideo returns client.ErrDeleted for a video with a tombstone, whose import may have failed.
func (importer *importer) countVideo(id videoid.ID) error {
	if isDeleted, err := hasFile(getTombstonePath(importer.directory, id)); isDeleted || err != nil {
		return cmp.Or(err, client.ErrDeleted)
	}
	return importer.countID(id)
}

func (importer *importer) countID(id videoid.ID) error {
	isAdded, err := hasFile(getAddedPath(importer.directory, id))
	if !isAdded {
		importer.manifestIDCount.Add(1)
	}
	return err
}

// classifyError ends the run after a wrong token or cluster key, but not if only some files have another key.
func (importer *importer) classifyError(err error, path string) error {
	switch {
	case errors.Is(err, client.ErrNotFound) && importer.checkKey() == nil:
		return newForeignFileError(path)
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrUnauthorized):
		return fatalError{err}
	}
	return err
}

// importSample returns nil if the destination accepts one of a few videos.
func (importer *importer) importSample(ctx context.Context) error {
	ids := sampleIDs(filepath.Join(importer.directory, videoDirectoryName))
	if len(ids) == 0 {
		return client.ErrNotFound
	}
	return checkClusterKey(ctx, ids, func(ctx context.Context, id videoid.ID) error {
		isDeleted, err := hasFile(getTombstonePath(importer.directory, id))
		if isDeleted {
			return importer.destination.ImportTombstone(ctx, id)
		}
		if err == nil {
			_, _, err = importer.storeVideo(ctx, id)
		}
		return err
	})
}

func importFile(ctx context.Context, destination Destination, id videoid.ID, path string) (isNew bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if err := checkSize(file, id); err != nil {
		return false, err
	}
	isNew, err = destination.Import(ctx, id, file)
	if err != nil && !errors.Is(err, client.ErrDeleted) && errors.Is(VerifyFile(path, id), videoid.ErrDigestMismatch) {
		return false, fmt.Errorf("file %q is damaged: %w", path, videoid.ErrDigestMismatch)
	}
	return isNew, err
}
