package status

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// compareSurplusVideos inspects only the videos with a record that a hot video's target layout lacks: a replica outside
// the primaries, or a fragment. It returns the buckets of pending that still need their records compared.
// Each further round takes the buckets that a write in progress may have left unproved.
func (comparison *comparison) compareSurplusVideos(ctx context.Context, pending bucketSet, digests *bucketDigests) (bucketSet, error) {
	replicaBuckets, fragmentBuckets := comparison.reserveSurplusBudget(pending, digests)
	for roundCount := 0; roundCount < maxDigestRoundCount && replicaBuckets|fragmentBuckets != 0 && comparison.hasSpareRound(ctx); roundCount++ {
		ids, err := comparison.listVideos(ctx, nil,
			listing{request: wire.ListRecordsRequest{Inventory: wire.InventoryHot, Buckets: uint64(replicaBuckets)}, skipsPrimaries: true},
			listing{request: wire.ListRecordsRequest{Inventory: wire.InventoryFragments, Buckets: uint64(fragmentBuckets)}})
		if err != nil {
			return 0, err
		}
		videos, remainders, err := comparison.subtractVideos(ctx, ids, replicaRecord|markerRecord|fragmentRecord)
		if err != nil {
			return 0, err
		}
		var proved bucketSet
		for bucket := range (replicaBuckets | fragmentBuckets).All() {
			if remainder := comparison.assessDigests(remainders[bucket]); remainder.precision != precisionNone {
				comparison.estimates[bucket], proved = remainder, proved.With(bucket)
				if !remainder.needsRecords(comparison.promotedCount) {
					pending = pending.Without(bucket)
				}
			}
		}
		if proved == 0 {
			break
		}
		comparison.inspected = append(comparison.inspected, deleteBuckets(videos, ^proved)...)
		replicaBuckets, fragmentBuckets = replicaBuckets&^proved, fragmentBuckets&^proved
	}
	return pending, nil
}

// reserveSurplusBudget returns the buckets of pending whose replicas outside the primaries, and whose fragments, are to
// be listed. It selects a bucket only if those are fewer than its hot videos.
func (comparison *comparison) reserveSurplusBudget(pending bucketSet, digests *bucketDigests) (replicaBuckets, fragmentBuckets bucketSet) {
	for bucket := range pending.All() {
		replicaCount, fragmentCount := 0, 0
		for index, member := range comparison.holders {
			if member.hotTarget == 0 {
				replicaCount = max(replicaCount, int(digests[bucket][index].hot.Count))
			}
		}
		if comparison.assessTier(digests[bucket], markerRecord, fragmentRecord).precision == precisionNone {
			fragmentCount = countVideos(digests[bucket], fragmentRecord)
		}
		videoCount := replicaCount + fragmentCount
		if videoCount >= countVideos(digests[bucket], replicaRecord) || !reserveVideos(&comparison.replicatedBudget, videoCount) {
			continue
		}
		if replicaCount > 0 {
			replicaBuckets = replicaBuckets.With(bucket)
		}
		if fragmentCount > 0 {
			fragmentBuckets = fragmentBuckets.With(bucket)
		}
	}
	return replicaBuckets, fragmentBuckets
}

// deleteBuckets removes the videos of buckets from videos, in place.
func deleteBuckets(videos []inspectedVideo, buckets bucketSet) []inspectedVideo {
	return slices.DeleteFunc(videos, func(video inspectedVideo) bool { return buckets.Has(video.id.GetBucket()) })
}
