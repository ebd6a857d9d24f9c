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
	// Leadership is the one under which the sender chose the controller.
	Leadership Leadership `json:"leadership,omitzero"`
	// DeadlineMillis is the ControllerState.ClockMillis after which the controller commits nothing, or 0. The sender
	// reports an unknown outcome only after it, because a cut link can deliver the request at any later time.
	DeadlineMillis int64 `json:"deadline_millis,omitempty"`
}

// Leadership identifies one leader's period. A controller that hangs reads its requests after their senders have
// reported an unknown outcome, and the others have elected a successor. It must not commit them then.
type Leadership struct {
	Generation uint64 `json:"generation"`
	RaftTerm   uint64 `json:"raft_term"`
}
