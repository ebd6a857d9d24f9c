package wire

import "github.com/coralreel/coralreel/internal/core/videoid"

//go:generate go tool msgp -io=false -tests=false -o pins_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace Status with:uint8
//msgp:vartuple PinState PinStates WritePinsRequest PullPinsRequest PulledPins

// PinState is a replica candidate's answer to ReadPins for one video.
type PinState struct {
	Status Status
	List   []byte // See pin.EncodeList. It has the video's record, or none.
}

// GetStatus implements Result.
func (state PinState) GetStatus() Status { return state.Status }

// WithStatus implements Result.
func (PinState) WithStatus(status Status) PinState { return PinState{Status: status} }

// PinStates answers ReadPins.
type PinStates struct {
	States         []PinState
	ClockUnixNanos int64 // The candidate's wall clock.
}

// WritePinsRequest makes a replica candidate merge and fsync pin records.
type WritePinsRequest struct {
	IDs  []videoid.ID
	List []byte // See pin.EncodeList. It has one record for each of IDs, in the same order.
}

// PullPinsRequest asks for the pin records of those buckets of a group in which the receiver differs from the sender.
type PullPinsRequest struct {
	Group      uint32
	BucketSums []uint64 // The sender's Digest.Sum of each bucket, without the records that the receiver has evicted.
	// EvictedExpiry is the sender's pin.Table.GetEvictedExpiry.
	EvictedExpiry uint32
}

// PulledPins answers a PullPinsRequest.
type PulledPins struct {
	List          []byte `msg:",limit=536870912"` // See pin.EncodeList.
	EvictedExpiry uint32 // As in PullPinsRequest.
}
