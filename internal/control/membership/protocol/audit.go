package protocol

import "github.com/coralreel/coralreel/internal/platform/audit"

// The actions of the audit lines that both the receiving node and the controller write.
const (
	ActionChange  = "change_cluster"
	ActionRecover = "recover_cluster"
	ActionUpgrade = "upgrade_cluster"
)

// ChangeMessage is the request of MethodChange. Caller is outside ChangeRequest, so that no HTTP client can set it.
type ChangeMessage struct {
	ChangeRequest
	Caller audit.Caller `json:"caller"`
}
