package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Destination is the cluster of an import, as *admin.Importer provides it.
type Destination interface {
	// Import returns once content is durable under id. isNew is false if it was already.
	Import(ctx context.Context, id videoid.ID, content io.ReaderAt) (isNew bool, err error)
	// ImportTombstone returns once the deletion of id is durable.
	ImportTombstone(ctx context.Context, id videoid.ID) error
}

// Import deletes the videos that options.Directory has tombstones for, and then stores those of its videos
// that destination lacks. It imports what an incomplete export has, and then fails, so that nobody takes the
// result for the whole library.
//
// Both lists start with the highest placement group, so that a smaller cluster adds all that it lacks at once.
func Import(ctx context.Context, destination Destination, options Options) (Summary, error) {
	manifest, err := ReadManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	deletions, err := copyTombstones(ctx, options, listTombstones(options.Directory, manifest.Version),
		func(ctx context.Context, id videoid.ID) error {
			return markFatal(destination.ImportTombstone(ctx, id))
		})
	if err != nil {
		return deletions, err
	}
	summary, err := copyAll(ctx, options, listVideos(options.Directory, orderDescending),
		func(ctx context.Context, id videoid.ID) (bool, error) {
			return importFile(ctx, destination, id, getVideoPath(options.Directory, id))
		})
	summary.Tombstones = deletions.Tombstones
	switch fileCount := summary.Copied + summary.Present + summary.Deleted; {
	case err != nil:
		return summary, err
	case !manifest.IsComplete:
		return summary, fmt.Errorf("export %q did not finish, so it may lack videos; those that it has are imported", options.Directory)
	case fileCount != manifest.Videos:
		return summary, fmt.Errorf("export %q has %d videos, but its manifest says %d; those that it has are imported", options.Directory,
			fileCount, manifest.Videos)
	case summary.Tombstones < manifest.Tombstones:
		return summary, fmt.Errorf("export %q has %d tombstones, but its manifest says %d; those that it has are imported", options.Directory,
			summary.Tombstones, manifest.Tombstones)
	default:
		return summary, nil
	}
}

// markFatal ends the run after a wrong token or cluster key.
func markFatal(err error) error {
	if errors.Is(err, client.ErrUnauthorized) || errors.Is(err, client.ErrNotFound) {
		return fatalError{err}
	}
	return err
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
	return isNew, markFatal(err)
}
