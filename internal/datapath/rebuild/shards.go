package rebuild

import (
	"bytes"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// listShardSources returns the holders of slots, region by region. A plan then takes all of the first
// region's shards, and the rest from the second, in one round trip. During a move it asks both holders of a slot.
func listShardSources(slots []clustermap.Slot, regions [clustermap.RegionCount]int) []chunkfetch.Source {
	sources, width := make([]chunkfetch.Source, 0, len(slots)), len(slots)/clustermap.RegionCount
	for _, region := range regions {
		for slot := region * width; slot < (region+1)*width; slot++ {
			source := chunkfetch.Source{Parts: 1 << slot, Node: slots[slot].Node, Region: uint8(region), Slot: uint8(slot)}
			sources = append(sources, source)
			if source.Node, source.JoinsPrevious = slots[slot].Previous, true; source.Node != clustermap.NoNode {
				sources = append(sources, source)
			}
		}
	}
	return sources
}

// addStartShards makes the first region's sources deliver their start shards too. All of them are asked:
// their spare shards hide any one holder, and the rest of the view needs the same disk reads.
func addStartShards(sources []chunkfetch.Source, codec *erasure.Codec, id videoid.ID) {
	for index := 0; sources[index].Region == sources[0].Region; index++ {
		if fragment, exists := codec.FindStartShard(id, int(sources[index].Slot)); exists {
			sources[index].Parts = sources[index].Parts.With(fragment)
		}
		sources[index].JoinsPrevious = index > 0
	}
}

// shardSet builds the requests for the shards of one range, and collects their results. It does no I/O.
type shardSet struct {
	chunkRange    wire.ChunkRange
	requiredCount int
	// bareCount counts the shards that were requested without the manifest. It stays below requiredCount, so
	// every sufficient set of replies has a manifest.
	bareCount int

	fragments clustermap.SlotSet
	shards    [][]byte // By fragment; nil outside fragments.
	owners    []*buffer.Buffer
	manifest  videoid.Manifest
	isDeleted bool
	// generation starts as that of the search. One stale holder makes the whole range stale.
	generation cache.Generation
}

func newShardSet(chunkRange wire.ChunkRange, requiredCount, fragmentCount int) shardSet {
	return shardSet{
		chunkRange: chunkRange, requiredCount: requiredCount,
		shards: make([][]byte, fragmentCount), owners: make([]*buffer.Buffer, fragmentCount),
	}
}

// appendRanges appends what to request from source.
func (set *shardSet) appendRanges(ranges []wire.ShardRange, source *chunkfetch.Source) []wire.ShardRange {
	for fragment := range source.Parts.All() {
		ranges = append(ranges, wire.ShardRange{Range: set.chunkRange, Fragment: fragment})
	}
	if set.bareCount+source.Parts.Count() < set.requiredCount {
		set.bareCount += source.Parts.Count()
	} else if set.chunkRange.Count > 0 && set.chunkRange.ID.GetManifestBytes() > 0 {
		ranges = append(ranges, wire.ShardRange{Range: wire.ChunkRange{ID: set.chunkRange.ID}, Fragment: int(source.Slot)})
	}
	return ranges
}

// checkResults returns the fragments that one holder's results for ranges deliver. A holder that fails to
// deliver the manifest delivers none, and one that has a tombstone ends the fetch with chunkfetch.AllParts.
func checkResults(ranges []wire.ShardRange, results []wire.ShardResult) (fragments clustermap.SlotSet) {
	if len(results) != len(ranges) {
		return 0
	}
	for index := range ranges {
		requested, result := &ranges[index], &results[index]
		switch isManifest := requested.Range.Count == 0; {
		case result.Status == wire.StatusDeleted:
			return chunkfetch.AllParts
		case isManifest && (result.Status != wire.StatusOK || requested.Range.ID.VerifyManifest(result.Shards) != nil):
			return 0
		case result.Status == wire.StatusOK && (!isManifest || len(ranges) == 1):
			fragments = fragments.With(requested.Fragment)
		}
	}
	return fragments
}

// addResults keeps the results for which checkResults returned fragments, with references of its own.
func (set *shardSet) addResults(ranges []wire.ShardRange, results []wire.ShardResult, fragments clustermap.SlotSet) {
	if set.isDeleted = set.isDeleted || fragments == chunkfetch.AllParts; set.isDeleted || fragments == 0 {
		return
	}
	for index := range ranges {
		set.generation = freshness.GetReceivedGeneration(results[index].Freshness, set.generation)
		if fragment := ranges[index].Fragment; ranges[index].Range.Count == 0 {
			set.manifest = bytes.Clone(results[index].Shards)
		} else if fragments.Has(fragment) && !set.fragments.Has(fragment) {
			set.shards[fragment], set.owners[fragment] = results[index].Shards, results[index].Owner.Retain()
		}
	}
	set.fragments |= fragments
}

func (set *shardSet) release() {
	for fragment := range set.fragments.All() {
		set.owners[fragment].Release()
	}
}
