// Package archive exports a library to a directory, and imports it again under the same IDs.
//
// Format version 1:
//
//	DIRECTORY/manifest.json           {"format": "coralreel-export", "version": 1, "complete": true,
//	                                   "videos": COUNT, "size_bytes": SUM}
//	DIRECTORY/videos/GROUP/BUCKET/ID  the bytes of one video; GROUP has 10 digits and BUCKET 2
//	DIRECTORY/deleted/ID              videos deleted since an earlier export; never imported
//	DIRECTORY/incomplete/             downloads in progress
//
// An ID holds the size and the root digest of its video, so a file's name verifies its content.
//
// Invariants: a file gets its name only once it is verified and fsynced. The manifest is complete
// only after an export has verified every listed video. No verified file is ever removed.
package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

const (
	formatName    = "coralreel-export"
	formatVersion = 1

	manifestFileName        = "manifest.json"
	videoDirectoryName      = "videos"
	deletedDirectoryName    = "deleted"
	incompleteDirectoryName = "incomplete"
	// directoryMode is private, because a file's name is the credential for reading its video.
	directoryMode = 0o700
)

// Manifest describes an export. Its counts are zero unless it is complete.
type Manifest struct {
	Format     string `json:"format"`
	Version    int    `json:"version"`
	IsComplete bool   `json:"complete"`
	Videos     int64  `json:"videos"`
	SizeBytes  int64  `json:"size_bytes"`
}

// ReadManifest reads the manifest of directory, and checks that this release knows its format.
func ReadManifest(directory string) (manifest Manifest, err error) {
	data, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err == nil {
		err = json.Unmarshal(data, &manifest)
	}
	if err == nil && manifest.Format != formatName {
		err = fmt.Errorf("%s has format=%q, expected %q", manifestFileName, manifest.Format, formatName)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("directory %q is not an export: %w", directory, err)
	}
	if manifest.Version != formatVersion {
		return Manifest{}, fmt.Errorf("export %q has version=%d, and this release reads version=%d", directory, manifest.Version, formatVersion)
	}
	return manifest, nil
}

func writeManifest(directory string, manifest Manifest) error {
	manifest.Format, manifest.Version = formatName, formatVersion
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err == nil {
		err = renameio.WriteFile(filepath.Join(directory, manifestFileName), append(data, '\n'), 0o600, renameio.WithTempDir(directory))
	}
	if err != nil {
		return fmt.Errorf("write the manifest of export %q: %w", directory, err)
	}
	return fsutil.SyncDirectory(directory)
}

func getVideoPath(directory string, id videoid.ID) string {
	return filepath.Join(directory, videoDirectoryName, fmt.Sprintf("%010d", id.GetGroup()), fmt.Sprintf("%02d", id.GetBucket()), id.String())
}

// listVideos yields the IDs of an export in byte order, reading one directory at a time. An error
// is the last element.
func listVideos(directory string) iter.Seq2[videoid.ID, error] {
	return func(yield func(videoid.ID, error) bool) {
		visitDirectory(directory, filepath.Join(directory, videoDirectoryName), yield)
	}
}

func visitDirectory(directory, path string, yield func(videoid.ID, error) bool) bool {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield(videoid.ID{}, err)
		return false
	}
	var ids []videoid.ID
	for _, entry := range entries {
		entryPath := filepath.Join(path, entry.Name())
		switch id, err := videoid.Parse(entry.Name()); {
		case strings.HasPrefix(entry.Name(), "."): // File managers and copy tools add hidden files.
		case entry.IsDir():
			if !visitDirectory(directory, entryPath, yield) {
				return false
			}
		case err != nil || entryPath != getVideoPath(directory, id):
			yield(videoid.ID{}, fmt.Errorf("file %q in %q is not videos/GROUP/BUCKET/ID: move it away", abbreviateName(entry.Name()), path))
			return false
		default:
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, videoid.Compare)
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

// verifyFile checks a file against id. Other bytes give videoid.ErrDigestMismatch.
func verifyFile(path string, id videoid.ID) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := checkSize(file, id); err != nil {
		return err
	}
	buffer, digests := make([]byte, id.GetChunkBytes(0)), make([]videoid.Digest, id.GetChunkCount())
	for index := range digests {
		chunk := buffer[:id.GetChunkBytes(index)]
		if _, err := io.ReadFull(file, chunk); err != nil {
			return err
		}
		digests[index] = videoid.ComputeDigest(chunk)
	}
	if _, rootDigest := videoid.BuildManifest(digests); rootDigest != id.GetRootDigest() {
		return videoid.ErrDigestMismatch
	}
	return nil
}

func checkSize(file *os.File, id videoid.ID) error {
	info, err := file.Stat()
	if err == nil && info.Size() != id.GetSizeBytes() {
		err = fmt.Errorf("the file has %d bytes, expected %d: %w", info.Size(), id.GetSizeBytes(), videoid.ErrDigestMismatch)
	}
	return err
}
