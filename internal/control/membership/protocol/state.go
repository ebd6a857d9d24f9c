package protocol

import "github.com/coralreel/coralreel/internal/platform/secrets"

// StateReply answers MethodGetState.
type StateReply struct {
	ControllerState
	Certificates []secrets.CertificateStatus `json:"certificates,omitempty"`
}
