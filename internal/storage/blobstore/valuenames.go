package blobstore

import (
	"maps"
	"slices"
	"strings"
)

const (
	// PinsValueName names the pins that releases up to 0.4.0 store in the state file.
	PinsValueName = "pins"
	// IdentityValueName names the identity of the node's disks, which the replacement of one of them does not change.
	IdentityValueName = "disk-identity-v1"
	// CopiedValueName is set with the write that ends diskstore.DiskStore.HasCopiedVolume, so that no crash hides a copy. The caller removes it.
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
	// ReturnedValueName is a value that the store sets when a volume returns with records that the other values do not
	// describe. The caller removes it.
	ReturnedValueName = "returned-volume"
	// IncompleteValueName is a value that the store sets while the other values also describe a volume that has not
	// served since the start. The store removes it when that volume has joined intact, and the caller once it no longer relies on it.
	IncompleteValueName = "incomplete"
	// JoinedCopyValue replaces the removal of IncompleteValueName if every such volume has joined intact, but one is a copy.
	JoinedCopyValue = "joined-copy"
	// LostVolumeValueName is a value that the store sets when a volume with records fails. The caller removes it.
	LostVolumeValueName = "lost-volume"
)

// DependsOnRecords reports whether a loss of records voids the named value. The exceptions claim nothing about
// the records, and an older version of one is safe.
func DependsOnRecords(name string) bool {
	return name != PinsValueName && name != AbortsValueName && name != IdentityValueName && name != CopiedValueName && !HasOwnFile(name)
}

// ListSnapshotNames returns the values that are saved periodically, and of which the previous version is almost as good.
func ListSnapshotNames() []string { return []string{HeatValueName, ScrubValueName} }

// IsSnapshot reports whether ListSnapshotNames contains name.
func IsSnapshot(name string) bool { return slices.Contains(ListSnapshotNames(), name) }

// HasOwnFile reports whether the named value is stored in value files, and not in the state file.
func HasOwnFile(name string) bool {
	return IsSnapshot(name) || strings.HasPrefix(name, PinLevelValuePrefix) || strings.HasPrefix(name, VisibilityValuePrefix)
}

// DeleteDependentValues removes the values that a loss of records voids.
func DeleteDependentValues(values map[string][]byte) {
	maps.DeleteFunc(values, func(name string, _ []byte) bool { return DependsOnRecords(name) })
}
