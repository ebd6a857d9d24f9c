package fetch

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (video *testVideo) createRebuildGoal(first, count int) Goal {
	goal := video.createGoal(RoleResolver, first, count)
	goal.Request.IsCommitted = true
	return goal
}

func TestShardRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		chunkCount, movingSlot, expectedShardCount int
		expectedSlots, expectedManifestSlots       []int
	}{
		"a range":               {2, 14, 7, []int{0, 1, 2, 3, 4, 5, 6}, []int{6}},
		"a range during a move": {2, 6, 8, []int{0, 1, 2, 3, 4, 5, 6, 6}, []int{6, 6}},
		"a start":               {1, 14, 9, []int{0, 1, 2, 3, 4}, []int{3, 4}},
		"a start during a move": {1, 0, 11, []int{0, 0, 1, 2, 3, 4}, []int{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
			fake.avoidThirdRegion()
			for _, node := range fake.clusterMap.GetCellNodes(0, testCase.movingSlot/testWidth) {
				if _, isHolder := fake.clusterMap.FindSlot(0, node); !isHolder {
					fake.clusterMap.Groups[0].Slots[testCase.movingSlot].Previous = node
				}
			}
			answer := fake.requireFetch(fake.createRebuildGoal(0, testCase.chunkCount), nil, testCase.expectedSlots...)
			var manifestSlots []int
			shardCount := 0
			for _, sent := range fake.calls {
				shardCount += len(sent.shards)
				if sent.shards[len(sent.shards)-1].Range.Count == 0 {
					manifestSlots = append(manifestSlots, sent.slot)
					shardCount--
				}
			}
			if !slices.Equal(manifestSlots, testCase.expectedManifestSlots) || shardCount != testCase.expectedShardCount || !answer.IsRebuilt {
				t.Errorf("manifestSlots=%v shardCount=%d isRebuilt=%t", manifestSlots, shardCount, answer.IsRebuilt)
			}
		})
	}
}

func TestRebuildAsksNoSlowHolderOfAnotherRegion(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	fake.avoidThirdRegion()
	fake.getHolder(5).isSlow = true
	fake.getHolder(6).isSlow = true
	fake.lacksCores = true
	fake.requireFetch(fake.createRebuildGoal(0, 1), nil, 0, 1, 2, 3, 4, 7, 8)
}

func TestSmallRebuildAsksForSpareShardsWhileAHolderIsSlow(t *testing.T) {
	for name, testCase := range map[string]struct {
		slowSlots, expectedSlots []int
		diskBacklog              time.Duration
	}{
		"one slow holder":             {[]int{1}, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, 0},
		"no slow holder is the spare": {[]int{5, 6}, []int{0, 1, 2, 3, 4, 7, 8, 9}, 0},
		"busy disks":                  {[]int{1}, []int{0, 1, 2, 3, 4, 6, 7, 5}, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
			fake.avoidThirdRegion()
			fake.hasBudget = testCase.diskBacklog > 0
			for slot := range testWidth {
				fake.getHolder(slot).diskBacklog = testCase.diskBacklog
			}
			for _, slot := range testCase.slowSlots {
				fake.getHolder(slot).isSlow = true
			}
			fake.requireFetch(fake.createRebuildGoal(0, 1), nil, testCase.expectedSlots...)
		})
	}
}

func TestSmallRebuildAsksForNoSpareShardOnSlowDisks(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	fake.avoidThirdRegion()
	fake.getHolder(5).isSlow, fake.getHolder(6).isSlow = true, true
	fake.diskLatency = remoteRoundTrip / 2
	fake.requireFetch(fake.createRebuildGoal(0, 1), nil, 0, 1, 2, 3, 4, 7, 8)
}

func TestBatchReadSaysNothingOfItsHolders(t *testing.T) {
	for sizeBytes, expectedSlots := range map[int][]int{smallVideoBytes: {0, 1, 2, 3, 4, 5, 6}, largeVideoBytes: {0, 1, 2, 3, 4}} {
		for _, isBatch := range []bool{false, true} {
			fake := newFakeDriver(t, createVideo(t, testWidth, sizeBytes))
			fake.avoidThirdRegion()
			goal := fake.createRebuildGoal(0, 1)
			goal.Request.IsBatch = isBatch
			fake.requireFetch(goal, nil, expectedSlots...)
			if isRecorded := fake.machine.isTimed() || fake.verdictCount > 0; isRecorded == isBatch {
				t.Errorf("sizeBytes=%d isBatch=%t isTimed=%t verdictCount=%d", sizeBytes, isBatch, fake.machine.isTimed(), fake.verdictCount)
			}
		}
	}
}

func (fake *fakeDriver) avoidThirdRegion() {
	for slot := 2 * testWidth; slot < 3*testWidth; slot++ {
		fake.getHolder(slot).isSlow = true
	}
}

