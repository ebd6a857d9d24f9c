package inventory

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/sketch"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A reconciliation takes two round trips. Each node builds a sketch from the prefixes that its store keeps in memory.
// Two sketches give the prefixes in which their inventories differ, and a node that has such a video returns its ID.
//
// Invariant: a sketch is only a hint. A difference counts only if it turns the digest of each bucket of the reference
// into that of the source. So a collision of prefixes or a fault of the decoder costs a listing, and hides no video.

const (
	// growthFactor enlarges the sketches after an attempt whose difference was larger than expected.
	growthFactor = 8
	// maxPrefixesPerCall bounds the index reads of one call.
	maxPrefixesPerCall = 4096
)

// Query selects what Reconcile compares.
type Query struct {
	Buckets BucketSet
	// Each of Families has inventories that should be equal. The first is the reference of the others. A node reads its
	// inventories in the order in which they appear here.
	Families [][]Source
	// ExpectedCount estimates the videos in which a source differs from its reference. Above about MaxCount of them,
	// its Difference is not exact.
	ExpectedCount, MaxCount int
}

// Difference describes the queried buckets of a source. That of a reference is exact and empty.
type Difference struct {
	Digests [videoid.BucketCount]wire.Digest // Zero for the other buckets.
	// IsExact means that Digests cover the videos of the reference's Digests, without Missing and with Surplus.
	IsExact          bool
	Missing, Surplus []videoid.ID
}

// transport has the calls of a reconciliation.
type transport interface {
	fetchSketches(ctx context.Context, node clustermap.NodeIndex, request wire.SketchRequest) ([]wire.InventorySketch, error)
	findVideos(ctx context.Context, node clustermap.NodeIndex, prefixes []videoid.Prefix) ([]videoid.ID, error)
}

// snapshot is the state of one source during a reconciliation.
type snapshot struct {
	Source
	Difference
	reference                        *snapshot
	cells                            sketch.Sketch
	isDecoded                        bool
	missingPrefixes, surplusPrefixes []videoid.Prefix
}

func reconcile(ctx context.Context, nodes transport, query Query) (map[Source]*Difference, error) {
	var snapshots []*snapshot
	for expectedCount := max(1, min(query.ExpectedCount, query.MaxCount)); expectedCount > 0; {
		snapshots = listSnapshots(query.Families)
		if err := fetchSnapshots(ctx, nodes, snapshots, query.Buckets, sketch.GetCellCount(expectedCount)); err != nil {
			return nil, err
		}
		expectedCount = decodeSnapshots(snapshots, expectedCount, query.MaxCount)
	}
	ids, err := resolvePrefixes(ctx, nodes, snapshots)
	if err != nil {
		return nil, err
	}
	differences := make(map[Source]*Difference, len(snapshots))
	for _, current := range snapshots {
		current.verifyDifference(ids)
		differences[current.Source] = new(current.Difference)
	}
	return differences, nil
}

func listSnapshots(families [][]Source) (snapshots []*snapshot) {
	for _, family := range families {
		referenceIndex := len(snapshots)
		for _, source := range family {
			current := &snapshot{Source: source}
			snapshots = append(snapshots, current)
			current.reference = snapshots[referenceIndex]
		}
	}
	return snapshots
}

