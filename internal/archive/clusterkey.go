package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// An export identifies its cluster key by its IDs, each of which has a MAC under that key. A cluster answers
// client.ErrNotFound only for an ID of another key. One ID is not enough, because releases up to 0.3.0 wrote
// the IDs of any cluster into any export.

const maxSampleCount = 16

// sampleIDs returns the first ID of each of the first maxSampleCount buckets under root that have one.
func sampleIDs(root string) (ids []videoid.ID) {
	// The run itself reports unreadable directories and stray files.
	groups, _ := os.ReadDir(root)
	for _, group := range groups {
		buckets, _ := os.ReadDir(filepath.Join(root, group.Name()))
		for _, bucket := range buckets {
			visitDirectory(root, filepath.Join(root, group.Name(), bucket.Name()), orderAscending, func(id videoid.ID, err error) bool {
				if err == nil {
					ids = append(ids, id)
				}
				return err != nil
			})
			if len(ids) == maxSampleCount {
				return ids
			}
		}
	}
	return ids
}

// checkClusterKey returns nil if ids is empty, or once the cluster accepts one of them in probe. Otherwise it returns
// client.ErrNotFound if any probe did, or else another of their errors.
func checkClusterKey(ctx context.Context, ids []videoid.ID, probe func(context.Context, videoid.ID) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isAccepted := make(chan error), false
	for _, id := range ids {
		go func() { results <- probe(ctx, id) }()
	}
	for range ids {
		switch result := <-results; {
		case result == nil || errors.Is(result, client.ErrDeleted) || errors.Is(result, client.ErrBlocked):
			isAccepted, err = true, nil
			cancel()
		case !isAccepted && !errors.Is(err, client.ErrNotFound):
			err = result
		}
	}
	return err
}

func newForeignFileError(path string) error {
	return isolatedError{fmt.Errorf("file %q belongs to another cluster key than the rest of the export: move it away", path)}
}
