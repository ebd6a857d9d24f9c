package blobstore

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// PinsValueName names the pins that releases up to 0.4.0 store in the state file.
	PinsValueName = "pins"
	// IdentityValueName names the identity of the node's disks, which the replacement of one of them does not change.
	IdentityValueName = "disk-identity-v1"
	// CopiedValueName is set with the write that ends HasCopiedVolume, so that no crash hides a copy. The caller removes it.
	CopiedValueName = "copied-volume"
	// HeatValueName names the heat snapshot.
	HeatValueName = "heat"
	// AbortsValueName names the IDs of the refused uploads that still lack a durable tombstone. It has the format's version.
	AbortsValueName = "pending-aborts-v1"
	// ScrubValueName names the scrubber's cursor.
	ScrubValueName = "scrub"
	// PinLevelValuePrefix starts the name of each level of the pin table.
	PinLevelValuePrefix = "pins-"
	// VisibilityValuePrefix starts the name of each file of the visibility records. Their owner detects an older version of one.
	VisibilityValuePrefix = "visibility-"
)

// dependsOnRecords reports whether a loss of records voids the named value. The exceptions claim nothing about
// the records, and an older version of one is safe.
func dependsOnRecords(name string) bool {
	return name != PinsValueName && name != AbortsValueName && name != IdentityValueName && name != CopiedValueName && !hasOwnFile(name)
}

// listSnapshotNames returns the values that are saved periodically, and of which the previous version is almost as good.
func listSnapshotNames() []string { return []string{HeatValueName, ScrubValueName} }

func isSnapshot(name string) bool { return slices.Contains(listSnapshotNames(), name) }

// hasOwnFile reports whether the named value is stored in value files, and not in the state file.
func hasOwnFile(name string) bool {
	return isSnapshot(name) || strings.HasPrefix(name, PinLevelValuePrefix) || strings.HasPrefix(name, VisibilityValuePrefix)
}

// DeleteDependentValues removes the values that a loss of records voids.
func DeleteDependentValues(values map[string][]byte) {
	maps.DeleteFunc(values, func(name string, _ []byte) bool { return dependsOnRecords(name) })
}

// hasClaims reports whether a value vouches for the records of the members.
func (document *stateDocument) hasClaims() bool {
	for name := range document.Values {
		if dependsOnRecords(name) && name != LostVolumeValueName {
			return true
		}
	}
	return false
}

func (document *stateDocument) deleteDependentValues() {
	DeleteDependentValues(document.Values)
	document.Awaited = nil
}

// GetValue implements Store.
func (store *DiskStore) GetValue(name string) ([]byte, error) {
	_, err := store.getVolumes()
	if err == nil && hasOwnFile(name) {
		return slices.Clone(store.getFileValue(name)), nil
	}
	if err == nil && name == LostVolumeValueName && store.state.hasLostVolume() {
		return []byte{1}, nil
	}
	if err != nil || dependsOnRecords(name) && store.state.hasLostRecords() {
		return nil, err
	}
	return slices.Clone(store.state.document.Load().Values[name]), nil
}

// SetValue implements Store.
func (store *DiskStore) SetValue(name string, value []byte) (err error) {
	if hasOwnFile(name) {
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

// ClearValues implements Store.
func (store *DiskStore) ClearValues(names ...string) error {
	store.mutationGate.RLock()
	defer store.mutationGate.RUnlock()
	if _, err := store.getVolumes(); err != nil {
		return err
	}
	return store.state.resetValues(names...)
}
