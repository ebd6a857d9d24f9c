package repair

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The tests use stripes of width 4, which need 5 of 12 fragments. The first region has slots 0 to 3.
const (
	testWidth                    = 4
	allSlots  clustermap.SlotSet = 1<<12 - 1

	replicaKind, fragmentKind = blobstore.KindReplica, blobstore.KindFragment
)

func createMap(t *testing.T) *clustermap.Map {
	return placementtest.CreateMap(t, testWidth, testWidth+1)
}

func newSlotSet(slots ...int) (set clustermap.SlotSet) {
	for _, slot := range slots {
		set = set.With(slot)
	}
	return set
}

func generateID(seed uint64, sizeBytes int) videoid.ID {
	id, _ := videotest.GenerateVideo(seed, 0, sizeBytes)
	return id
}

func TestAssessTask(t *testing.T) {
	fourFragments := newSlotSet(4, 5, 6, 7)
	testCases := map[string]struct {
		kind           blobstore.Kind
		locations      peer.RecordLocations
		silent, moving clustermap.SlotSet
		expectedState  taskState
		expectedMargin int
		expectedSlots  clustermap.SlotSet
	}{
		"replica":              {kind: replicaKind, locations: peer.RecordLocations{Replicas: newSlotSet(1, 4, 5, 8, 9)}, expectedMargin: 4, expectedSlots: 1},
		"replica, committed":   {kind: replicaKind, locations: peer.RecordLocations{Replicas: newSlotSet(1), CommitMarkers: newSlotSet(4)}, expectedState: taskSuperseded, expectedSlots: 1},
		"deleted":              {kind: fragmentKind, locations: peer.RecordLocations{IsDeleted: true}, expectedState: taskSuperseded, expectedSlots: 1},
		"own fragment":         {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: allSlots &^ 1}, expectedMargin: 6, expectedSlots: 1},
		"region's slots only":  {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: allSlots &^ newSlotSet(0, 2, 5)}, expectedMargin: 4, expectedSlots: newSlotSet(0, 2)},
		"no uninspected slot":  {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots &^ 2, Fragments: allSlots &^ 3}, expectedMargin: 5, expectedSlots: 1},
		"no moving slot":       {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: allSlots &^ 3}, moving: 3, expectedMargin: 5, expectedSlots: 1},
		"too few fragments":    {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: fourFragments}, expectedState: taskFailed, expectedMargin: -1, expectedSlots: 1},
		"too few, one silent":  {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots &^ 2, Fragments: fourFragments}, silent: 2, expectedState: taskFailed, expectedMargin: -1, expectedSlots: 1},
		"too few, uninspected": {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots &^ 2, Fragments: fourFragments}, expectedMargin: -1, expectedSlots: newSlotSet(0, 2, 3)},
		"too few, replica":     {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: fourFragments, Replicas: newSlotSet(4)}, expectedMargin: -1, expectedSlots: 15},
		"too few, moving":      {kind: fragmentKind, locations: peer.RecordLocations{Answered: allSlots, Fragments: fourFragments}, moving: newSlotSet(9), expectedMargin: -1, expectedSlots: 15},
	}
	for name, testCase := range testCases {
		clusterMap := createMap(t)
		for slot := range testCase.moving.All() {
			clusterMap.Groups[0].Slots[slot].Previous = 0
		}
		actual := assessTask(clusterMap, task{id: generateID(1, 1), kind: testCase.kind}, 0, allSlots&^testCase.silent, testCase.locations)
		if actual.state != testCase.expectedState || actual.margin != testCase.expectedMargin || actual.slots != testCase.expectedSlots {
			t.Errorf("%s: state=%d margin=%d slots=%b, expected %+v", name, actual.state, actual.margin, actual.slots, testCase)
		}
	}
}

func TestHoldersOfOneRegionGetDistinctRanks(t *testing.T) {
	clusterMap, lacking, firstCounts := createMap(t), []int{0, 1, 3}, map[int]int{}
	locations := peer.RecordLocations{Answered: allSlots, Fragments: allSlots &^ newSlotSet(lacking...)}
	for seed := range uint64(300) {
		var ranks []int
		for _, slot := range lacking {
			ranks = append(ranks, assessTask(clusterMap, task{id: generateID(seed, 1), kind: fragmentKind}, slot, allSlots, locations).rank)
		}
		if !slices.Equal(slices.Sorted(slices.Values(ranks)), []int{0, 1, 2}) {
			t.Fatalf("seed=%d: ranks=%v", seed, ranks)
		}
		firstCounts[lacking[slices.Index(ranks, 0)]]++
	}
	for _, slot := range lacking {
		if firstCounts[slot] < 70 {
			t.Errorf("slot=%d has rank 0 for count=%d of 300 videos", slot, firstCounts[slot])
		}
	}
}

