package protocol

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// StateReply answers MethodGetState.
type StateReply struct {
	ControllerState
	Certificates []secrets.CertificateStatus `json:"certificates,omitempty"`
	// IsStarting means that the process has run for less time than its first election may take.
	IsStarting bool            `json:"is_starting,omitempty"`
	Settings   SettingsSummary `json:"settings,omitzero"`
	// Disk is nil before the first measurement.
	Disk *DiskSpace `json:"disk,omitempty"`
	// NewestFormatVersion is that of the controller's release.
	NewestFormatVersion clustermap.FormatVersion `json:"newest_format_version,omitempty"`
}

// DiskSpace is the space of a controller's data directory.
type DiskSpace struct {
	Directory      string `json:"directory"`
	LimitBytes     int64  `json:"limit_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
	// Failure is the error of the latest write probe.
	Failure string `json:"failure,omitempty"`
}
