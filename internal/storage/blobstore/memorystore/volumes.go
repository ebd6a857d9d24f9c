package memorystore

import (
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// VolumeCount is the number of volumes of a store. Index 0 is the fast one, and the others are capacity volumes.
const VolumeCount = 3

type volumeState uint8

const (
	volumeHealthy volumeState = iota
	volumeStalled
	volumeUnmounted
	volumeFailed
)

// selectVolume prefers the kind's own class, rotated by the video's hash, as the disk store does.
func (store *Store) selectVolume(key blobstore.Key) (volumeIndex int, err error) {
	firstIndex := 1 + int(key.ID.GetHash()>>40)%2
	order := []int{firstIndex, VolumeCount - firstIndex, 0}
	switch key.Kind {
	case blobstore.KindReplica:
		slices.Reverse(order)
	case blobstore.KindFragment:
		order = order[:2]
	}
	for _, volumeIndex := range order {
		if store.volumes[volumeIndex] == volumeHealthy {
			return volumeIndex, nil
		}
	}
	return 0, blobstore.ErrUnavailable
}

func (store *Store) isStalled(stored record) bool {
	return store.volumes[stored.volumeIndex] == volumeStalled
}

// StallVolume makes every read and rewrite of a volume's records fail with ErrStalled, also after Clone. They stay listed.
func (store *Store) StallVolume(volumeIndex int) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.volumes[volumeIndex] = max(store.volumes[volumeIndex], volumeStalled)
}

// GetResponsiveInventory implements blobstore.Store. It returns a snapshot.
func (store *Store) GetResponsiveInventory() blobstore.Inventory {
	if !slices.Contains(store.listVolumeStates(), volumeStalled) {
		return nil
	}
	responsive := store.Clone(Options{})
	responsive.removeMatches(responsive.isStalled)
	return responsive
}

func (store *Store) listVolumeStates() []volumeState {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return slices.Clone(store.volumes[:])
}

// ListDisks implements blobstore.Store. It lists only the stalled and the failed volumes.
func (store *Store) ListDisks() (disks []blobstore.Disk) {
	for volumeIndex, state := range store.listVolumeStates() {
		switch state {
		case volumeHealthy:
		case volumeStalled:
			disks = append(disks, blobstore.Disk{Directory: strconv.Itoa(volumeIndex), IsStalled: true})
		case volumeUnmounted, volumeFailed:
			disks = append(disks, blobstore.Disk{Directory: strconv.Itoa(volumeIndex), Failure: blobstore.ErrUnavailable})
		}
	}
	return disks
}

// FailVolume loses a volume's records, and the dependent values unless it had only replicas. It stays failed after Clone.
func (store *Store) FailVolume(volumeIndex int) {
	store.mutex.Lock()
	store.volumes[volumeIndex] = volumeFailed
	losesReplicas := store.removeMatches(func(stored record) bool {
		return stored.volumeIndex == volumeIndex && stored.kind == blobstore.KindReplica
	})
	losesValues := store.removeMatches(func(stored record) bool { return stored.volumeIndex == volumeIndex })
	if losesValues {
		blobstore.DeleteDependentValues(store.values)
	}
	if losesReplicas || losesValues {
		store.values[blobstore.LostVolumeValueName] = []byte{1}
	}
	store.mutex.Unlock()
	if losesValues {
		store.reportVolumeLoss()
	} else if store.options.OnVolumeChange != nil && store.checkRunning() == nil {
		store.options.OnVolumeChange()
	}
}

// FailStalledVolumes does what the disk store does after Options.MaxStallDuration.
func (store *Store) FailStalledVolumes() {
	for volumeIndex, state := range store.listVolumeStates() {
		if state == volumeStalled {
			store.FailVolume(volumeIndex)
		}
	}
}

func (store *Store) reportVolumeLoss() {
	if store.options.OnLoss != nil && store.checkRunning() == nil {
		store.options.OnLoss(nil)
	}
}

func (store *Store) removeMatches(isMatch func(record) bool) (hasMatch bool) {
	for _, videos := range store.groups {
		for id, records := range videos {
			hasMatch = hasMatch || slices.ContainsFunc(records, isMatch)
			store.setRecords(id, slices.DeleteFunc(slices.Clone(records), isMatch))
		}
	}
	return hasMatch
}

// CheckWritable implements blobstore.Store.
func (store *Store) CheckWritable() error {
	switch states := store.listVolumeStates(); {
	case slices.Contains(states, volumeHealthy):
		return nil
	case slices.Contains(states, volumeStalled):
		return blobstore.ErrStalled
	}
	return blobstore.ErrUnavailable
}

// GetDiskBacklog implements blobstore.Store.
func (*Store) GetDiskBacklog() time.Duration { return 0 }