func TestAssessRedundancy(t *testing.T) {
	const silent = -1
	testCases := map[string]struct {
		kind                            blobstore.Kind
		recordCounts                    map[int]int // Of the slots that do not have all 100 records.
		expectedMargin, expectedMissing int
	}{
		"own slot":           {fragmentKind, map[int]int{0: 0}, 6, 100},
		"own count complete": {fragmentKind, nil, 6, 0},
		"partial and silent": {fragmentKind, map[int]int{0: 40, 5: 99, 9: silent}, 4, 161},
		"extra fragments":    {fragmentKind, map[int]int{0: 0, 5: 120}, 5, 100},
		"primaries only":     {replicaKind, map[int]int{0: 0, 2: 0, 3: 0}, 4, 100},
		"two primaries":      {replicaKind, map[int]int{0: 0, 4: silent}, 3, 200},
	}
	for name, testCase := range testCases {
		summaries := map[int]wire.Summary{}
		for slot := range allSlots.All() {
			recordCount, isListed := testCase.recordCounts[slot]
			if !isListed {
				recordCount = 100
			}
			if records := (wire.Digest{Count: uint32(recordCount)}); recordCount != silent {
				summaries[slot] = wire.Summary{CommitMarkers: wire.Digest{Count: 100}, Fragments: records, Hot: records, FragmentIndexes: newSlotSet(slot)}
			}
		}
		actual := assessRedundancy(createMap(t), 0, testCase.kind, 0, summaries)
		if actual.minMargin != testCase.expectedMargin || actual.missingCount != testCase.expectedMissing {
			t.Errorf("%s: actual=%+v, expected %+v", name, actual, testCase)
		}
	}
}

func TestRedundancySupersedes(t *testing.T) {
	previous := redundancy{videoCount: 6400, missingCount: 1000, answered: 6}
	testCases := map[string]struct {
		missingCount int
		answered     clustermap.SlotSet
		expected     bool
	}{
		"unchanged": {1000, 6, false}, "progress": {10, 6, false}, "writes in flight": {1100, 6, false},
		"loss": {1101, 6, true}, "holder returned": {10, 7, true},
	}
	for name, testCase := range testCases {
		if actual := (redundancy{videoCount: 6400, missingCount: testCase.missingCount, answered: testCase.answered}).supersedes(previous); actual != testCase.expected {
			t.Errorf("%s: supersedes=%t", name, actual)
		}
	}
}

func TestAddOutcomes(t *testing.T) {
	testCases := map[string]struct {
		tasks    []task
		expected []outcome
	}{
		"done":       {[]task{{state: taskDone}}, nil},
		"superseded": {[]task{{state: taskSuperseded}}, []outcome{{hasFailed: true}}},
		"failed and deferred": {
			[]task{{state: taskFailed, margin: -1}, {margin: 6}, {margin: 4}, {margin: 5}, {state: taskDone}},
			[]outcome{{missingCount: 4, hasFailed: true, hasDeferred: true, deferredMargin: 4}},
		},
	}
	for name, testCase := range testCases {
		outcomes := map[bucketKey]outcome{}
		addOutcomes(outcomes, testCase.tasks)
		if actual := slices.Collect(maps.Values(outcomes)); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: outcomes=%+v, expected %+v", name, actual, testCase.expected)
		}
	}
}

func TestCutTaskBatch(t *testing.T) {
	id := generateID(1, 1000) // Its fragments have 200 bytes.
	replica, fragment := &task{id: id, kind: replicaKind, slots: 1}, &task{id: id, kind: fragmentKind, slots: 1}
	shared, laterRank := &task{id: id, kind: fragmentKind, slots: 7}, &task{id: id, kind: fragmentKind, slots: 1, rank: 1}
	testCases := map[string]struct {
		tasks           []*task
		maxWrittenBytes int64
		expectedCount   int
	}{
		"count":             {slices.Repeat([]*task{fragment}, 100), 1 << 20, maxBatchTaskCount},
		"fragment bytes":    {slices.Repeat([]*task{fragment}, 100), 1200, 6},
		"bytes of 3 slots":  {slices.Repeat([]*task{shared}, 100), 1200, 2},
		"oversized replica": {[]*task{replica, replica}, 10, 1},
		"kind":              {[]*task{replica, replica, fragment}, 1 << 20, 2},
		"rank":              {[]*task{fragment, laterRank}, 1 << 20, 1},
	}
	for name, testCase := range testCases {
		batch, rest := cutTaskBatch(testCase.tasks, func(uint32) *erasure.Codec { return erasure.NewCodec(testWidth) }, testCase.maxWrittenBytes)
		if len(batch) != testCase.expectedCount || len(batch)+len(rest) != len(testCase.tasks) {
			t.Errorf("%s: batchCount=%d restCount=%d expectedCount=%d", name, len(batch), len(rest), testCase.expectedCount)
		}
	}
}

func TestGroupByDigest(t *testing.T) {
	var answers []answer
	for node, count := range []uint32{2, 0, 3, 1, 2} {
		answers = append(answers, answer{node: clustermap.NodeIndex(node), summary: wire.Summary{CommitMarkers: wire.Digest{Count: count}}})
	}
	actual, expected := groupByDigest(answers, wire.InventoryCommitMarkers, wire.Digest{Count: 1}), [][]clustermap.NodeIndex{{0, 4}, {2}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("nodeLists=%v, expected %v", actual, expected)
	}
}
