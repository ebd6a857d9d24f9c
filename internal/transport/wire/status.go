package wire

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Status is the outcome of an operation on one video. Values are only ever appended, and a receiver
// reads one that it does not know as StatusFailed.
type Status uint8

const (
	// StatusFailed is the zero value, so that an absent answer is never a success.
	StatusFailed Status = iota
	// StatusOK on a write means fsynced, under the version of the slot list that the caller used.
	StatusOK
	// StatusMissing means that the node lacks the record.
	StatusMissing
	// StatusCommitted means that the node lacks the replica and has the commit marker.
	StatusCommitted
	// StatusDeleted means that the node has a tombstone.
	StatusDeleted
	// StatusNotReady means that the node has not yet synchronized the group's tombstones.
	StatusNotReady
	// StatusStale means that the group's slot list changed after the caller's map epoch.
	StatusStale
	// StatusOverloaded means that admission control shed the request.
	StatusOverloaded
	// StatusRedirect names a peer that already has the chunks.
	StatusRedirect
	// StatusDiskFull means that no healthy volume of the node has space for the record.
	StatusDiskFull
	// StatusDiskFailed means that the node's volume returned an I/O error.
	StatusDiskFailed
	// StatusUnreachable means that the node is down or silent. The outcome of the call is unknown.
	StatusUnreachable
	// StatusStalled means that the node answers pings, but did not finish the call in time.
	StatusStalled
	// StatusCorrupt means that the bytes do not match the video's ID or their checksum.
	StatusCorrupt
	// StatusLeaseExpired means that the node's lease ended before the operation.
	StatusLeaseExpired
	// StatusNotCommitted means that the node keeps its replica, because it lacks the commit marker.
	StatusNotCommitted
	// StatusStripeNotDurable means that too few fragments were verified for a release.
	StatusStripeNotDurable
	// StatusDiskStalled means that the disk which the operation needs does not answer. It keeps its records.
	StatusDiskStalled
	// StatusSuperseded means that a forced demotion has a higher version than the pin.
	StatusSuperseded
	// StatusTooManyPins means that the node's pin table is full, and has no record that it may evict.
	StatusTooManyPins
	// StatusOutOfResources means that the operating system refused a file descriptor or memory. The disk is healthy.
	StatusOutOfResources
	// StatusNoHead means that the holder has its fragment, but no head that covers the range.
	StatusNoHead
	// StatusUncommitted means that the node has done the work, but the map does not name its disks yet, so it counts for nothing.
	StatusUncommitted
	// StatusBallotRefused means that the candidate has promised a higher ballot for the video's visibility record.
	StatusBallotRefused
	// StatusTooManyRecords means that the node's table of visibility records is full.
	StatusTooManyRecords

	statusCount
)

// The errors that correspond to statuses.
var (
	ErrFailed           = errors.New("the holders are unreachable or failed")
	ErrMissing          = errors.New("the holder lacks the record")
	ErrNoHead           = errors.New("the fragment has no head of that length")
	ErrCommitted        = errors.New("the holder has released its replica")
	ErrNotReady         = errors.New("the holder is catching up after a restart")
	ErrStale            = errors.New("the slot list has changed")
	ErrOverloaded       = errors.New("the node is overloaded, and is shedding cold reads and uploads")
	ErrRedirect         = errors.New("the node refers to a peer that has the chunks")
	ErrDiskFull         = errors.New("the disk is full")
	ErrDiskFailed       = errors.New("the disk has failed")
	ErrDiskStalled      = errors.New("the disk is stalled")
	ErrOutOfResources   = errors.New("the node has reached its limit of open files (RLIMIT_NOFILE) or of memory")
	ErrUnreachable      = errors.New("the node is unreachable")
	ErrStalled          = errors.New("the node or its disk is stalled")
	ErrCorrupt          = errors.New("the holder's bytes failed verification")
	ErrLeaseExpired     = errors.New("the lease has expired")
	ErrNotCommitted     = errors.New("the holder lacks the commit marker")
	ErrSuperseded       = errors.New("a concurrent demotion has ended the pin")
	ErrUncommitted      = errors.New("the controllers have not committed the identity of the node's disks yet")
	ErrTooManyPins      = errors.New("too many videos are pinned")
	ErrBallotRefused    = errors.New("a concurrent request for the video has a higher ballot")
	ErrTooManyRecords   = errors.New("too many videos are blocked, restored or within delete.retention")
	ErrStripeNotDurable = errors.New("too few fragments are stored and verified for a durable stripe")
)

