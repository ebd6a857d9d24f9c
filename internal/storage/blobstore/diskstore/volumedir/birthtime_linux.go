package volumedir

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// DocumentStamp is part of every document. A document is replaced by a new file at each write, so a copy has
// another birth time than its stamp, and so has a newer file that was overwritten with an old copy.
type DocumentStamp struct {
	// BirthTime is that of the document's own file. It is 0 if the writer or its kernel did not record it.
	BirthTime int64 `json:"birth_time"`
}

// IsDocumentCopied reports whether the named document has left the file in which it was written.
func (directory Directory) IsDocumentCopied(name string) (bool, error) {
	var stamp DocumentStamp
	if isFound, err := directory.ReadOptionalDocument(name, &stamp); !isFound {
		return false, err // An unreadable document makes no claim that a copy could falsify.
	}
	birthTime, modificationTime, err := directory.getFileTimes(name)
	if stamp.BirthTime == 0 {
		return modificationTime < birthTime, err // Only a tool that preserves modificationTime causes this.
	}
	return stamp.BirthTime != birthTime, err
}

// GetBirthTime returns the birth time of the identity file of the volume in directory, or 0 if it is unknown.
func GetBirthTime(directory string) int64 {
	birthTime, _, _ := getFileTimes(filepath.Join(directory, IdentityFileName))
	return birthTime
}

func (directory Directory) getFileTimes(name string) (birthTime, modificationTime int64, err error) {
	err = directory.Route(directory.GetPath(name), func(_ vfs.FS, path string) (err error) {
		birthTime, modificationTime, err = getFileTimes(path)
		return err
	})
	return birthTime, modificationTime, err
}

// getFileTimes returns nanoseconds since 1970, or zeros if the kernel cannot tell the birth time.
func getFileTimes(path string) (birthTime, modificationTime int64, err error) {
	birthTime, modificationTime, err = fsutil.GetFileTimes(path)
	if !IsOutOfResources(err) {
		err = nil
	}
	return birthTime, modificationTime, err
}
