package wire

import "github.com/coralreel/coralreel/internal/core/visibility"

//go:generate go tool msgp -io=false -tests=false -o lookup_gen.go

//msgp:limit arrays:1048576
//msgp:replace Status with:uint8
//msgp:replace visibility.Record with:encodedRecord
//msgp:ignore Freshness
//msgp:vartuple TombstoneAnswer TombstoneAnswers RelayedLookups

// Freshness tells whether the sender of video bytes may have missed the video's deletion, or the record that hides it.
type Freshness uint8

const (
	// FreshnessCurrent means that the data is not stale, and that its sender is not behind.
	FreshnessCurrent Freshness = iota + 1
	// FreshnessStale means that no client may get the data before a lookup.
	FreshnessStale
	// FreshnessVisible is FreshnessCurrent from a candidate whose visibility record does not hide the video. Only a
	// ShardResult has it, and only from format version 4.
	FreshnessVisible
)

// GetFreshness returns FreshnessCurrent or FreshnessStale.
func GetFreshness(isCurrent bool) Freshness {
	if isCurrent {
		return FreshnessCurrent
	}
	return FreshnessStale
}

// TombstoneAnswer is one candidate's part in the lookup of one video.
type TombstoneAnswer struct {
	Status                  Status             // StatusDeleted, StatusOK without a tombstone, or a failure.
	IsSynced, HasAllVolumes bool               // As in Summary, for the video's group.
	Visibility              *visibility.Record // The candidate's accepted record, or nil.
}

// TombstoneAnswers answers ReadTombstones.
type TombstoneAnswers struct {
	Answers        []TombstoneAnswer
	DiskSequence   uint64 // As in Summary.
	CallerSequence uint64 // As in SummarizeResponse.
}

// RelayedLookups answers RelayLookup.
type RelayedLookups struct {
	Statuses []Status
	// Records has the highest accepted record of each video that has one.
	Records []visibility.Record
}