type statusDescription struct {
	name string
	err  error
}

func describeStatuses() [statusCount]statusDescription {
	return [...]statusDescription{
		StatusFailed:           {"failed", ErrFailed},
		StatusOK:               {"ok", nil},
		StatusMissing:          {"missing", ErrMissing},
		StatusNoHead:           {"no_head", ErrNoHead},
		StatusCommitted:        {"committed", ErrCommitted},
		StatusDeleted:          {"deleted", videoid.ErrDeleted},
		StatusNotReady:         {"not_ready", ErrNotReady},
		StatusStale:            {"stale_map", ErrStale},
		StatusOverloaded:       {"overloaded", ErrOverloaded},
		StatusRedirect:         {"redirect", ErrRedirect},
		StatusDiskFull:         {"disk_full", ErrDiskFull},
		StatusDiskFailed:       {"disk_failed", ErrDiskFailed},
		StatusDiskStalled:      {"disk_stalled", ErrDiskStalled},
		StatusUnreachable:      {"unreachable", ErrUnreachable},
		StatusStalled:          {"stalled", ErrStalled},
		StatusCorrupt:          {"corrupt", ErrCorrupt},
		StatusLeaseExpired:     {"lease_expired", ErrLeaseExpired},
		StatusNotCommitted:     {"not_committed", ErrNotCommitted},
		StatusStripeNotDurable: {"stripe_not_durable", ErrStripeNotDurable},
		StatusSuperseded:       {"superseded", ErrSuperseded},
		StatusTooManyPins:      {"too_many_pins", ErrTooManyPins},
		StatusBallotRefused:    {"ballot_refused", ErrBallotRefused},
		StatusTooManyRecords:   {"too_many_records", ErrTooManyRecords},
		StatusUncommitted:      {"uncommitted", ErrUncommitted},
		StatusOutOfResources:   {"out_of_resources", ErrOutOfResources},
	}
}

// String returns the name of the status in metrics and logs.
func (status Status) String() string {
	if status >= statusCount {
		status = StatusFailed
	}
	return describeStatuses()[status].name
}

// GetError returns nil for StatusOK, and otherwise the error that GetStatus maps to the status.
func (status Status) GetError() error {
	if status >= statusCount {
		return fmt.Errorf("unexpected status=%d: %w", uint8(status), ErrFailed)
	}
	return describeStatuses()[status].err
}

// GetStatus returns the status that reports err to a peer.
func GetStatus(err error) Status {
	if err == nil {
		return StatusOK
	}
	// The caller gets ErrCorrupt, so that it does not mistake the peer's bytes for those of its own client.
	if errors.Is(err, videoid.ErrDigestMismatch) {
		return StatusCorrupt
	}
	for status, description := range describeStatuses() {
		if errors.Is(err, description.err) {
			return Status(status)
		}
	}
	return StatusFailed
}

// Result is one element of the response to a batch.
type Result[Self any] interface {
	GetStatus() Status
	// WithStatus returns a result that has only a status. It stands for a call that failed.
	WithStatus(Status) Self
}

// GetStatus implements Result.
func (status Status) GetStatus() Status { return status }

// WithStatus implements Result.
func (Status) WithStatus(status Status) Status { return status }

// AcceptUncommitted returns holding for a caller that only locates records, and justifies no acknowledgement or drop with them.
func (holding Holding) AcceptUncommitted() Holding {
	if holding.Status == StatusUncommitted {
		holding.Status = StatusOK
	}
	return holding
}

// GetStatus implements Result.
func (holding Holding) GetStatus() Status { return holding.Status }

// WithStatus implements Result.
func (Holding) WithStatus(status Status) Holding { return Holding{Status: status} }

// GetStatus implements Result.
func (encoding Encoding) GetStatus() Status { return encoding.Status }

// WithStatus implements Result.
func (Encoding) WithStatus(status Status) Encoding { return Encoding{Status: status} }

// GetStatus implements Result.
func (vote Vote) GetStatus() Status { return vote.Status }

// WithStatus implements Result.
func (Vote) WithStatus(status Status) Vote { return Vote{Status: status} }
