package placement

import (
	"regexp"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestRemovalCountsSilentNodes(t *testing.T) {
	f := fleet{3, 5, 1, false}
	current := f.createMap(t)
	removeFour := Change{Remove: []string{"east-0", "east-1", "central-0", "central-1"}}
	rebuildEast := Change{RebuildRegion: "east", Add: f.buildNodes("east", 5, 3)}
	for _, testCase := range []struct {
		change        Change
		silentPattern string
		isSafe        bool
	}{
		{removeFour, "none", true},
		{removeFour, "west", false},
		{Change{Remove: []string{"east-0", "central-0"}}, "west", true},
		{Change{Remove: []string{"east-0", "central-0"}}, "west|east-1|east-2", false},
		{rebuildEast, "none", true},
		{rebuildEast, "west", false},
		{rebuildEast, "west|east-[1-4]", false},
		{rebuildEast, "west|east", true}, // The third region's replicas can still be restored.
	} {
		testCase.change.IsSilent = map[clustermap.NodeIndex]bool{}
		for index, node := range current.Nodes {
			testCase.change.IsSilent[clustermap.NodeIndex(index)] = regexp.MustCompile(testCase.silentPattern).MatchString(node.Name)
		}
		if _, err := PlanChange(current, testCase.change); (err == nil) != testCase.isSafe || err != nil && !strings.Contains(err.Error(), "could lose videos") {
			t.Errorf("remove=%v rebuildRegion=%q silentPattern=%q err=%v", testCase.change.Remove, testCase.change.RebuildRegion, testCase.silentPattern, err)
		}
	}
}

// Such a loss is a mass failure, so the lost nodes stay active.
func TestAcceptedDataLossRemovesOnlySilentNodesBeyondTheFaultBudget(t *testing.T) {
	f := fleet{3, 6, 1, false}
	current, lostPattern := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(f.nodeCount, 4)}).Map, regexp.MustCompile("-[2-5]$")
	for _, testCase := range []struct {
		removedPattern             string
		acceptsDataLoss, isAllowed bool
	}{{"-[2-5]$", true, true}, {"-[2-5]$", false, false}, {"-[1-5]$", true, false}} {
		change := Change{AcceptsDataLoss: testCase.acceptsDataLoss, IsSilent: map[clustermap.NodeIndex]bool{}}
		for index, node := range current.Nodes {
			change.IsSilent[clustermap.NodeIndex(index)] = lostPattern.MatchString(node.Name)
			if regexp.MustCompile(testCase.removedPattern).MatchString(node.Name) {
				change.Remove = append(change.Remove, node.Name)
			}
		}
		if _, err := PlanChange(current, change); (err == nil) != testCase.isAllowed || err != nil && !strings.Contains(err.Error(), "could lose videos") {
			t.Errorf("%+v: err=%v", testCase, err)
		}
	}
}

func TestRefusedRemovalAdvisesDrainOnlyForRunningNodes(t *testing.T) {
	f := fleet{3, 6, 1, false}
	current := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(f.nodeCount, 4)}).Map
	for _, isSilent := range []bool{false, true} {
		change := Change{IsSilent: map[clustermap.NodeIndex]bool{}}
		for index, node := range current.Nodes {
			if regexp.MustCompile("-[2-5]$").MatchString(node.Name) {
				change.Remove, change.IsSilent[clustermap.NodeIndex(index)] = append(change.Remove, node.Name), isSilent
			}
		}
		_, err := PlanChange(current, change)
		if err == nil || strings.Contains(err.Error(), "drain") == isSilent || strings.Contains(err.Error(), "--accept-data-loss") != isSilent {
			t.Errorf("isSilent=%t err=%v", isSilent, err)
		}
	}
}
