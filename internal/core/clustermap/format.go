package clustermap

import (
	"errors"
	"fmt"
)

// FormatVersion says which stored formats and protocols the members of a cluster may use. A new cluster starts at
// NewestFormatVersion. In an upgraded one, the operator raises it once every member runs the new release, which ends
// the possibility of a rollback. It never decreases from one epoch to a later one.
//
// Guard only the code that writes a new format or starts a new protocol, with Map.AllowsFormat. Readers and handlers
// must accept both forms from MinFormatVersion on, because a process can hold an older map than its peers and its own
// disks have seen: it may lag, or have restarted from its bootstrap map.
type FormatVersion uint8

// Format versions. A release that introduces a format which its predecessor cannot follow adds one.
const (
	// FormatVersion1 and FormatVersion2 occur only in the stored data of releases up to 0.5.0.
	FormatVersion1 FormatVersion = iota + 1
	FormatVersion2
	// FormatVersion3 allows the formats and protocols of release 0.6.0.
	FormatVersion3
	// FormatVersion4 allows those of release 0.7.0.
	FormatVersion4

	// MinFormatVersion is the lowest version of a running cluster. Stored data may have a lower one: Decode raises
	// that of a map, and a process then raises that of its disks.
	MinFormatVersion = FormatVersion3
	// NewestFormatVersion is the highest version that this release supports.
	NewestFormatVersion = FormatVersion4
)

// ErrUnsupportedFormat means that an intact map has a higher version than NewestFormatVersion.
var ErrUnsupportedFormat = errors.New("the cluster was upgraded beyond this release: install the release that its other members run")

// AllowsFormat reports whether the formats and protocols of version may be used, because every member supports them.
func (m *Map) AllowsFormat(version FormatVersion) bool { return m.FormatVersion >= version }

// WasRaised reports whether decoding has raised the map to MinFormatVersion. It still encodes to its stored bytes, so
// one epoch has one encoding in every release, and only a map of a later epoch records the raise.
func (m *Map) WasRaised() bool { return m.obsoleteVersion != 0 && m.FormatVersion == MinFormatVersion }

// RequireFormat is AllowsFormat for an operator's request, with an error that names the remedy.
func (m *Map) RequireFormat(version FormatVersion) error {
	if !m.AllowsFormat(version) {
		return fmt.Errorf("the change needs format version %d, but the cluster has %d: "+
			"finalize the upgrade with `coralreel cluster upgrade --yes` first", version, m.FormatVersion)
	}
	return nil
}

// Validate returns an error unless this release opens stored data of version.
func (version FormatVersion) Validate() error {
	switch {
	case version < FormatVersion1:
		return fmt.Errorf("formatVersion=%d is below %d", version, FormatVersion1)
	case version > NewestFormatVersion:
		return fmt.Errorf("formatVersion=%d exceeds newestFormatVersion=%d: %w", version, NewestFormatVersion, ErrUnsupportedFormat)
	}
	return nil
}

// RaiseFormatVersion returns the map of the next epoch, which has at least version.
func (m *Map) RaiseFormatVersion(version FormatVersion) *Map {
	next := m.cloneSharingSlots()
	next.Epoch++
	next.FormatVersion = max(m.FormatVersion, version)
	// A replacement may start with a bootstrap map from before the upgrade, under which it counts without a commit.
	if !m.AllowsFormat(FormatVersion4) && next.AllowsFormat(FormatVersion4) {
		for index := range next.Groups {
			next.Groups[index].RaiseVersion(next.Epoch, 0)
		}
	}
	return next
}
