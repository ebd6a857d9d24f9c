package blobstore

import (
	"maps"
	"strings"
)

const (
	// AbortsValueName names the IDs of the refused uploads that still lack a durable tombstone. It has the format's version.
	AbortsValueName = "pending-aborts-v1"
	// ScrubValueName names the scrubber's cursor.
	ScrubValueName = "scrub"
	// PinLevelValuePrefix starts the name of each level of the pin table.
	PinLevelValuePrefix = "pins-"
)

// dependsOnRecords reports whether a loss of records voids the named value. The exceptions claim nothing about
// the records, and an older version of one is safe.
func dependsOnRecords(name string) bool {
	return name != PinsValueName && name != HeatValueName && name != AbortsValueName && name != ScrubValueName &&
		!strings.HasPrefix(name, PinLevelValuePrefix)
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
