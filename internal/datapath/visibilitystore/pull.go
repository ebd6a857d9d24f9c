package visibilitystore

import (
	"context"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	pullTimeout = 20 * time.Second
	// maxPulledCount is the most records of one response.
	maxPulledCount = 8192
)

type pullSource struct {
	group uint32
	node  clustermap.NodeIndex
}

// GetDigest returns the digest of a group's records, for wire.Summary.
func (store *Store) GetDigest(group uint32) wire.Digest {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if stored := store.table.groups[group]; stored != nil {
		return wire.SumDigests(stored.digests[:])
	}
	return wire.Digest{}
}

// PullRecords returns nil once this node has merged every record of a group that node had when it reported summary, or
// if either is no candidate. The records are saved in the background.
func (store *Store) PullRecords(ctx context.Context, view peer.View, group uint32, node clustermap.NodeIndex, summary wire.Summary) error {
	digest, source := summary.Visibility, pullSource{group, node}
	if digest.Count == 0 || !view.IsCandidate(group, view.Self) || !view.IsCandidate(group, node) {
		return nil
	}
	store.mutex.RLock()
	ownDigests, pulledDigests := store.table.getDigests(group), store.pulledDigests
	pulledDigest := pulledDigests[source]
	store.mutex.RUnlock()
	if digest == pulledDigest || digest == wire.SumDigests(ownDigests[:]) {
		return nil
	}
	request := wire.PullVisibilityRequest{Group: group}
	for _, bucketDigest := range ownDigests {
		request.BucketSums = append(request.BucketSums, bucketDigest.Sum)
	}
	for hasMore := true; hasMore; {
		response, err := peer.Call(ctx, view, node, wire.PullVisibility, new(request), peer.Options{Class: rpc.ClassBulk, Timeout: pullTimeout})
		if err == nil && summary.IsSynced && !response.IsSynced {
			err = wire.ErrNotReady // It may have lost the records of digest.
		}
		if err != nil {
			return fmt.Errorf("pull visibility records: group=%d: %w", group, err)
		}
		// A new candidate's records are old, and would overflow the logs. A synced one's may be those of a failed request.
		if hidden := store.mergeRecords(response.Records); store.Local.Groups.IsSynced(group) { // Guard: PullCopiesPromise.
			store.PublishRecords(hidden)
		}
		if hasMore = response.HasMore && len(response.Records) > 0; hasMore {
			request.After = response.Records[len(response.Records)-1].ID
		}
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	pulledDigests[source] = digest // It has no effect if records were removed during the pull.
	return nil
}

func (store *Store) handlePull(_ context.Context, _ peer.Origin, request *wire.PullVisibilityRequest) (*wire.PulledVisibility, error) {
	if len(request.BucketSums) != videoid.BucketCount {
		return nil, fmt.Errorf("pull visibility records: bucketCount=%d expectedCount=%d", len(request.BucketSums), videoid.BucketCount)
	}
	wasSynced := store.Local.Groups.IsSynced(request.Group)
	store.mutex.RLock()
	digests := store.table.getDigests(request.Group)
	store.mutex.RUnlock()
	records := store.selectRecords(request.Group, func(record visibility.Record) bool {
		bucket := record.ID.GetBucket()
		return digests[bucket].Sum != request.BucketSums[bucket] && videoid.Compare(record.ID, request.After) > 0
	})
	// A former candidate may have removed the records of the digest that the caller has seen.
	if view := store.Network.GetView(); !view.IsCandidate(request.Group, view.Self) {
		return nil, fmt.Errorf("pull visibility records: group=%d: %w", request.Group, wire.ErrStale)
	}
	return &wire.PulledVisibility{Records: records[:min(len(records), maxPulledCount)], HasMore: len(records) > maxPulledCount, IsSynced: wasSynced}, nil
}

// SuspendExpiries gives each deleted video of a group another retention. It follows a round that has found no read quorum,
// so a restore of any of them may be lost. The suspension spreads with the records.
func (store *Store) SuspendExpiries(group uint32) {
	now := store.getUnixMillis()
	records := store.selectRecords(group, visibility.Record.IsDeleted)
	for index, record := range records {
		records[index].SuspendedUntilUnixMillis = now + record.RetainedUntilUnixMillis - record.DeletedAtUnixMillis
	}
	if len(records) > 0 {
		store.Logger.Warn("restores may be lost, so the retention of deleted videos starts again", "group", group, "videoCount", len(records))
		store.mergeRecords(records)
	}
}
