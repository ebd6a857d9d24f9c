package pinstore

import (
	"context"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type pullSource struct {
	group uint32
	node  clustermap.NodeIndex
}

// GetDigest returns the digest of a group's records, for wire.Summary.
func (store *Store) GetDigest(group uint32) wire.Digest {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	digests := store.getBucketDigestsLocked(group)
	return wire.SumDigests(digests[:])
}

func (store *Store) getBucketDigestsLocked(group uint32) (digests [videoid.BucketCount]wire.Digest) {
	for bucket, digest := range store.table.GetDigests(group) {
		digests[bucket] = wire.Digest(digest)
	}
	return digests
}

// PullRecords returns nil once this node has merged every record of a group that node had when it reported digest, or
// if either is no candidate. It does not wait for the save: a full disk must not keep a group from being served,
// and the pull is repeated after a restart.
func (store *Store) PullRecords(ctx context.Context, view peer.View, group uint32, node clustermap.NodeIndex, digest wire.Digest) error {
	if digest.Count == 0 || !view.HoldsSlotIn(group, view.GetCandidateSlots(group)) || !view.IsCandidate(group, node) {
		return nil
	}
	source := pullSource{group, node}
	store.mutex.Lock()
	ownDigests := store.getBucketDigestsLocked(group)
	if digest == store.pulledDigests[source] || digest == wire.SumDigests(ownDigests[:]) {
		store.mutex.Unlock()
		return nil
	}
	sums, _ := store.table.SumBuckets(group, store.evictedExpiries[node], time.Now())
	request := &wire.PullPinsRequest{Group: group, BucketSums: sums[:], EvictedExpiry: store.table.GetEvictedExpiry()}
	store.mutex.Unlock()
	response, err := peer.Call(ctx, view, node, wire.PullPins, request, peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout})
	if err == nil {
		err = store.MergeEncodedList(response.List)
	}
	if err != nil {
		return fmt.Errorf("pull pins: group=%d: %w", group, err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.pulledDigests[source], store.evictedExpiries[node] = digest, response.EvictedExpiry
	return nil
}

// MergeEncodedList is MergeList for a list in either format.
func (store *Store) MergeEncodedList(data []byte) error {
	list, err := pin.DecodeList(data, store.region)
	store.MergeList(list)
	return err
}

func (store *Store) handlePull(_ context.Context, _ peer.Origin, request *wire.PullPinsRequest) (*wire.PulledPins, error) {
	if len(request.BucketSums) != videoid.BucketCount {
		return nil, fmt.Errorf("pull pins: bucketCount=%d expectedCount=%d", len(request.BucketSums), videoid.BucketCount)
	}
	store.mutex.Lock()
	list := store.table.ListDifferences(request.Group, pin.BucketSums(request.BucketSums), request.EvictedExpiry, time.Now())
	evictedExpiry := store.table.GetEvictedExpiry()
	store.mutex.Unlock()
	// A former candidate may have removed the records of the digest that the caller has seen.
	if view := store.Network.GetView(); !view.IsCandidate(request.Group, view.Self) {
		return nil, fmt.Errorf("pull pins: group=%d: %w", request.Group, wire.ErrStale)
	}
	return &wire.PulledPins{List: pin.EncodeList(list), EvictedExpiry: evictedExpiry}, nil
}
