package pin

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A table never takes back the records that it has evicted, so its digests differ from a peer's until those expire. Each side of
// a pull therefore leaves out of its sums the records that the other has evicted.

// BucketSums holds the Digest.Sum of each bucket of a group.
type BucketSums [videoid.BucketCount]uint64

// GetEvictedExpiry returns the ExpiryUnixSeconds up to which the table declines evictable records, or 0.
func (table *Table) GetEvictedExpiry() uint32 { return table.evictedExpiry }

// SumBuckets returns the sums of a group without the records that a peer with peerEvictedExpiry declines, and their highest version.
func (table *Table) SumBuckets(group uint32, peerEvictedExpiry uint32, now time.Time) (sums BucketSums, omittedVersion int64) {
	for bucket, digest := range table.GetDigests(group) {
		sums[bucket] = digest.Sum
	}
	if peerEvictedExpiry == 0 {
		return sums, 0
	}
	for record := range table.IterateRecords(group) {
		if record.ExpiryUnixSeconds <= peerEvictedExpiry && record.IsEvictable(now) {
			sums[record.Key.Bucket] -= record.computeHash()
			omittedVersion = max(omittedVersion, record.GetHighestVersion())
		}
	}
	return sums, omittedVersion
}

// ListDifferences returns the records of each bucket of a group in which the peer may lack one that it would take.
// The VersionFloor covers those that it would decline.
func (table *Table) ListDifferences(group uint32, peerSums BucketSums, peerEvictedExpiry uint32, now time.Time) List {
	digests := table.GetDigests(group)
	sums, omittedVersion := table.SumBuckets(group, peerEvictedExpiry, now)
	list := List{VersionFloor: max(table.versionFloor, omittedVersion)}
	for record := range table.IterateRecords(group) {
		if bucket := record.Key.Bucket; peerSums[bucket] != sums[bucket] && peerSums[bucket] != digests[bucket].Sum {
			list.Records = append(list.Records, record)
		}
	}
	return list
}
