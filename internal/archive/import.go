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
}

// Import stores every video of options.Directory that destination lacks. It imports what an
// incomplete export has, and then fails, so that nobody takes the result for the whole library.
func Import(ctx context.Context, destination Destination, options Options) (Summary, error) {
	manifest, err := ReadManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	importVideo := func(ctx context.Context, id videoid.ID) (bool, error) {
		return importFile(ctx, destination, id, getVideoPath(options.Directory, id))
	}
	batch := newBatch(ctx, options)
	var listErr error
	var fileCount int64
	for id, err := range listVideos(options.Directory) {
		if listErr = err; listErr == nil {
			listErr = batch.startCopy(id, importVideo)
		}
		if listErr != nil {
			break
		}
		fileCount++
	}
	switch summary, err := batch.waitForSummary(listErr); {
	case err != nil:
		return summary, err
	case !manifest.IsComplete:
		return summary, fmt.Errorf("export %q did not finish, so it may lack videos; those that it has are imported", options.Directory)
	case fileCount != manifest.Videos:
		return summary, fmt.Errorf("export %q has %d videos, but its manifest says %d; those that it has are imported", options.Directory, fileCount, manifest.Videos)
	default:
		return summary, nil
	}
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
	switch {
	case errors.Is(err, client.ErrUnauthorized), errors.Is(err, client.ErrNotFound): // A wrong token or cluster key.
		return false, fatalError{err}
	case err != nil && !errors.Is(err, client.ErrDeleted) && errors.Is(verifyFile(path, id), videoid.ErrDigestMismatch):
		return false, fmt.Errorf("file %q is damaged: %w", path, videoid.ErrDigestMismatch)
	}
	return isNew, err
}
