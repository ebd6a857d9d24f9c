package diskstore

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// A volume joins a serving store without delaying it. A scan reconciles the videos as they are, and each mutation that
// ends after the scan has begun reconciles its own videos before it returns. Only then is the volume published.
//
// Repair may have copied every record of the volume meanwhile. So the scan drops its duplicates only from its index, and one
// checkpoint replaces a commit for each step. Nothing reads or erases them before that, and a crash repeats the join.

var errConflictsRemain = errors.New("a mutation could not reconcile its videos with the joining volume")

// attachment is the set of volumes that a join is going to publish.
type attachment struct {
	set          *volumeSet
	hasConflicts atomic.Bool // The scan must be repeated.
}

// joinVolume puts a volume into service once it is open.
func (store *DiskStore) joinVolume(opened *opening) {
	<-opened.done
	volume := opened.volume
	for volume.isHealthy() && !store.isClosed.Load() {
		err := store.attachVolume(opened)
		if err == nil {
			store.logger.Info("the volume has returned to service", "directory", volume.Path)
			store.options.OnVolumeChange()
			store.repairValueFiles()
			return
		}
		if !store.isClosed.Load() {
			store.logger.Warn("the volume cannot return to service yet", "directory", volume.Path, "error", err)
			time.Sleep(reclaimDelay)
		}
	}
	if !volume.isHealthy() { // Its placeholder reports the cause.
		placeholder := store.volumes.Load().volumes[opened.volumeIndex]
		if placeholder.failure.Swap(volume.failure.Load()) == &blobstore.ErrOpening {
			placeholder.erasureDueSince.Store(volume.erasureDueSince.Load())
		}
	}
	store.recoverVolume(opened.volumeIndex, volume)
}

func (store *DiskStore) attachVolume(opened *opening) error {
	store.joinMutex.Lock()
	defer store.joinMutex.Unlock()
	set := *store.volumes.Load()
	set.volumes = slices.Clone(set.volumes)
	set.volumes[opened.volumeIndex] = opened.volume
	joining := &attachment{set: &set}
	store.joining.Store(joining)
	defer store.joining.Store(nil)
	scanned := set
	if opened.volume.hasSpaceToCheckpointDrops() {
		scanned.unloggedVolume = opened.volume
	}
	if err := store.reconcileVolumes(&scanned, nil, true); err != nil {
		return err
	}
	return store.state.addMember(opened, &set, func() error {
		store.lifecycleMutex.Lock()
		defer store.lifecycleMutex.Unlock()
		if joining.hasConflicts.Load() {
			return errConflictsRemain
		}
		if store.volumes.Store(&set); store.isServing {
			store.startVolume(opened.volume)
		}
		return nil
	})
}

// hasSpaceToCheckpointDrops reports space for the table of the longest tail that drops of the volume's records can make.
func (volume *volume) hasSpaceToCheckpointDrops() bool {
	var recordCount int64
	for _, count := range volume.index.getUsage().RecordCounts {
		recordCount += count
	}
	canMerge, _ := volume.checkCheckpointSpace(min(recordCount, maxReplayRecordCount) * indexEntryBytes) // It is false after an error.
	return canMerge
}

// applyUnloggedDrops takes the drops of unloggedVolume out of the queues, and applies them to its index.
func (mutation *mutation) applyUnloggedDrops() {
	volume := mutation.unloggedVolume
	if volume == nil || !volume.isHealthy() {
		return
	}
	volumeIndex := slices.Index(mutation.volumes, volume)
	volume.index.applyOperations(listOperations(mutation.queues[volumeIndex]))
	mutation.queues[volumeIndex] = nil
}

// persistUnloggedDrops ends the scan of a join. If the disk has filled meanwhile, the volume serves like any other with unlogged drops.
func (set *volumeSet) persistUnloggedDrops() error {
	volume := set.unloggedVolume
	if volume == nil || !volume.index.hasUnloggedDrops() {
		return nil
	}
	// A merge reads one block at a time, which would delay the writes that publish the volume. The next checkpoint starts it.
	err := volume.ignoreFailure(volume.runInterruptibly(func() error { return volume.persistIndex(true) }))
	volume.index.requestCheckpoint()
	if errors.Is(err, blobstore.ErrFull) {
		set.requestReconciliation()
	}
	return ignoreFull(err)
}

// reconcileWithJoiningVolume follows a mutation of ids on the volumes of mutated.
func (store *DiskStore) reconcileWithJoiningVolume(mutated *volumeSet, ids []videoid.ID) {
	joining, set := store.joining.Load(), store.volumes.Load()
	if joining != nil {
		set = joining.set
	}
	if set != mutated && store.reconcileVideos(set, ids) != nil {
		if set.requestReconciliation(); joining != nil {
			joining.hasConflicts.Store(true)
		}
	}
}
