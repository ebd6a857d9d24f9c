package wire

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
)

//go:generate go tool msgp -io=false -tests=false -o visibility_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace visibility.Record with:encodedRecord
//msgp:replace Status with:uint8
//msgp:vartuple VisibilityRecords VisibilityVote VisibilityVotes PullVisibilityRequest PulledVisibility

// The methods of the register that blocks a video, or deletes it until a time. They need format version 4.
const (
	// PrepareVisibility asks a candidate to promise the PromisedBallot of each record.
	PrepareVisibility Method[VisibilityRecords, VisibilityVotes] = 65
	// AcceptVisibility asks a candidate to accept each record.
	AcceptVisibility Method[VisibilityRecords, VisibilityVotes] = 66
	// ReadVisibility returns a candidate's records, and is no vote.
	ReadVisibility Method[IDList, VisibilityVotes]                 = 67
	PullVisibility Method[PullVisibilityRequest, PulledVisibility] = 68
	// PurgeVideos is PutTombstones, but a candidate that is not synced answers StatusNotReady after its write.
	PurgeVideos Method[IDList, StatusList] = 69
)

// VisibilityRecords is a batch of records.
type VisibilityRecords struct{ Records []visibility.Record }

// VisibilityVote is a candidate's answer for one video.
type VisibilityVote struct {
	Status Status
	// Record is the candidate's after a prepare, a read or StatusBallotRefused, if it has one.
	Record *visibility.Record
}

// GetStatus implements Result.
func (vote VisibilityVote) GetStatus() Status { return vote.Status }

// WithStatus implements Result.
func (VisibilityVote) WithStatus(status Status) VisibilityVote { return VisibilityVote{Status: status} }

// VisibilityVotes has one vote for each video of a request.
type VisibilityVotes struct {
	Votes           []VisibilityVote
	ClockUnixMillis int64 // The candidate's wall clock.
}

// PullVisibilityRequest asks for the records of those buckets of a group in which the receiver differs from the sender.
type PullVisibilityRequest struct {
	Group      uint32
	BucketSums []uint64   // The sender's Digest.Sum of each bucket.
	After      videoid.ID // The last ID of the previous response, or the zero value.
}

// PulledVisibility answers a PullVisibilityRequest.
type PulledVisibility struct {
	Records  []visibility.Record // Ascending by ID, with their promises.
	HasMore  bool
	IsSynced bool // As in Summary.
}
