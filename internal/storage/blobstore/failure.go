package blobstore

import (
	"errors"
	"slices"
)

// maxRebuildCount bounds the index rebuilds of a running store. After that, corruption is the disk's fault.
const maxRebuildCount = 8

// startFailureHandler uses a goroutine, because a volume can fail under any lock.
func (store *DiskStore) startFailureHandler(volume *volume, cause error) {
	store.logger.Error("volume failed", "directory", volume.path, "error", cause)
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
	}
}

func (store *DiskStore) startHandlerOnce(volume *volume) {
	volume.handlerOnce.Do(func() { store.failureHandlers.Go(func() { store.handleFailure(volume) }) })
}

func (store *DiskStore) handleFailure(volume *volume) {
	// An empty mutation records the change of membership. If it fails, the next one does.
	_ = store.mutateVideos(nil, func(*mutation) error { return nil })
	if volume.hasRecords() {
		store.options.OnLoss(nil)
	}
	closeErr := volume.close() // On a stalled disk this returns once the disk answers.
	switch cause, volumeIndex := volume.checkHealthy(), slices.Index(store.volumes.Load().volumes, volume); {
	case errors.Is(closeErr, errIndexFatal):
	case errors.Is(cause, errStallTimeout):
		store.reopenVolume(volumeIndex, nil)
	case errors.Is(cause, errIndexCorrupt) && store.rebuildCount.Add(1) <= maxRebuildCount:
		store.reopenVolume(volumeIndex, cause)
	}
}

// reopenVolume returns a failed volume to service. The others serve meanwhile. A non-nil indexErr forces a rebuild.
func (store *DiskStore) reopenVolume(volumeIndex int, indexErr error) {
	if reopened, _ := store.openVolume(volumeIndex, indexErr); reopened.isHealthy() {
		if err := store.attachVolume(volumeIndex, reopened); err != nil {
			store.logger.Error("cannot return the volume to service", "directory", reopened.path, "error", errors.Join(err, reopened.close()))
			return
		}
		store.logger.Info("the volume has returned to service", "directory", reopened.path)
		store.options.OnReturn()
	}
}

// attachVolume reconciles an open volume with those that are serving, and publishes it.
func (store *DiskStore) attachVolume(volumeIndex int, attached *volume) error {
	store.mutationGate.Lock()
	defer store.mutationGate.Unlock()
	set := *store.volumes.Load()
	set.volumes = slices.Clone(set.volumes)
	set.volumes[volumeIndex] = attached
	store.reconcileOrWarn(&set, nil, true)
	if err := store.state.recordMembership(&set); err != nil {
		return err
	}
	store.lifecycleMutex.Lock()
	defer store.lifecycleMutex.Unlock()
	if store.volumes.Store(&set); store.isServing {
		store.startVolume(attached)
	}
	return nil
}
