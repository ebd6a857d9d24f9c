// Package archive exports a library to a directory, and imports it again under the same IDs.
//
// Format version 3:
//
//	DIRECTORY/manifest.json               {"format": "coralreel-export", "version": 3, "complete": true,
//	                                       "videos": COUNT, "size_bytes": SUM, "tombstones": COUNT, "blocks": COUNT}
//	DIRECTORY/videos/GROUP/BUCKET/ID      the bytes of one video; GROUP has 10 digits and BUCKET 2
//	DIRECTORY/tombstones/GROUP/BUCKET/ID  an empty file for each deleted video; it overrides videos/
//	DIRECTORY/blocks/GROUP/BUCKET/ID      an empty file for each blocked video; an import blocks it before it stores it
//	DIRECTORY/retained/GROUP/BUCKET/ID    an empty file for each file of videos/ whose video is deleted, but can be restored;
//	                                      an import skips that video, and does not delete it
//	DIRECTORY/deleted/ID                  the bytes of videos deleted since an earlier export; never imported
//	DIRECTORY/incomplete/                 downloads in progress
//	DIRECTORY/incomplete/added/           like tombstones/, for each ID that a complete manifest does not count yet
//	DIRECTORY/incomplete/tombstones/      like tombstones/, for the S3 videos that a run drops if it completes; never imported
//
// The manifest of an export of one part of the library also has "part": "INDEX/COUNT". That of an export with S3 videos
// has "s3_journal_ids", which define the moment whose S3 names it restores, and that moment's "s3_time".
//
// Version 2 has neither blocks/ nor retained/. An export keeps that version until it has a hidden video.
// Version 1 has no tombstones/. The names in its deleted/ are the only deletions that it knows.
//
// An ID holds the size and the root digest of its video, so a file's name verifies its content.
//
// Invariants: a file gets its name only once it is verified and fsynced. No verified video and no tombstone is
// ever removed. A complete manifest describes the last export that verified every listed video. A later export
// that fails leaves it valid, because each ID that it counts keeps its file or has a tombstone, and
// no video that the S3 names of that moment need gets a tombstone.
package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

const (
	formatName    = "coralreel-export"
	formatVersion = 3
	// minWrittenVersion is that of an export without blocks/.
	minWrittenVersion = 2

	manifestFileName        = "manifest.json"
	videoDirectoryName      = "videos"
	tombstoneDirectoryName  = "tombstones"
	blockDirectoryName      = "blocks"
	retainedDirectoryName   = "retained"
	deletedDirectoryName    = "deleted"
	incompleteDirectoryName = "incomplete"
	addedDirectoryName      = "added"
	// directoryMode is private, because a file's name is the credential for reading its video.
	directoryMode = 0o700
	fileMode      = 0o600
)

// Manifest describes an export. Its counts are zero unless it is complete.
type Manifest struct {
	Format     string       `json:"format"`
	Version    int          `json:"version"`
	IsComplete bool         `json:"complete"`
	Videos     int64        `json:"videos"`
	SizeBytes  int64        `json:"size_bytes"`
	Tombstones int64        `json:"tombstones"`
	Blocks     int64        `json:"blocks,omitzero"`
	Part       videoid.Part `json:"part,omitzero"`
	S3Moment
	// readErr is why the manifest had to be inferred.
	readErr error
}

// S3Moment is the state of the S3 names that an export restores. Exports before release 0.6.0 lack it.
type S3Moment struct {
	// S3Time is on the exporting machine's clock. No rebuild depends on it.
	S3Time time.Time `json:"s3_time,omitzero"`
	// S3JournalIDs are the journal videos that the export listed before it began to copy.
	S3JournalIDs []string `json:"s3_journal_ids,omitzero"`
}

// GetManifestPath returns the path of the manifest of an export.
func GetManifestPath(directory string) string { return filepath.Join(directory, manifestFileName) }

// ReadS3JournalIDs returns the set of S3Moment.S3JournalIDs from a manifest. It fails if that is empty.
func ReadS3JournalIDs(input io.Reader) (map[string]bool, error) {
	manifest, err := decodeManifest(input)
	if err != nil {
		return nil, fmt.Errorf("read the manifest of an export: %w", err)
	}
	if len(manifest.S3JournalIDs) == 0 {
		return nil, errors.New("the manifest has no s3_journal_ids: its export is incomplete, is not part 0, has no S3 names, " +
			"or is of release 0.5.0, which needs --until with the time of its start")
	}
	videoIDs := map[string]bool{}
	for _, videoID := range manifest.S3JournalIDs {
		if _, err := videoid.Parse(videoID); err != nil {
			return nil, fmt.Errorf("the manifest's s3_journal_ids has videoID=%q: %w", videoID, err)
		}
		videoIDs[videoID] = true
	}
	return videoIDs, nil
}

func decodeManifest(input io.Reader) (manifest Manifest, err error) {
	data, err := io.ReadAll(textinput.NewReader(input))
	if err == nil {
		err = json.Unmarshal(data, &manifest)
	}
	if err == nil && manifest.Format != formatName {
		err = fmt.Errorf("%s has format=%q, expected %q", manifestFileName, manifest.Format, formatName)
	}
	return manifest, err
}

// ReadManifest reads the manifest of directory, and checks that this release knows its format.
// If the manifest is missing or damaged, but directory has exported files, it describes an incomplete export.
func ReadManifest(directory string) (manifest Manifest, err error) {
	file, err := os.Open(GetManifestPath(directory))
	if err == nil {
		defer file.Close()
		manifest, err = decodeManifest(file)
	}
	if err != nil {
		return inferManifest(directory, err)
	}
	if manifest.Version < 1 || manifest.Version > formatVersion {
		return Manifest{}, fmt.Errorf("export %q has version=%d, and this release reads versions 1 to %d", directory, manifest.Version,
			formatVersion)
	}
	return manifest, nil
}

func inferManifest(directory string, readErr error) (Manifest, error) {
	hasEntry := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	switch {
	case hasEntry(tombstoneDirectoryName) && hasEntry(videoDirectoryName):
		return Manifest{Version: 2, readErr: readErr}, nil
	case len(sampleIDs(filepath.Join(directory, videoDirectoryName))) > 0:
		return Manifest{Version: 1, readErr: readErr}, nil
	}
	return Manifest{}, fmt.Errorf("directory %q is not an export: %w", directory, readErr)
}

func writeManifest(directory string, manifest Manifest) error {
	version, err := getRequiredVersion(directory)
	if err != nil {
		return err
	}
	manifest.Format, manifest.Version = formatName, version
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err == nil {
		err = renameio.WriteFile(GetManifestPath(directory), append(data, '\n'), fileMode, renameio.WithTempDir(directory))
	}
	if err != nil {
		return fmt.Errorf("write the manifest of export %q: %w", directory, err)
	}
	return fsutil.SyncDirectory(directory)
}

func getVideoPath(directory string, id videoid.ID) string {
	return getTreePath(filepath.Join(directory, videoDirectoryName), id)
}

func getAddedPath(directory string, id videoid.ID) string {
	return getTreePath(filepath.Join(directory, incompleteDirectoryName, addedDirectoryName), id)
}

func listVideos(directory string, order listOrder) iter.Seq2[videoid.ID, error] {
	return listTree(filepath.Join(directory, videoDirectoryName), order)
}

// VerifyFile checks a file against id. Other bytes give videoid.ErrDigestMismatch.
func VerifyFile(path string, id videoid.ID) error {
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
