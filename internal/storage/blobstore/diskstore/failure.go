package diskstore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxRebuildCount bounds the index rebuilds of a running store. After that, corruption is the disk's fault.
const maxRebuildCount = 8

// maxAbandonedIndexCount bounds the Pebble instances that a shortage has stopped. Each keeps its descriptors.
const maxAbandonedIndexCount = 64

// startFailureHandler uses a goroutine, because a volume can fail under any lock.
func (store *DiskStore) startFailureHandler(volume *volume, cause error) {
	store.logger.Error("volume failed", "directory", volume.Path, "error", cause)
	store.lifecycleMutex.Lock()
	defer store.lifecycleMutex.Unlock()
	if store.isServing && slices.Contains(store.volumes.Load().volumes, volume) {
		store.startHandlerOnce(volume)
	}
}

// startVolume starts the background work of a volume that has just been published. It needs lifecycleMutex.
func (store *DiskStore) startVolume(volume *volume) {
	if volume.isHealthy() {
		volume.maintenance.start(func() { store.runMaintenance(volume) })
	} else if volume.lock != nil { // It failed after it was opened.
		store.startHandlerOnce(volume)
	} else if cause, volumeIndex := volume.checkHealthy(), slices.Index(store.volumes.Load().volumes, volume); indexdb.IsTransient(cause) ||
		errors.Is(cause, blobstore.ErrUnformatted) {
		store.failureHandlers.Go(func() { store.recoverVolume(volumeIndex, volume) })
	} else if !errors.Is(cause, blobstore.ErrOpening) {
		store.failureHandlers.Go(func() { store.joinAfterReplacement(volumeIndex, volume) })
	}
}

func (store *DiskStore) startHandlerOnce(volume *volume) {
	volume.handlerOnce.Do(func() { store.failureHandlers.Go(func() { store.handleFailure(volume) }) })
}

func (store *DiskStore) handleFailure(volume *volume) {
	// An empty mutation records the change of membership. If it fails, the next one does.
	_ = store.mutateVideos(nil, func(*mutation) error { return nil })
	if volume.hasOnlyReplicas() {
		store.options.OnVolumeChange()
	} else {
		store.options.OnLoss(nil)
	}
	store.recoverVolume(slices.Index(store.volumes.Load().volumes, volume), volume)
}

// recoverVolume closes a failed volume, and opens it again if its failure need not be permanent.
func (store *DiskStore) recoverVolume(volumeIndex int, volume *volume) {
	closeErr := volume.close() // On a stalled disk this returns once the disk answers.
	switch cause := volume.checkHealthy(); {
	case store.isClosed.Load():
	case errors.Is(cause, indexdb.ErrIndexShortage) && store.abandonedIndexCount.Add(1) > maxAbandonedIndexCount:
	case indexdb.IsTransient(cause): // The closed handle keeps a stopped Pebble from the directory.
		store.failureHandlers.Go(func() {
			if store.sleepUnlessClosed(idleDelay) {
				store.joinVolume(store.startOpening(volumeIndex, nil))
			}
		})
	case errors.Is(closeErr, indexdb.ErrIndexFatal):
		store.failureHandlers.Go(func() { store.joinAfterReplacement(volumeIndex, volume) })
	case errors.Is(cause, blobstore.ErrUnformatted):
		store.failureHandlers.Go(func() { store.joinAfterMount(volumeIndex) })
	case errors.Is(cause, errRestoreInProgress):
		store.failureHandlers.Go(func() {
			if store.waitForRestore(volumeIndex) {
				store.joinVolume(store.startOpening(volumeIndex, cause))
			}
		})
	case errors.Is(cause, errStallTimeout):
		store.joinVolume(store.startOpening(volumeIndex, nil))
	case errors.Is(cause, indexdb.ErrIndexCorrupt) && store.rebuildCount.Add(1) <= maxRebuildCount:
		store.joinVolume(store.startOpening(volumeIndex, cause))
	default:
		store.failureHandlers.Go(func() { store.joinAfterReplacement(volumeIndex, volume) })
	}
}

// joinAfterReplacement opens the directory of a failed volume once that holds another one, which has never served.
func (store *DiskStore) joinAfterReplacement(volumeIndex int, failed *volume) {
	spec := &store.specs[volumeIndex]
	for store.sleepUnlessClosed(idleDelay) {
		if !errors.Is(spec.CheckExists(stateFileName), fs.ErrNotExist) {
			continue
		}
		if current, _, err := spec.readCodec(); err == nil && (failed.codec == nil || *current != *failed.codec) {
			store.joinVolume(store.startOpening(volumeIndex, nil))
			return
		}
	}
}

// joinAfterMount opens a volume once its directory has an identity file, and is not being restored. It writes nothing to
// the empty mount point.
func (store *DiskStore) joinAfterMount(volumeIndex int) {
	spec := &store.specs[volumeIndex]
	for isMounted := false; !isMounted; isMounted = spec.CheckExists(volumedir.IdentityFileName) == nil {
		if !store.sleepUnlessClosed(idleDelay) {
			return
		}
	}
	if hasOriginalDocuments(spec.Directory) || store.waitForRestore(volumeIndex) {
		store.joinVolume(store.startOpening(volumeIndex, nil))
	}
}
