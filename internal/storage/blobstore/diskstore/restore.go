package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// An identity file does not prove that a volume is complete, because a restore may copy it first. So a copied volume
// joins only once its files have stopped changing. A restore can pause for any time, or overlap the start, so such a
// volume also fails if it finds a data file that it has neither indexed nor created, or a segment that has grown
// since its replay, and is then opened again.

// restoreQuietPeriod is the time for which the files of a copied volume must be unchanged before it joins.
const restoreQuietPeriod = 4 * idleDelay

var errRestoreInProgress = fmt.Errorf("%w while it was open", errVolumeCopied)

// knownFileSet holds the data files that a copied volume has found when it was opened, or has created since.
// A nil set, which any other volume has, tracks nothing.
type knownFileSet struct {
	names sync.Map
	// newestSegments has the replayed segments that were modified last, which a restore may still be writing. It is
	// constant once the volume is open. The volume appends to none of them.
	newestSegments []fs.FileInfo
}

// maxWatchedSegmentCount exceeds the files that a parallel restore writes at once.
const maxWatchedSegmentCount = 64

func (set *knownFileSet) addReplayedSegment(info fs.FileInfo) {
	if set != nil {
		segments := append(set.newestSegments, info)
		slices.SortStableFunc(segments, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
		set.newestSegments = segments[max(0, len(segments)-maxWatchedSegmentCount):]
	}
}

func (set *knownFileSet) addFile(name volumedir.FileName) {
	if set != nil {
		set.names.Store(name, struct{}{})
	}
}

// deleteFile must follow the removal of the file.
func (set *knownFileSet) deleteFile(name volumedir.FileName) {
	if set != nil {
		set.names.Delete(name)
	}
}

// hasOriginalDocuments reports whether no restore can be in progress: this node has written the state file in place or,
// if there is none, the identity file. It reports false after an error.
func hasOriginalDocuments(directory volumedir.Directory) bool {
	name := stateFileName
	if directory.CheckExists(name) != nil {
		name = volumedir.IdentityFileName
	}
	isCopied, err := directory.IsDocumentCopied(name)
	return !isCopied && err == nil && directory.ReadDocument(name, &volumedir.DocumentStamp{}) == nil // It may be partly copied.
}

// failIfFilesAdded fails a volume with a data file that knownFiles lacks, or a segment that has grown.
// It leaves an I/O error to the probes.
func (volume *volume) failIfFilesAdded() {
	if volume.knownFiles == nil {
		return
	}
	for _, replayed := range volume.knownFiles.newestSegments {
		if info, err := volume.FileSystem.Stat(volume.GetPath(replayed.Name())); err == nil && info.Size() > replayed.Size() {
			_ = volume.markFailed(fmt.Errorf("%w: file=%q sizeBytes=%d replayedBytes=%d", errRestoreInProgress, info.Name(), info.Size(), replayed.Size()))
			return
		}
	}
	names, _ := volume.FileSystem.List(volume.Path)
	for _, text := range names {
		name, isDataFile := volumedir.ParseFileName(text)
		// The volume may have removed the file since the listing.
		if _, isKnown := volume.knownFiles.names.Load(name); isDataFile && !isKnown && volume.CheckExists(text) == nil {
			_ = volume.markFailed(fmt.Errorf("%w: file=%q", errRestoreInProgress, text)) // It is logged.
			return
		}
	}
}

// treeSummary changes whenever a file below a directory is added or written.
type treeSummary struct{ fileCount, sizeBytes, modificationTimeSum int64 }

func addToSummary(directory volumedir.Directory, summary *treeSummary) error {
	names, err := directory.FileSystem.List(directory.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		info, err := directory.FileSystem.Stat(directory.GetPath(name))
		if err != nil {
			return err
		}
		summary.fileCount++
		summary.sizeBytes += info.Size()
		summary.modificationTimeSum += info.ModTime().UnixNano()
		if name == indexdb.DirectoryName {
			child := directory
			child.Path = directory.GetPath(name)
			if err := addToSummary(child, summary); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForRestore returns true once no file of the volume at volumeIndex has changed for restoreQuietPeriod, and false if
// the store closes first. It leaves a persistent I/O error to the opening.
func (store *DiskStore) waitForRestore(volumeIndex int) bool {
	spec := &store.specs[volumeIndex]
	store.logger.Warn("the volume is a copy, and opens once its files have stopped changing", "directory", spec.Path)
	var previous treeSummary
	for changedAt := time.Now(); ; {
		var current treeSummary
		listedAt := time.Now()
		if err := addToSummary(spec.Directory, &current); current != previous || errors.Is(err, fs.ErrNotExist) {
			previous, changedAt = current, time.Now()
		} else if listedAt.Sub(changedAt) >= restoreQuietPeriod {
			return true
		}
		if !store.sleepUnlessClosed(idleDelay) {
			return false
		}
	}
}

// sleepUnlessClosed returns false as soon as the store closes.
func (store *DiskStore) sleepUnlessClosed(duration time.Duration) bool {
	select {
	case <-store.closed:
		return false
	case <-time.After(duration):
		return true
	}
}

// HasCopiedVolume reports whether the files of a healthy volume were copied or restored before Open. Such a
// volume may lack writes. A block-level copy is not detected.
func (store *DiskStore) HasCopiedVolume() bool {
	return slices.ContainsFunc(store.volumes.Load().listHealthy(), func(volume *volume) bool { return volume.isCopy })
}
