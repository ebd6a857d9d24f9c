package placement

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestRaisedWidthTakesAllUploadsAndMovesNothing(t *testing.T) {
	for _, f := range []fleet{{3, 12, 1, false}, {9, 14, 1, true}, {9, 800, 1, false}} {
		current := f.createMap(t)
		plan := applyChange(t, current, Change{UploadWidth: new(12)})
		if len(plan.Moves)+plan.DeferredMoveCount > 0 || plan.AddedGroupCount != len(current.Groups) {
			t.Errorf("%v: moveCount=%d addedGroupCount=%d", f, len(plan.Moves), plan.AddedGroupCount)
		}
		grown, _ := completeChange(t, plan.Map, Change{Add: f.buildAllRegions(f.nodeCount, 20), Grow: true})
		reweighted, _ := FollowFreeSpace(grown.Map, map[clustermap.NodeIndex]int64{0: 1, 1: 1 << 40})
		for index, group := range reweighted.Groups {
			isNew := index >= len(current.Groups)
			if takesUploads(group) != isNew || (group.GetWidth() == 12) != isNew {
				t.Fatalf("%v: group=%d width=%d uploadWeight=%d", f, index, group.GetWidth(), group.UploadWeight)
			}
		}
		if repeated := applyChange(t, plan.Map, Change{UploadWidth: new(12)}); !repeated.IsEmpty() {
			t.Errorf("%v: the repeated change has addedGroupCount=%d", f, repeated.AddedGroupCount)
		}
	}
}

func TestMixedWidthsStayBalancedAndEncodable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := fleet{3, rapid.IntRange(3, 6).Draw(t, "nodeCount"), 1, false}
		current := f.createMap(t)
		for step := range 2 {
			addedCount := rapid.IntRange(2, 5).Draw(t, "addedCount")
			width := rapid.IntRange(current.UploadWidth, f.nodeCount+addedCount-step-1).Draw(t, "width")
			for _, change := range []Change{
				{Add: f.buildAllRegions(f.nodeCount, addedCount), Grow: rapid.Bool().Draw(t, "grow")},
				{UploadWidth: &width},
				{Drain: []string{fmt.Sprintf("east-%d", step)}},
			} {
				final, _ := completeChange(t, current, change)
				checkEncoding(t, current, final.Map)
				current = final.Map
			}
			f.nodeCount += addedCount
		}
		for _, pool := range buildPools(current) {
			for _, member := range pool.members {
				share := float64(len(pool.groups)*pool.width) / float64(len(pool.members))
				if math.Abs(float64(member.slotCount)-share) > minDeficitGap {
					t.Fatalf("node=%d width=%d slotCount=%d share=%.1f", member.node, pool.width, member.slotCount, share)
				}
			}
		}
	})
}

func checkEncoding(t testingT, current, next *clustermap.Map) {
	t.Helper()
	decoded, err := clustermap.Decode(next.Encode())
	if err != nil || !slices.Equal(decoded.ListWidths(), next.ListWidths()) {
		t.Fatalf("decode a map of widths=%v: err=%v", next.ListWidths(), err)
	}
	applied, err := current.ApplyDelta(clustermap.EncodeDelta(current, next))
	if err != nil || !bytes.Equal(applied.Encode(), next.Encode()) {
		t.Fatalf("apply a delta to widths=%v: err=%v", next.ListWidths(), err)
	}
}

func TestWidthRefusals(t *testing.T) {
	current := fleet{3, 6, 1, false}.createMap(t)
	draining := applyChange(t, current, Change{Drain: []string{"west-0"}}).Map
	widened := applyChange(t, current, Change{UploadWidth: new(6)}).Map
	isSilent := map[clustermap.NodeIndex]bool{3: true, 4: true, 5: true}
	for _, testCase := range []struct {
		current      *clustermap.Map
		change       Change
		expectedText string
	}{
		{current, Change{UploadWidth: new(9)}, `region "east" of cell 0 has 6 and lacks 3`},
		{fleet{3, 8, 2, false}.createMap(t), Change{UploadWidth: new(5)}, "has 4 and lacks 1"},
		{draining, Change{UploadWidth: new(6)}, `but region "west" of cell 0 has 5 and lacks 1:`},
		{current, Change{UploadWidth: new(22)}, "outside [3, 21]"},
		{widened, Change{UploadWidth: new(3)}, "can only be raised"},
		{current, Change{UploadWidth: new(6), IsSilent: isSilent}, "east-3, east-4, east-5"},
		{widened, Change{Drain: []string{"west-0"}}, "stripe width 6 needs 6"},
	} {
		_, err := PlanChange(testCase.current, testCase.change)
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("err=%v expectedText=%q", err, testCase.expectedText)
		}
	}
	applyChange(t, current, Change{UploadWidth: new(6), IsSilent: map[clustermap.NodeIndex]bool{0: true}})
}

func TestSmallCellIsFilledForWiderStripe(t *testing.T) {
	f := fleet{3, 3, 1, false}
	grown, _ := completeChange(t, f.createMap(t), Change{Add: f.buildAllRegions(3, 30), Grow: true})
	if actualWidth := RecommendWidth(grown.Map); actualWidth != 3 {
		t.Fatalf("recommendedWidth=%d with a cell of 3 machines", actualWidth)
	}
	filled, _ := completeChange(t, grown.Map, Change{Add: f.buildAllRegions(33, 10), Cell: new(0)})
	if actualWidth := RecommendWidth(filled.Map); actualWidth != 12 {
		t.Fatalf("recommendedWidth=%d, expected 12", actualWidth)
	}
	applyChange(t, filled.Map, Change{UploadWidth: new(12)})
	if _, err := PlanChange(grown.Map, Change{Add: f.buildAllRegions(33, 1), Cell: new(9)}); err == nil {
		t.Error("nodes joined cell=9, which does not exist")
	}
}
