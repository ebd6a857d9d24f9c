package protocol

import "github.com/coralreel/coralreel/internal/platform/secrets"

// StateReply answers MethodGetState.
type StateReply struct {
	ControllerState
	Certificates []secrets.CertificateStatus `json:"certificates,omitempty"`
	// IsStarting means that the process has run for less time than its first election may take.
	IsStarting bool `json:"is_starting,omitempty"`
	// Disk is nil before the first measurement.
	Disk *DiskSpace `json:"disk,omitempty"`
}

// DiskSpace is the space of a controller's data directory.
type DiskSpace struct {
	Directory      string `json:"directory"`
	LimitBytes     int64  `json:"limit_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
}