func TestShardResults(t *testing.T) {
	video := createVideo(t, testWidth, largeVideoBytes)
	first := wire.ChunkRange{ID: video.id, Count: 1}
	ranges := []wire.ShardRange{{Range: first, Fragment: 1}, {Range: first, Fragment: 6}, {Range: wire.ChunkRange{ID: video.id}, Fragment: 1}}
	shard, valid := wire.ShardResult{Status: wire.StatusOK, Shards: []byte{1}}, wire.ShardResult{Status: wire.StatusOK, Shards: video.manifest}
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
		"a tombstone":        {ranges, []wire.ShardResult{deleted, deleted, deleted}, 0},
		"the manifest alone": {ranges[2:], []wire.ShardResult{valid}, 1 << 1},
	} {
		var set shardSet
		set.resetShards(testCase.ranges[0].Range, 7, 15, testGeneration)
		actual, isDeleted := checkResults(testCase.ranges, testCase.results)
		if actual != 0 {
			set.addResults(testCase.ranges, testCase.results, actual)
		}
		if actual != testCase.expected || isDeleted != (name == "a tombstone") ||
			bytes.Equal(set.manifest, video.manifest) != (set.fragments != 0) || (set.shards[6] != nil) != set.fragments.Has(6) {
			t.Errorf("%s: actual=%b expected=%b isDeleted=%t set=%+v", name, actual, testCase.expected, isDeleted, set)
		}
	}
}

func TestOneStaleHolderMakesRebuildStale(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	for _, expected := range []cache.Generation{testGeneration, cache.StaleGeneration} {
		if answer := fake.runFetch(fake.createRebuildGoal(0, 1)); answer.Err != nil || answer.Span.Generation != expected {
			t.Errorf("generation=%d expected=%d err=%v", answer.Span.Generation, expected, answer.Err)
		}
		fake.getHolder(1).isStale = true
	}
}

func TestRebuildIsStaleUnlessASourceHasTheVisibilityRecord(t *testing.T) {
	video := createVideoWithHeads(t, head.Layout{})
	for name, chunkRange := range map[string]wire.ChunkRange{"shards": {First: 2, Count: 1}, "manifest": {}, "head": {Count: 1}} {
		fake := newFakeDriver(t, video)
		fake.changeAllNodes(func(changed *fakeNode) { changed.lacksRecord = true })
		for _, expected := range []cache.Generation{cache.StaleGeneration, testGeneration} {
			if answer := fake.runFetch(fake.createRebuildGoal(chunkRange.First, chunkRange.Count)); answer.Err != nil || answer.Span.Generation != expected {
				t.Errorf("%s: generation=%d expected=%d err=%v", name, answer.Span.Generation, expected, answer.Err)
			}
			fake.getHolder(0).lacksRecord = false
			fake.getHolder(1).lacksRecord = false
		}
	}
}

func TestWrongShardIsAvoidedAndReported(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	fake.getHolder(1).isWrong = true
	if err := fake.runFetch(fake.createRebuildGoal(0, 1)).Err; err != nil || !slices.Equal(fake.wrongFragments, []int{1}) {
		t.Errorf("wrongFragments=%v err=%v", fake.wrongFragments, err)
	}
}

func TestOnlyFirstRequestsForSmallVideoAreBatched(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	fake.avoidThirdRegion()
	stallDisk(fake.getHolder(1))
	fake.requireFetch(fake.createRebuildGoal(0, 1), nil, 0, 1, 2, 3, 4, 5, 6, 7)
	for _, sent := range fake.calls {
		if sent.isBatched != (sent.at == 0) {
			t.Errorf("call=%+v", sent)
		}
	}
}

func TestBackgroundSearchAsksHintFirstUnderAdmission(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	goal := fake.createGoal(RoleResolver, 0, 1)
	removeVideo(fake, &goal)
	addReplica(fake.getHolder(14))
	goal.Request.Priority, goal.HasHint, goal.Hint = wire.PriorityBackground, true, fake.getNode(14)
	fake.requireFetch(goal, nil, selfSlot, 0, 1, 2, 14)
	if len(fake.operations) != 1 || fake.calls[4].options.Class != rpc.ClassBulk {
		t.Errorf("operations=%+v call=%+v", fake.operations, fake.calls[4])
	}
}

func TestHotWaiterSurvivesRefusalOfColdRebuild(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
	fake.grantDelay, fake.grantErr = time.Second, wire.ErrOverloaded
	fake.requireFetch(fake.createRebuildGoal(0, 1), wire.ErrOverloaded)
	fake.scheduleEvent(0, func() { fake.machine.addWaiter(fake.now, wire.PriorityStarted, true) })
	fake.requireFetch(fake.createRebuildGoal(0, 1), nil, 0, 1, 2, 3, 4)
}

// silentDriver starts nothing, and so allocates nothing.
type silentDriver struct{ *fakeDriver }

func (silentDriver) AddToBatch(int, clustermap.NodeIndex, *wire.ReadShardsRequest) {}
func (silentDriver) StartVerification()                                            {}

func TestRebuildAllocatesNothingBeforeItsDecode(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, 9, smallVideoBytes))
	machine := &Machine{driver: silentDriver{fake}}
	goal := fake.createRebuildGoal(0, 1)
	owner := new(buffer.Pool).Get(1)
	allocationCount := testing.AllocsPerRun(100, func() {
		fake.operations = fake.operations[:0]
		machine.resetGoal(0, &goal)
		machine.advanceState(0)
		for index := 0; machine.state == stateGather; index++ {
			requested := wire.ShardRange{Range: goal.Request.Range, Fragment: int(machine.plan.sources[index].slot)}
			machine.applyShards(0, index, []wire.ShardRange{requested}, []wire.ShardResult{{Status: wire.StatusOK, Owner: owner}})
		}
		machine.applyVerification(0)
	})
	if allocationCount > 0 || !machine.answer.IsRebuilt {
		t.Errorf("allocationCount=%v answer=%+v", allocationCount, machine.answer)
	}
}
