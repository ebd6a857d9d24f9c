package visibility

import (
	"errors"
	"time"
)

// ErrSuperseded reports that a request's precondition is false.
var ErrSuperseded = errors.New("a later request has changed the video's state")

// Operation is the kind of a request.
type Operation uint8

// The operations. Expire is the end of a retention, which a candidate starts.
const (
	Block Operation = iota
	Unblock
	Delete
	Restore
	Expire
)

// String returns the name of the operation in metrics and logs.
func (operation Operation) String() string {
	return [...]string{Block: "block", Unblock: "unblock", Delete: "delete", Restore: "restore", Expire: "expire"}[operation]
}

// Change is one request for one video.
type Change struct {
	Operation Operation
	Retention time.Duration // Of a Delete. Positive.
	// With HasPrecondition, the request has no effect if one with a ballot above ReadBallot has set its field to the opposite value.
	// ReadBallot is an AcceptedBallot that the client has read, or 0.
	HasPrecondition bool
	ReadBallot      Ballot
}

// ApplyChange returns the value that a request with ballot proposes after its prepare has returned prepared.
// The error is nil or ErrSuperseded, and the value must be written in both cases.
func ApplyChange(prepared Record, change Change, ballot Ballot, clocks Clocks) (Value, error) {
	current := prepared.Value
	if current.IsExpired { // Guard: ExpiredValueIsFinal.
		return current, nil
	}
	next := current // Guard: ChangeKeepsOtherField.
	var fieldBallot Ballot
	switch change.Operation { // Guards: UnchangedFieldGetsBallot, SupersededFieldGetsBallot.
	case Block, Unblock:
		fieldBallot, next.BlockBallot = current.BlockBallot, ballot
		next.IsBlocked = change.Operation == Block
	case Delete:
		fieldBallot, next.DeletionBallot = current.DeletionBallot, ballot
		if !current.IsDeleted() { // A repeated delete keeps the deadline.
			next.DeletedAtUnixMillis = clocks.LatestUnixMillis
			next.RetainedUntilUnixMillis = max(clocks.LatestUnixMillis+change.Retention.Milliseconds(), 1)
		}
	case Restore:
		fieldBallot, next.DeletionBallot = current.DeletionBallot, ballot
		next.DeletedAtUnixMillis, next.RetainedUntilUnixMillis = 0, 0
	case Expire: // Guards: ExpiryRechecksDeadline, ExpiryIgnoresBlock.
		next.IsExpired = current.IsDeleted() && prepared.GetDueUnixMillis() <= clocks.AgreedUnixMillis
	}
	// If the field has its value already, the later request may be another copy of this one.
	isChanged := next.IsBlocked != current.IsBlocked || next.IsDeleted() != current.IsDeleted()
	if change.HasPrecondition && fieldBallot > change.ReadBallot && isChanged { // Guard: PreconditionIsPerField.
		return current, ErrSuperseded
	}
	return next, nil
}
