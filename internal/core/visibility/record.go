// Package visibility defines the register that blocks a video, or deletes it until a time.
//
// A video has one Record on each of its candidates. Every request changes it in two phases, as in CASPaxos, and
// spec/deletion/register is the model. A comment "Guard: NAME" marks the condition that implements a guard of that model.
//
// The package is pure: time is an input, and the caller serializes access.
package visibility

import (
	"cmp"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Ballot orders the requests for one video. At most one request gets the votes for a ballot, and none has the ballot 0.
type Ballot int64

// Value is the state of a video. The zero value hides nothing.
type Value struct {
	IsBlocked bool
	// IsExpired means that an expiry has ended the retention. No request changes such a value.
	IsExpired bool
	// DeletedAtUnixMillis and RetainedUntilUnixMillis are both 0 unless the video is deleted.
	DeletedAtUnixMillis, RetainedUntilUnixMillis int64
	// BlockBallot is that of the last block or unblock, and DeletionBallot that of the last delete or restore.
	BlockBallot, DeletionBallot Ballot
}

// IsDeleted reports whether the video is deleted with a retention, which may have ended.
func (value Value) IsDeleted() bool { return value.RetainedUntilUnixMillis != 0 }

// IsHidden reports whether no client may read the video.
func (value Value) IsHidden() bool { return value.IsBlocked || value.IsDeleted() }

// GetError returns videoid.ErrRetained, videoid.ErrBlocked, or nil if the video is not hidden.
// An expired value also gives ErrRetained, because a restore can still win against one that is not durable.
func (value Value) GetError() error {
	switch {
	case value.IsDeleted():
		return videoid.ErrRetained
	case value.IsBlocked:
		return videoid.ErrBlocked
	default:
		return nil
	}
}

// Record is what one node knows of a video's register. The zero value means that it knows nothing.
type Record struct {
	ID videoid.ID
	// PromisedBallot is at least AcceptedBallot, which is that of the request that has proposed Value.
	PromisedBallot, AcceptedBallot Ballot
	// SuspendedUntilUnixMillis is the time before which no expiry may end the retention, because a restore may have been lost.
	SuspendedUntilUnixMillis int64
	Value
}

// NewProposal returns the record that a request with ballot asks the candidates to accept.
func NewProposal(id videoid.ID, ballot Ballot, value Value) Record {
	return Record{ID: id, PromisedBallot: ballot, AcceptedBallot: ballot, Value: value}
}

// GetAccepted returns the record without a later promise, or nil if it has accepted nothing. Readers need only that.
func (record Record) GetAccepted() *Record {
	if record.AcceptedBallot == 0 {
		return nil
	}
	accepted := NewProposal(record.ID, record.AcceptedBallot, record.Value)
	return &accepted
}

// GetDueUnixMillis returns the time from which an expiry may end the retention of a deleted video.
func (record Record) GetDueUnixMillis() int64 {
	return max(record.RetainedUntilUnixMillis, record.SuspendedUntilUnixMillis) // Guard: PrepareReturnsSuspension.
}

// CanPromise reports whether a candidate with record votes in the prepare of ballot.
func (record Record) CanPromise(ballot Ballot) bool {
	return ballot > record.PromisedBallot // Guard: PrepareNeedsHigherBallot.
}

// CanAccept reports whether a candidate with record votes in the accept of ballot.
func (record Record) CanAccept(ballot Ballot) bool {
	return ballot >= record.PromisedBallot // Guard: AcceptChecksPromise.
}

// MergeRecords combines two records of one video. Either may be the zero value. It is commutative, associative and idempotent.
func MergeRecords(left, right Record) Record {
	merged := left
	if right.AcceptedBallot > left.AcceptedBallot {
		merged = right
	}
	merged.ID = cmp.Or(left.ID, right.ID)
	merged.PromisedBallot = max(left.PromisedBallot, right.PromisedBallot, merged.AcceptedBallot)
	merged.SuspendedUntilUnixMillis = max(left.SuspendedUntilUnixMillis, right.SuspendedUntilUnixMillis) // Guard: PullCopiesSuspension.
	return merged
}
