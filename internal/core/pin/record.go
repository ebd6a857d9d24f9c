// Package pin defines the replicated state of an operator's promotions and demotions.
//
// A video has one Record, which all nine of its replica candidates store. MergeRecords is commutative, associative
// and idempotent, so candidates that have received the same records agree, whatever their order.
//
// The package is pure: time is an input, and the caller serializes access.
package pin

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// LowestVersion is the version of a pin that release 0.3.0 or older has stored.
const LowestVersion = 1

// Entry is the latest request for one video in one region. The zero value means that there was none.
type Entry struct {
	Version         int64 // Positive. See ComputeNextVersion.
	UntilUnixMillis int64 // The end of the pin, or 0 for a demotion.
}

// IsDemotion reports whether the request ends the pin and resets the heat.
func (entry Entry) IsDemotion() bool { return entry.Version != 0 && entry.UntilUnixMillis == 0 }

// GetDemotionVersion returns the highest version of a demotion that is no later than the entry. A demotion wins a tie.
func (entry Entry) GetDemotionVersion() int64 {
	if entry.IsDemotion() {
		return entry.Version
	}
	return entry.Version - 1
}

// IsActive reports whether the entry pins its video at now.
func (entry Entry) IsActive(now time.Time) bool { return now.UnixMilli() < entry.UntilUnixMillis }

// mergeEntries returns the entry with the higher version. In a tie the earlier end wins, and so a demotion does.
func mergeEntries(left, right Entry) Entry {
	if cmp.Or(cmp.Compare(left.Version, right.Version), cmp.Compare(right.UntilUnixMillis, left.UntilUnixMillis)) > 0 {
		return left
	}
	return right
}

// Key identifies a video, and suffices to find its ID in a store.
type Key struct {
	Hash   uint64
	Group  uint32
	Bucket uint8 // Below videoid.BucketCount.
}

// GetKey returns the key of a video.
func GetKey(id videoid.ID) Key {
	return Key{Hash: id.GetHash(), Group: id.GetGroup(), Bucket: uint8(id.GetBucket())}
}

// Record holds the latest requests for one video.
type Record struct {
	Key     Key
	Regions [clustermap.RegionCount]Entry
	// PinEndUnixSeconds is the latest end of any pin that the record has or has superseded. Until then, a candidate
	// that missed the later request can return with that pin, so the record must not be evicted.
	PinEndUnixSeconds uint32
	// ExpiryUnixSeconds is when the record is removed. It is at least PinEndUnixSeconds.
	ExpiryUnixSeconds uint32
}

// NewRecord returns the record of one request in regions, which is kept at least until retainedUntil.
func NewRecord(key Key, regions []int, entry Entry, retainedUntil time.Time) Record {
	record := Record{Key: key, PinEndUnixSeconds: uint32(time.UnixMilli(entry.UntilUnixMillis).Unix())}
	record.ExpiryUnixSeconds = max(record.PinEndUnixSeconds, uint32(retainedUntil.Unix()))
	for _, region := range regions {
		record.Regions[region] = entry
	}
	return record
}

// MergeRecords combines two records of one video. Either may be the zero value.
func MergeRecords(left, right Record) Record {
	merged := Record{
		Key:               cmp.Or(left.Key, right.Key),
		PinEndUnixSeconds: max(left.PinEndUnixSeconds, right.PinEndUnixSeconds),
		ExpiryUnixSeconds: max(left.ExpiryUnixSeconds, right.ExpiryUnixSeconds),
	}
	for region := range merged.Regions {
		merged.Regions[region] = mergeEntries(left.Regions[region], right.Regions[region])
	}
	return merged
}

// GetHighestVersion returns the version of the latest request in any region, or 0.
func (record Record) GetHighestVersion() (version int64) {
	for _, entry := range record.Regions {
		version = max(version, entry.Version)
	}
	return version
}

// HasActivePin reports whether the record pins its video in any region at now.
func (record Record) HasActivePin(now time.Time) bool {
	return slices.ContainsFunc(record.Regions[:], func(entry Entry) bool { return entry.IsActive(now) })
}

// IsEvictable reports whether the record neither pins its video nor supersedes a pin that has yet to end.
func (record Record) IsEvictable(now time.Time) bool {
	return now.Unix() > int64(record.PinEndUnixSeconds)
}

func (record Record) isExpired(now time.Time) bool {
	return now.Unix() > int64(record.ExpiryUnixSeconds)
}

// ComputeNextVersion returns the version of a request that began at startedAt, and then read highestVersion from a read
// quorum. That quorum includes a holder of every acknowledged request, so the result exceeds their versions at any
// clock offset. The clock only orders the request after failed ones that the quorum has missed.
func ComputeNextVersion(startedAt time.Time, highestVersion int64) int64 {
	return max(startedAt.UnixNano(), highestVersion+1)
}
