package protocol

import "github.com/coralreel/coralreel/internal/platform/secrets"

// StateReply answers MethodGetState.
type StateReply struct {
	ControllerState
	Certificates []secrets.CertificateStatus `json:"certificates,omitempty"`
	// IsStarting means that the process has run for less time than its first election may take.
	IsStarting bool `json:"is_starting,omitempty"`
}
