package diskstore

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// hasClaims reports whether a value vouches for the records of the members.
func (document *stateDocument) hasClaims() bool {
	for name := range document.Values {
		if blobstore.DependsOnRecords(name) && name != blobstore.LostVolumeValueName {
			return true
		}
	}
	return false
}

func (document *stateDocument) deleteDependentValues() {
	blobstore.DeleteDependentValues(document.Values)
	document.Awaited = nil
}

// GetValue implements blobstore.Store.
func (store *DiskStore) GetValue(name string) ([]byte, error) {
	_, err := store.getVolumes()
	if err == nil && blobstore.HasOwnFile(name) {
		return slices.Clone(store.getFileValue(name)), nil
	}
	if err == nil && name == blobstore.LostVolumeValueName && store.state.hasLostVolume() {
		return []byte{1}, nil
	}
	if err != nil || blobstore.DependsOnRecords(name) && store.state.hasLostRecords() {
		return nil, err
	}
	return slices.Clone(store.state.document.Load().Values[name]), nil
}

// SetValue implements blobstore.Store.
func (store *DiskStore) SetValue(name string, value []byte) (err error) {
	if blobstore.HasOwnFile(name) {
		unlock := store.fileValues.lockValue(name)
		defer unlock()
		err = store.setFileValueLocked(name, value)
	} else {
		err = store.setStateValue(name, value)
	}
	if err != nil {
		return fmt.Errorf("set value: name=%q: %w", name, err)
	}
	return nil
}

// ClearValues implements blobstore.Store.
func (store *DiskStore) ClearValues(names ...string) error {
	store.mutationGate.RLock()
	defer store.mutationGate.RUnlock()
	if _, err := store.getVolumes(); err != nil {
		return err
	}
	return store.state.resetValues(names...)
}
