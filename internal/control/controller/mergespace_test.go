package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestCellMergeNeedsSpace(t *testing.T) {
	const storedBytes, lacksSpace, isAccepted = 1_000_000, "not enough", "<nil>"
	current := placementtest.CreateMap(t, 9, 48) // Three cells of 16 nodes per region.
	type report struct {
		freeBytes              int64
		isSilent, isUnreported bool
	}
	for name, testCase := range map[string]struct {
		drainedCellCount int
		freeBytes        int64
		// exception replaces the reports of the first exceptionCount nodes in the first region of each cell.
		exceptionCount int
		exception      report
		expectedError  string
	}{
		"enough space":                {1, 1_150_000, 0, report{}, isAccepted},
		"no headroom":                 {1, 1_050_000, 0, report{}, lacksSpace},
		"one full region":             {1, 9_000_000, 16, report{freeBytes: 900_000}, lacksSpace},
		"space on too few machines":   {1, 9_000_000, 8, report{}, lacksSpace},
		"space on enough machines":    {1, 9_000_000, 7, report{}, isAccepted},
		"space for one of two cells":  {2, 1_500_000, 0, report{}, lacksSpace},
		"space for two cells":         {2, 2_300_000, 0, report{}, isAccepted},
		"running node without report": {1, 9_000_000, 1, report{isUnreported: true}, "has not reported"},
		"silent node has records":     {1, 1_150_000, 1, report{isSilent: true, isUnreported: true}, lacksSpace},
		"silent region":               {1, 1_150_000, 16, report{isSilent: true, isUnreported: true}, isAccepted},
	} {
		round := &pollRound{freeBytes: map[clustermap.NodeIndex]int64{}, storedBytes: map[clustermap.NodeIndex]int64{}}
		var request protocol.ChangeRequest
		exceptionCounts := map[int]int{}
		for index, node := range current.Nodes {
			index := clustermap.NodeIndex(index)
			reported := report{freeBytes: testCase.freeBytes}
			if node.Region == 0 && exceptionCounts[node.Cell] < testCase.exceptionCount {
				exceptionCounts[node.Cell]++
				reported = testCase.exception
			}
			if !reported.isSilent {
				round.responsive.Add(index)
			}
			if !reported.isUnreported {
				round.freeBytes[index] = reported.freeBytes
				round.storedBytes[index] = storedBytes
			}
			if node.Cell < testCase.drainedCellCount {
				request.Drain = append(request.Drain, node.Name)
			}
		}
		if _, _, err := planChange(current, request, round); !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("%s: err=%v expectedError=%q", name, err, testCase.expectedError)
		}
	}
}

func TestReportedSpaceOutlastsItsPollRound(t *testing.T) {
	table := heartbeatTable{nodes: map[clustermap.NodeIndex]heartbeatRecord{
		3: {receivedAt: time.Now().Add(time.Hour), freeBytes: new(int64(5)), storedBytes: 7},
	}}
	var reply pollReply
	reply.FreeBytes, reply.StoredBytes, _ = table.collectUsage()
	previous := &pollRound{replies: map[string]pollReply{"controller": reply}}
	previous.updateSpace(&pollRound{}, pollRequest{NeedsFreeBytes: true})
	for _, needsFreeBytes := range []bool{false, true} {
		round := &pollRound{}
		round.updateSpace(previous, pollRequest{NeedsFreeBytes: needsFreeBytes})
		if round.freeBytes[3] != 5 || round.storedBytes[3] != 7 {
			t.Errorf("needsFreeBytes=%t: freeBytes=%v storedBytes=%v", needsFreeBytes, round.freeBytes, round.storedBytes)
		}
		previous = round
	}
}

func TestCellMergeNeedsSpaceForTheWidestStripe(t *testing.T) {
	const raisedWidth = 6
	plan, err := placement.PlanChange(placementtest.CreateMap(t, 3, 32), placement.Change{UploadWidth: new(raisedWidth)})
	if err != nil {
		t.Fatal(err)
	}
	for emptyNodeCount, expectedError := range map[int]string{raisedWidth - 1: "not enough", raisedWidth: "<nil>"} {
		round := &pollRound{freeBytes: map[clustermap.NodeIndex]int64{}, storedBytes: map[clustermap.NodeIndex]int64{}}
		var request protocol.ChangeRequest
		var countsByRegion [clustermap.RegionCount]int
		for index, node := range plan.Map.Nodes {
			index := clustermap.NodeIndex(index)
			round.responsive.Add(index)
			round.freeBytes[index], round.storedBytes[index] = 0, 1_000_000
			if node.Cell == 0 {
				request.Drain = append(request.Drain, node.Name)
			} else if countsByRegion[node.Region]++; countsByRegion[node.Region] <= emptyNodeCount {
				round.freeBytes[index] = 1 << 40
			}
		}
		if _, _, err := planChange(plan.Map, request, round); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("emptyNodeCount=%d err=%v expectedError=%q", emptyNodeCount, err, expectedError)
		}
	}
}
