package partialsum

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestChoosePlan(t *testing.T) {
	const regionSlots, largeBytes = clustermap.SlotSet(1<<9 - 1), 2 * videoid.ChunkBytes
	clusterMap := &clustermap.Map{UploadWidth: 9}
	for name, testCase := range map[string]struct {
		targets, absent                                  clustermap.SlotSet
		sizeBytes, expectedCrossingCount, expectedRegion int
	}{
		"one machine":                        {1, 0, largeBytes, 1, 1},
		"two machines":                       {0b11, 0, largeBytes, 2, 1},
		"three machines need a third region": {0b111, 0, largeBytes, 4, 1},
		"the preferred region is down":       {1, regionSlots << 9, largeBytes, 1, 2},
		"no spare source":                    {1, regionSlots<<9 | 0b11<<18, largeBytes, 0, 0},
		"a region is decoded":                {regionSlots, 0, largeBytes, 0, 0},
		"a region of small videos":           {regionSlots, 0, 1000, 16, 1},
	} {
		id, _ := videotest.GenerateVideo(1, 5, testCase.sizeBytes)
		task := Task{ID: id, Targets: testCase.targets, Sources: clusterMap.GetAllSlots(0) &^ testCase.absent}
		actual, isUseful := choosePlan(clusterMap, task, 0, 1)
		if !isUseful {
			actual = plan{}
		}
		if actual.crossingCount != testCase.expectedCrossingCount || actual.remoteRegion != testCase.expectedRegion ||
			actual.sources&(testCase.targets|testCase.absent) != 0 {
			t.Errorf("%s: plan=%+v", name, actual)
		}
	}
}

// The first node that starts in a wiped region has no local source, and no neighbor that shares its transfer.
func TestRepairWithoutLocalSourcesCrossesThreeFragments(t *testing.T) {
	clusterMap := &clustermap.Map{UploadWidth: 9}
	id, _ := videotest.GenerateVideo(1, 5, 2*videoid.ChunkBytes)
	actual, isUseful := choosePlan(clusterMap, Task{ID: id, Targets: 1, Sources: clusterMap.GetAllSlots(0) &^ clusterMap.GetRegionSlots(0, 0)}, 0, 1)
	if !isUseful {
		t.Fatal("the task has no plan")
	}
	if actual.crossingCount != 3 || actual.relayRegion != 2 {
		t.Errorf("plan=%+v for one fragment", actual)
	}
}

func TestPlanOmitsSlowSourcesWithinItsCrossingLimit(t *testing.T) {
	clusterMap := &clustermap.Map{UploadWidth: 9}
	id, _ := videotest.GenerateVideo(1, 5, 2*videoid.ChunkBytes)
	for name, testCase := range map[string]struct {
		slow, absent          clustermap.SlotSet
		isOmitted             bool
		expectedCrossingCount int
	}{
		"one in each region":    {0b10 | 1<<9 | 1<<18, 0, true, 2},
		"two in each region":    {0b110 | 0b11<<9 | 0b11<<18, 0, true, 4},
		"the others are needed": {0b10 | 1<<9, (1<<9 - 1) << 18, false, 1},
	} {
		task := Task{ID: id, Targets: 1, Sources: clusterMap.GetAllSlots(0) &^ testCase.absent}
		actual, isUseful := choosePlan(clusterMap, omitSlowSources(clusterMap, task, 0, 1, testCase.slow), 0, 1)
		if !isUseful || (actual.sources&testCase.slow == 0) != testCase.isOmitted || actual.crossingCount != testCase.expectedCrossingCount {
			t.Errorf("%s: plan=%+v isUseful=%t", name, actual, isUseful)
		}
	}
}
