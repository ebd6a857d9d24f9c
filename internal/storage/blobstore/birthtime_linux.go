package blobstore

import (
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// documentStamp is part of every document. A document is replaced by a new file at each write, so a copy has
// another birth time than its stamp, and so has a newer file that was overwritten with an old copy.
type documentStamp struct {
	// BirthTime is that of the document's own file. It is 0 if the writer or its kernel did not record it.
	BirthTime int64 `json:"birth_time"`
}

// HasCopiedVolume reports whether the files of a healthy volume were copied or restored before Open. Such a
// volume may lack writes. A block-level copy is not detected.
func (store *DiskStore) HasCopiedVolume() bool {
	return slices.ContainsFunc(store.volumes.Load().listHealthy(), func(volume *volume) bool { return volume.isCopy })
}

// isDocumentCopied reports whether the named document has left the file in which it was written.
func (directory directory) isDocumentCopied(name string) bool {
	var stamp documentStamp
	if directory.readDocument(name, &stamp) != nil {
		return false // An unreadable document makes no claim that a copy could falsify.
	}
	birthTime, modificationTime := getFileTimes(directory.getPath(name))
	if stamp.BirthTime == 0 {
		return modificationTime < birthTime // Only a tool that preserves modificationTime causes this.
	}
	return stamp.BirthTime != birthTime
}

// GetBirthTime returns the birth time of the identity file of the volume in directory.
func GetBirthTime(directory string) int64 {
	birthTime, _ := getFileTimes(filepath.Join(directory, identityFileName))
	return birthTime
}

// getFileTimes returns nanoseconds since 1970, or zeros if the kernel cannot tell the birth time.
func getFileTimes(path string) (birthTime, modificationTime int64) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_MTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0, 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec), status.Mtime.Sec*1e9 + int64(status.Mtime.Nsec)
}
