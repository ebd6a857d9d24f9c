package rebuild

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestShardPlanHedgesOnlyAFewLateReads(t *testing.T) {
	for name, testCase := range map[string]struct {
		requiredCount, onTimeCount, lateCount, lostCount int
		expectsRead                                      bool
	}{
		"enough are on time":            {15, 15, 0, 0, false},
		"too few were asked":            {15, 14, 0, 0, true},
		"one slow disk":                 {15, 14, 1, 0, true},
		"its hedge is on time":          {15, 15, 1, 0, false},
		"three are late":                {15, 12, 3, 0, true},
		"a full link makes six late":    {15, 9, 6, 0, false},
		"a cut link loses six":          {15, 9, 0, 6, true},
		"one is lost on a full link":    {15, 9, 5, 1, true},
		"a narrow stripe hedges once":   {3, 2, 1, 0, true},
		"a manifest is hedged once too": {1, 0, 2, 0, false},
	} {
		plan, slot := shardPlan{requiredCount: testCase.requiredCount}, 0
		for readOutlook, count := range map[outlook]int{outlookOnTime: testCase.onTimeCount, outlookLate: testCase.lateCount, outlookLost: testCase.lostCount} {
			for range count {
				plan.addRead(slot, clustermap.SlotSet(0).With(slot), readOutlook)
				slot++
			}
		}
		if plan.needsRead() != testCase.expectsRead {
			t.Errorf("%s: needsRead=%t", name, plan.needsRead())
		}
	}
}
