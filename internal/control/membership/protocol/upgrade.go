package protocol

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

// MapState answers MethodGetEpoch and MethodPrepareUpgrade.
type MapState struct {
	EpochMessage
	FormatVersion       clustermap.FormatVersion `json:"format_version"`        // Of the process's map.
	NewestFormatVersion clustermap.FormatVersion `json:"newest_format_version"` // Of the process's release.
	// ReservedGeneration is that of the last Reservation that the process has granted.
	ReservedGeneration uint64 `json:"reserved_generation,omitempty"`
}

// Preparation asks a process to keep the releases that do not support FormatVersion from starting on its disks.
type Preparation struct {
	FormatVersion clustermap.FormatVersion `json:"format_version"`
}

// Upgrade asks a controller to raise the map's version, for which the sender has prepared every member.
type Upgrade struct {
	FormatVersion clustermap.FormatVersion `json:"format_version"`
	// NodeCount is the length of Map.Nodes at the preparation. Nodes are only appended, so it identifies the members,
	// and unlike the epoch it does not change with every move.
	NodeCount int          `json:"node_count"`
	Caller    audit.Caller `json:"caller"`
}
