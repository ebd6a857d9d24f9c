package rebuild

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type healthyPeers struct{}

func (healthyPeers) GetHealth(clustermap.NodeIndex) health.State { return health.Responsive }

func (healthyPeers) GetSilenceDuration(clustermap.NodeIndex) time.Duration { return 0 }
func (healthyPeers) IsSlow(clustermap.NodeIndex) bool                      { return false }

func TestShardRequests(t *testing.T) {
	type nodes = []clustermap.NodeIndex
	const width, requiredCount, previousNode = 5, 7, 99
	id := videotest.NewSigner().Issue(videoid.Fields{SizeBytes: 8 * videoid.ChunkBytes})
	for name, testCase := range map[string]struct {
		isStart                         bool
		movingSlot, expectedShardCount  int
		expectedNodes, expectedManifest nodes
	}{
		"a range":               {false, 0, 7, nodes{5, 6, 7, 8, 9, 10, 11}, nodes{11}},
		"a range during a move": {false, 11, 8, nodes{5, 6, 7, 8, 9, 10, 11, previousNode}, nodes{11, previousNode}},
		"a start":               {true, 0, 9, nodes{5, 6, 7, 8, 9}, nodes{8, 9}},
		"a start during a move": {true, 5, 11, nodes{5, previousNode, 6, 7, 8, 9}, nodes{7, 8, 9}},
	} {
		var slots []clustermap.Slot
		for node := range clustermap.NodeIndex(3 * width) {
			slots = append(slots, clustermap.Slot{Node: node, Previous: clustermap.NoNode})
		}
		slots[testCase.movingSlot].Previous = previousNode
		plan := chunkfetch.Plan{Sources: listShardSources(slots, [...]int{1, 2, 0}), RequiredCount: requiredCount}
		plan.FailedHealth, plan.Latencies = health.Down, [...]chunkfetch.Latency{{Limit: 1}, {Limit: 1}, {Limit: 1}}
		if testCase.isStart {
			addStartShards(plan.Sources, erasure.NewCodec(width), id)
		}
		set, shardCount := newShardSet(wire.ChunkRange{ID: id, Count: 1}, requiredCount, len(slots)), 0
		var askedNodes, manifestNodes nodes
		asked, _ := plan.Advance(0, healthyPeers{}, nil)
		for _, index := range asked {
			askedNodes = append(askedNodes, plan.Sources[index].Node)
			for _, requested := range set.appendRanges(nil, &plan.Sources[index]) {
				if shardCount += requested.Range.Count; requested.Range.Count == 0 {
					manifestNodes = append(manifestNodes, plan.Sources[index].Node)
				}
			}
		}
		if !slices.Equal(askedNodes, testCase.expectedNodes) || !slices.Equal(manifestNodes, testCase.expectedManifest) ||
			shardCount != testCase.expectedShardCount {
			t.Errorf("%s: askedNodes=%v manifestNodes=%v shardCount=%d", name, askedNodes, manifestNodes, shardCount)
		}
	}
}

func TestShardResults(t *testing.T) {
	id, video := videotest.GenerateVideo(1, 0, videoid.ChunkBytes+1)
	manifest, _ := videoid.ComputeManifest(video)
	first := wire.ChunkRange{ID: id, Count: 1}
	ranges := []wire.ShardRange{{Range: first, Fragment: 1}, {Range: first, Fragment: 6}, {Range: wire.ChunkRange{ID: id}, Fragment: 1}}
	shard, valid := wire.ShardResult{Status: wire.StatusOK, Shards: []byte{1}}, wire.ShardResult{Status: wire.StatusOK, Shards: manifest}
	missing, deleted := wire.ShardResult{Status: wire.StatusMissing}, wire.ShardResult{Status: wire.StatusDeleted}
	for name, testCase := range map[string]struct {
		ranges   []wire.ShardRange
		results  []wire.ShardResult
		expected clustermap.SlotSet
	}{
		"everything":         {ranges, []wire.ShardResult{shard, shard, valid}, 1<<1 | 1<<6},
		"no start shard":     {ranges, []wire.ShardResult{shard, missing, valid}, 1 << 1},
		"a wrong manifest":   {ranges, []wire.ShardResult{shard, shard, shard}, 0},
		"no manifest":        {ranges, []wire.ShardResult{shard, shard, missing}, 0},
		"too few results":    {ranges, []wire.ShardResult{shard, shard}, 0},
		"a failed call":      {ranges, nil, 0},
		"a tombstone":        {ranges, []wire.ShardResult{deleted, deleted, deleted}, chunkfetch.AllParts},
		"the manifest alone": {ranges[2:], []wire.ShardResult{valid}, 1 << 1},
	} {
		set, actual := newShardSet(testCase.ranges[0].Range, 7, 15), checkResults(testCase.ranges, testCase.results)
		set.addResults(testCase.ranges, testCase.results, actual)
		if actual != testCase.expected || set.isDeleted != (actual == chunkfetch.AllParts) ||
			bytes.Equal(set.manifest, manifest) != (set.fragments != 0) || (set.shards[6] != nil) != set.fragments.Has(6) {
			t.Errorf("%s: actual=%b expected=%b set=%+v", name, actual, testCase.expected, set)
		}
	}
}
