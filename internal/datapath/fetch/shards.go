package fetch

import (
	"bytes"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// shardSet builds the requests for the shards of one range, and collects their results.
type shardSet struct {
	chunkRange    wire.ChunkRange
	requiredCount int
	// bareCount counts the shards that were requested without the manifest. It stays below requiredCount, so every
	// sufficient set of replies has a manifest.
	bareCount   int
	remoteCount int  // The requests to other regions.
	isBatched   bool // The next requests wait for a batch.

	fragments clustermap.SlotSet
	shards    [][]byte         // By fragment; nil outside fragments.
	owners    []*buffer.Buffer // The same.
	manifest  videoid.Manifest
	// generation starts as that of the round. One stale holder makes the whole range stale.
	generation cache.Generation
	// isVisible says that a result had wire.FreshnessVisible.
	isVisible bool
}

// resetShards prepares a set that has no shards.
func (set *shardSet) resetShards(chunkRange wire.ChunkRange, requiredCount, fragmentCount int, generation cache.Generation) {
	*set = shardSet{
		chunkRange: chunkRange, requiredCount: requiredCount, generation: generation,
		shards: slices.Grow(set.shards[:0], fragmentCount)[:fragmentCount],
		owners: slices.Grow(set.owners[:0], fragmentCount)[:fragmentCount],
	}
}

// appendRanges appends what to request from holder.
func (set *shardSet) appendRanges(ranges []wire.ShardRange, holder *source) []wire.ShardRange {
	for fragment := range holder.parts.All() {
		ranges = append(ranges, wire.ShardRange{Range: set.chunkRange, Fragment: fragment})
	}
	if set.bareCount+holder.parts.Count() < set.requiredCount {
		set.bareCount += holder.parts.Count()
	} else if set.chunkRange.Count > 0 && set.chunkRange.ID.GetManifestBytes() > 0 {
		ranges = append(ranges, wire.ShardRange{Range: wire.ChunkRange{ID: set.chunkRange.ID}, Fragment: int(holder.slot)})
	}
	return ranges
}

// checkResults returns the fragments that one holder's results for ranges deliver. A holder that fails to deliver the
// manifest delivers none. isDeleted says that it has a tombstone.
func checkResults(ranges []wire.ShardRange, results []wire.ShardResult) (fragments clustermap.SlotSet, isDeleted bool) {
	if len(results) != len(ranges) {
		return 0, false
	}
	for index := range ranges {
		requested := &ranges[index]
		result := &results[index]
		switch isManifest := requested.Range.Count == 0; {
		case result.Status == wire.StatusDeleted:
			return 0, true
		case isManifest && (result.Status != wire.StatusOK || requested.Range.ID.VerifyManifest(result.Shards) != nil):
			return 0, false
		case result.Status == wire.StatusOK && (!isManifest || len(ranges) == 1):
			fragments = fragments.With(requested.Fragment)
		}
	}
	return fragments, false
}

// addResults keeps the results for which checkResults returned fragments, with references of its own.
func (set *shardSet) addResults(ranges []wire.ShardRange, results []wire.ShardResult, fragments clustermap.SlotSet) {
	for index := range ranges {
		received := results[index].Freshness
		set.generation = freshness.GetReceivedGeneration(received, set.generation)
		set.isVisible = set.isVisible || received == wire.FreshnessVisible
		if fragment := ranges[index].Fragment; ranges[index].Range.Count == 0 {
			set.manifest = bytes.Clone(results[index].Shards)
		} else if fragments.Has(fragment) && !set.fragments.Has(fragment) {
			set.shards[fragment] = results[index].Shards
			set.owners[fragment] = results[index].Owner.Retain()
		}
	}
	set.fragments |= fragments
}

// getShardGeneration returns the generation of a range from machine.shards. Only candidates have visibility records, so
// the range is stale unless one of them has reported that the video is visible.
func (machine *Machine) getShardGeneration() cache.Generation {
	if !machine.shards.isVisible && machine.clusterMap.AllowsFormat(clustermap.FormatVersion4) { // Guard: FragmentsAloneAreStale.
		return cache.StaleGeneration
	}
	return machine.shards.generation
}

func (set *shardSet) releaseShards() {
	for fragment := range set.fragments.All() {
		set.owners[fragment].Release()
		set.owners[fragment] = nil
		set.shards[fragment] = nil
	}
	set.fragments = 0
	set.manifest = nil
}