// fetchSnapshots sets the cells and the digests of snapshots, with one call per node.
func fetchSnapshots(ctx context.Context, nodes transport, snapshots []*snapshot, buckets BucketSet, cellCount int) error {
	snapshotsByNode := map[clustermap.NodeIndex][]*snapshot{}
	for _, current := range snapshots {
		snapshotsByNode[current.Node] = append(snapshotsByNode[current.Node], current)
	}
	var calls errgroup.Group
	for node, requested := range snapshotsByNode {
		calls.Go(func() error {
			request := wire.SketchRequest{Buckets: uint64(buckets), CellCount: cellCount}
			for _, current := range requested {
				request.Inventories = append(request.Inventories, current.Inventory)
			}
			sketches, err := nodes.fetchSketches(ctx, node, request)
			if err != nil {
				return err
			}
			if len(sketches) != len(requested) {
				return fmt.Errorf("fetch sketches: sketchCount=%d expectedCount=%d", len(sketches), len(requested))
			}
			for index, current := range requested {
				if err := current.parseSketch(sketches[index], buckets); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

func (current *snapshot) parseSketch(encoded wire.InventorySketch, buckets BucketSet) (err error) {
	if len(encoded.Digests) != buckets.Count() {
		return fmt.Errorf("fetch sketches: digestCount=%d bucketCount=%d", len(encoded.Digests), buckets.Count())
	}
	for index, bucket := range slices.Collect(buckets.All()) {
		current.Digests[bucket] = encoded.Digests[index]
	}
	current.cells, err = sketch.Parse(encoded.Cells)
	return err
}

// decodeSnapshots returns the expectedCount of another attempt, or 0 if none up to maxCount can decode more.
func decodeSnapshots(snapshots []*snapshot, expectedCount, maxCount int) (nextCount int) {
	for _, current := range snapshots {
		current.missingPrefixes, current.surplusPrefixes, current.isDecoded = sketch.Decode[videoid.Prefix](
			current.reference.cells, current.cells)
		minCount := BoundDifference(current.reference.Digests[:], current.Digests[:], ^BucketSet(0))
		if !current.isDecoded && expectedCount < maxCount && minCount <= maxCount {
			nextCount = min(max(nextCount, growthFactor*sketch.GetCellCount(expectedCount), 2*minCount), maxCount)
		}
	}
	return nextCount
}

// BoundDifference returns a lower bound of the videos in buckets that only one of two inventories has.
func BoundDifference(left, right []wire.Digest, buckets BucketSet) (videoCount int) {
	for bucket := range buckets.All() {
		videoCount += BoundBucketDifference(left[bucket], right[bucket])
	}
	return videoCount
}

// BoundBucketDifference is BoundDifference for one bucket.
func BoundBucketDifference(left, right wire.Digest) int {
	if left.Count == right.Count && left.Sum != right.Sum {
		return 2
	}
	return int(max(left.Count, right.Count) - min(left.Count, right.Count))
}

// resolvePrefixes returns a video for each decoded prefix, from one node that had it. It omits the prefixes that the
// node no longer has.
func resolvePrefixes(ctx context.Context, nodes transport, snapshots []*snapshot) (map[videoid.Prefix]videoid.ID, error) {
	isAssigned := map[videoid.Prefix]bool{}
	prefixesByNode := map[clustermap.NodeIndex][]videoid.Prefix{}
	assignPrefixes := func(node clustermap.NodeIndex, prefixes []videoid.Prefix) {
		for _, prefix := range prefixes {
			if !isAssigned[prefix] {
				isAssigned[prefix] = true
				prefixesByNode[node] = append(prefixesByNode[node], prefix)
			}
		}
	}
	for _, current := range snapshots {
		assignPrefixes(current.reference.Node, current.missingPrefixes)
		assignPrefixes(current.Node, current.surplusPrefixes)
	}
	var mutex sync.Mutex // Guards ids.
	ids := make(map[videoid.Prefix]videoid.ID, len(isAssigned))
	var calls errgroup.Group
	for node, prefixes := range prefixesByNode {
		calls.Go(func() error {
			for batch := range slices.Chunk(prefixes, maxPrefixesPerCall) {
				found, err := nodes.findVideos(ctx, node, batch)
				if err != nil {
					return err
				}
				mutex.Lock()
				for _, id := range found {
					ids[id.GetPrefix()] = id
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	return ids, calls.Wait()
}

// verifyDifference sets IsExact, Missing and Surplus if the videos of the decoded prefixes explain the digests.
func (current *snapshot) verifyDifference(ids map[videoid.Prefix]videoid.ID) {
	// A bucket of the source plus its missing videos must equal that of the reference plus the surplus.
	addVideos := func(digests *[videoid.BucketCount]wire.Digest, prefixes []videoid.Prefix) (added []videoid.ID) {
		for _, prefix := range prefixes {
			if id, isFound := ids[prefix]; isFound {
				digests[id.GetBucket()].AddVideo(id)
				added = append(added, id)
			}
		}
		return added
	}
	sourceUnion, referenceUnion := current.Digests, current.reference.Digests
	missing := addVideos(&sourceUnion, current.missingPrefixes)
	surplus := addVideos(&referenceUnion, current.surplusPrefixes)
	if sourceUnion == referenceUnion {
		current.Difference = Difference{Digests: current.Digests, IsExact: true, Missing: missing, Surplus: surplus}
	}
}
