package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestClassifyLinks(t *testing.T) {
	type matrix = [clustermap.RegionCount][clustermap.RegionCount]bool
	all, fromFirst := matrix{{true, true, true}, {true, true, true}, {true, true, true}}, matrix{{true, true, true}}
	testCases := []struct {
		name           string
		probed         reachability
		expectedStates []string // Of the links 0-1, 0-2 and 1-2.
	}{
		{"connected", reachability{all, all}, []string{LinkConnected, LinkConnected, LinkConnected}},
		{"far link cut", reachability{all, fromFirst}, []string{LinkConnected, LinkConnected, LinkCut}},
		{"near link cut", reachability{matrix{all[0], all[1]}, matrix{{true, true}, all[1]}}, []string{LinkConnected, LinkCut, LinkConnected}},
		{"region silent", reachability{matrix{all[0], all[1]}, matrix{{true, true}, {true}}}, []string{LinkConnected, LinkUnknown, LinkUnknown}},
		{"other regions cannot probe", reachability{fromFirst, fromFirst}, []string{LinkConnected, LinkConnected, LinkUnknown}},
	}
	for _, testCase := range testCases {
		var states []string
		for _, link := range testCase.probed.classifyLinks([...]string{"east", "central", "west"}) {
			states = append(states, link.State)
		}
		if !slices.Equal(states, testCase.expectedStates) {
			t.Errorf("%s: states=%q expectedStates=%q", testCase.name, states, testCase.expectedStates)
		}
	}
}

func TestSampleIsBoundedAndPrefersReachableNodes(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 100)
	var members []clustermap.NodeIndex
	reports := nodeReports{}
	for index := range clustermap.NodeIndex(len(clusterMap.Nodes)) {
		if members = append(members, index); index >= 50 {
			reports[index] = nodeReport{}
		}
	}
	sample := selectSample(clusterMap, members, reports)
	if len(sample) != clustermap.RegionCount*sampleMachineCount || slices.Min(sample) < 50 {
		t.Errorf("sample=%v", sample)
	}
}
