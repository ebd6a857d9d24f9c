package archive

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func getTombstonePath(directory string, id videoid.ID) string {
	return getTreePath(filepath.Join(directory, tombstoneDirectoryName), id)
}

// listTombstones yields the deleted videos of an export. Those of version 1 are the files that are in
// deleted/ and not in videos/.
func listTombstones(directory string, version int) iter.Seq2[videoid.ID, error] {
	if version > 1 {
		return listTree(filepath.Join(directory, tombstoneDirectoryName), orderDescending)
	}
	return func(yield func(videoid.ID, error) bool) {
		entries, err := os.ReadDir(filepath.Join(directory, deletedDirectoryName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(videoid.ID{}, err)
			return
		}
		for _, entry := range entries {
			id, err := videoid.Parse(entry.Name())
			if err != nil {
				continue
			}
			if _, err := os.Stat(getVideoPath(directory, id)); errors.Is(err, fs.ErrNotExist) && !yield(id, nil) {
				return
			}
		}
	}
}

// copyTombstones applies copyTombstone to ids, which may also be those of blocks, in parallel.
// Only Tombstones and Failed of its result are set.
func copyTombstones(ctx context.Context, options Options, ids iter.Seq2[videoid.ID, error],
	copyTombstone func(context.Context, videoid.ID) error) (Summary, error) {
	options.OnProgress = func(int64) {} // Progress counts the bytes of videos.
	summary, err := copyAll(ctx, options, ids, func(ctx context.Context, id videoid.ID) (bool, error) { return true, copyTombstone(ctx, id) })
	return Summary{Tombstones: summary.Copied, Failed: summary.Failed}, err
}

func countIDs(ids iter.Seq2[videoid.ID, error]) (count int64, err error) {
	for _, err := range ids {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

// parseIDs converts a listing of the cluster.
func parseIDs(videos iter.Seq2[client.Video, error]) iter.Seq2[videoid.ID, error] {
	return func(yield func(videoid.ID, error) bool) {
		for video, err := range videos {
			var id videoid.ID
			if err == nil {
				id, err = videoid.Parse(video.ID)
			}
			if !yield(id, err) {
				return
			}
		}
	}
}
