package status

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestNodeThatCatchesUpIsNotReportedAsSlow(t *testing.T) {
	clusterMap, reports := placementtest.CreateMap(t, 3, 4), nodeReports{}
	for index := range clusterMap.Nodes {
		reports[clustermap.NodeIndex(index)] = nodeReport{SlowNeighbors: []clustermap.NodeIndex{0}}
	}
	for unreadyGroupCount, expected := range map[int64]bool{0: true, 1: false} {
		reports[0] = nodeReport{Report: Report{UnreadyGroups: unreadyGroupCount}}
		if isSlow := reports.findSlowNodes(clusterMap)[0]; isSlow != expected {
			t.Errorf("unreadyGroupCount=%d: isSlow=%t expected=%t", unreadyGroupCount, isSlow, expected)
		}
	}
}
