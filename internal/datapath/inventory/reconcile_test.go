package inventory

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/sketch"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// memoryNodes has one inventory per node.
type memoryNodes struct {
	videos        [][]videoid.ID
	isForgotten   map[videoid.ID]bool // Dropped between the two calls.
	responseBytes atomic.Int64
}

func (nodes *memoryNodes) fetchSketches(_ context.Context, node clustermap.NodeIndex, request wire.SketchRequest,
) ([]wire.InventorySketch, error) {
	cells, digests := sketch.New(request.CellCount), make([]wire.Digest, videoid.BucketCount)
	for _, id := range nodes.videos[node] {
		sketch.Add(cells, []videoid.Prefix{id.GetPrefix()})
		digests[id.GetBucket()].AddVideo(id)
	}
	nodes.responseBytes.Add(int64(len(cells) * sketch.CellBytes))
	return []wire.InventorySketch{{Digests: digests, Cells: cells.Encode()}}, nil
}

func (nodes *memoryNodes) findVideos(_ context.Context, node clustermap.NodeIndex, prefixes []videoid.Prefix) ([]videoid.ID, error) {
	ids := slices.DeleteFunc(slices.Clone(nodes.videos[node]), func(id videoid.ID) bool {
		return nodes.isForgotten[id] || !slices.Contains(prefixes, id.GetPrefix())
	})
	nodes.responseBytes.Add(int64(len(ids) * videoid.EncodedBytes))
	return ids, nil
}

func (nodes *memoryNodes) buildQuery(maxCount int) Query {
	family := make([]Source, len(nodes.videos))
	for node := range family {
		family[node].Node = clustermap.NodeIndex(node)
	}
	return Query{Buckets: ^BucketSet(0), Families: [][]Source{family}, MaxCount: maxCount}
}

func generateIDs(seed uint64, count int) []videoid.ID {
	random, ids := rand.New(rand.NewPCG(seed, 0)), make([]videoid.ID, count)
	for index := range ids {
		binary.BigEndian.PutUint64(ids[index][5:], random.Uint64())
		binary.BigEndian.PutUint64(ids[index][13:], random.Uint64())
	}
	return ids
}

func subtractIDs(ids, excluded []videoid.ID) []videoid.ID {
	remainder := slices.DeleteFunc(slices.Clone(ids), func(id videoid.ID) bool { return slices.Contains(excluded, id) })
	return slices.SortedFunc(slices.Values(remainder), videoid.Compare)
}

func TestExactDifferenceEqualsThatOfTheSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := generateIDs(rapid.Uint64().Draw(t, "seed"), 200)
		drawIndexes := func(label string, maxCount int) []int {
			return rapid.SliceOfN(rapid.IntRange(0, len(ids)-2), 0, maxCount).Draw(t, label)
		}
		nodes := &memoryNodes{isForgotten: map[videoid.ID]bool{}}
		maxFaultCount := rapid.SampledFrom([]int{0, 20}).Draw(t, "maxFaultCount")
		for _, index := range drawIndexes("collisions", maxFaultCount) {
			copy(ids[index][:13], ids[index+1][:])
		}
		for _, index := range drawIndexes("forgotten", maxFaultCount/10) {
			nodes.isForgotten[ids[index]] = true
		}
		for range 3 {
			held := ids[:len(ids)-rapid.SampledFrom([]int{0, 100}).Draw(t, "truncatedCount")]
			for _, index := range drawIndexes("absent", 10) {
				held = subtractIDs(held, ids[index:index+1])
			}
			nodes.videos = append(nodes.videos, held)
		}
		differences, err := reconcile(t.Context(), nodes, nodes.buildQuery(10_000))
		if err != nil || len(differences) != len(nodes.videos) {
			t.Fatalf("differenceCount=%d err=%v", len(differences), err)
		}
		for source, actual := range differences {
			reference, held := nodes.videos[0], nodes.videos[source.Node]
			isRight := slices.Equal(subtractIDs(actual.Missing, nil), subtractIDs(reference, held)) &&
				slices.Equal(subtractIDs(actual.Surplus, nil), subtractIDs(held, reference))
			if actual.IsExact && !isRight || !actual.IsExact && maxFaultCount == 0 {
				t.Fatalf("node=%d isExact=%t isRight=%t", source.Node, actual.IsExact, isRight)
			}
		}
	})
}

// The sketches of the two nodes are equal.
func TestSurplusWithEqualPrefixHidesNoMissingVideo(t *testing.T) {
	ids := generateIDs(1, 100)
	copy(ids[0][:13], ids[99][:])
	nodes := &memoryNodes{videos: [][]videoid.ID{ids[:99], ids[1:]}}
	differences, err := reconcile(t.Context(), nodes, nodes.buildQuery(100))
	if err != nil || differences[Source{Node: 1}].IsExact {
		t.Errorf("difference=%+v err=%v, expected one that is not exact", differences[Source{Node: 1}], err)
	}
}

func TestResponseBytesAreIndependentOfLibrarySize(t *testing.T) {
	const missingCount = 20
	measureBytes := func(videoCount int) int64 {
		ids := generateIDs(1, videoCount)
		nodes := &memoryNodes{videos: [][]videoid.ID{ids, ids[missingCount:]}}
		differences, err := reconcile(t.Context(), nodes, nodes.buildQuery(videoCount))
		if err != nil || len(differences[Source{Node: 1}].Missing) != missingCount {
			t.Fatalf("videoCount=%d difference=%+v err=%v", videoCount, differences[Source{Node: 1}], err)
		}
		return nodes.responseBytes.Load()
	}
	if smallBytes, largeBytes := measureBytes(200), measureBytes(100_000); smallBytes != largeBytes {
		t.Errorf("smallBytes=%d largeBytes=%d", smallBytes, largeBytes)
	}
}
