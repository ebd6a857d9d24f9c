package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// listOrder is the byte order of IDs, or its reverse.
type listOrder int

const (
	orderAscending  listOrder = 1
	orderDescending listOrder = -1
)

// getTreePath returns root/GROUP/BUCKET/ID.
func getTreePath(root string, id videoid.ID) string {
	return filepath.Join(root, fmt.Sprintf("%010d", id.GetGroup()), fmt.Sprintf("%02d", id.GetBucket()), id.String())
}

// syncTreePath makes the directory entries from the root down to path durable.
func syncTreePath(path string) error {
	bucketDirectory := filepath.Dir(path)
	groupDirectory := filepath.Dir(bucketDirectory)
	return errors.Join(fsutil.SyncDirectory(bucketDirectory), fsutil.SyncDirectory(groupDirectory),
		fsutil.SyncDirectory(filepath.Dir(groupDirectory)))
}

// hasFile reports whether path exists.
func hasFile(path string) (bool, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// createEmptyFile creates path, a result of getTreePath, durably.
func createEmptyFile(path string) error {
	if exists, err := hasFile(path); exists || err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	if err := os.WriteFile(path, nil, fileMode); err != nil {
		return err
	}
	return syncTreePath(path)
}

// listTree yields the IDs under root, reading one directory at a time. A file that does not belong
// there yields an isolatedError. Any other error is the last element.
func listTree(root string, order listOrder) iter.Seq2[videoid.ID, error] {
	return func(yield func(videoid.ID, error) bool) { visitDirectory(root, root, order, yield) }
}

func visitDirectory(root, path string, order listOrder, yield func(videoid.ID, error) bool) bool {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield(videoid.ID{}, err)
		return false
	}
	if order == orderDescending {
		slices.Reverse(entries)
	}
	var ids []videoid.ID
	for _, entry := range entries {
		entryPath := filepath.Join(path, entry.Name())
		switch id, err := videoid.Parse(entry.Name()); {
		case strings.HasPrefix(entry.Name(), "."): // File managers and copy tools add hidden files.
		case entry.IsDir():
			if !visitDirectory(root, entryPath, order, yield) {
				return false
			}
		case err != nil || entryPath != getTreePath(root, id):
			if !yield(videoid.ID{}, isolatedError{fmt.Errorf("file %q in %q is not %s/GROUP/BUCKET/ID: move it away",
				abbreviateName(entry.Name()), path, filepath.Base(root))}) {
				return false
			}
		default:
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(left, right videoid.ID) int { return int(order) * videoid.Compare(left, right) })
	for _, id := range ids {
		if !yield(id, nil) {
			return false
		}
	}
	return true
}

// abbreviateName keeps a whole ID out of an error message.
func abbreviateName(name string) string {
	if len(name) >= videoid.TextLength {
		return name[:20] + "..."
	}
	return name
}
