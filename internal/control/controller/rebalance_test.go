package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// createUnevenCells returns three cells, of which the last is empty.
func createUnevenCells(t *testing.T) (*clustermap.Map, *pollRound) {
	current := placementtest.CreateMap(t, 9, 48)
	round := &pollRound{freeBytes: map[clustermap.NodeIndex]int64{}, storedBytes: map[clustermap.NodeIndex]int64{}}
	for index := range clustermap.NodeIndex(len(current.Nodes)) {
		round.responsive.Add(index)
		if round.freeBytes[index], round.storedBytes[index] = 10<<30, 0; current.Nodes[index].Cell != 2 {
			round.freeBytes[index], round.storedBytes[index] = 1<<30, 9<<30
		}
	}
	return current, round
}

func TestRebalancePlanGivesTheBytesOfACommonFill(t *testing.T) {
	current, round := createUnevenCells(t)
	_, plan, err := planChange(current, protocol.ChangeRequest{Rebalance: &protocol.RebalanceRequest{}}, round)
	testsupport.RequireSuccess(t, err)
	const expectedNodeBytes, nodeCount = 6 << 30, 48
	if rebalance := plan.Rebalance; len(rebalance.Exchanges) != 2 || rebalance.NodeBytes < expectedNodeBytes*95/100 ||
		rebalance.NodeBytes > expectedNodeBytes*105/100 || rebalance.SizeBytes/nodeCount/(1<<20) != rebalance.NodeBytes/(1<<20) {
		t.Errorf("rebalance=%+v, expected two exchanges with about nodeBytes=%d", rebalance, expectedNodeBytes)
	}
	for _, request := range []protocol.ChangeRequest{
		{Grow: true}, {Drain: []string{current.Nodes[0].Name}}, {IsDemotionPaused: new(true)}, {SetURLs: []protocol.NodeURLs{{}}},
		{MemberChange: protocol.MemberChange{RemoveController: "east-controller"}},
	} {
		request.Rebalance = &protocol.RebalanceRequest{}
		if _, _, err := planChange(current, request, round); !strings.Contains(fmt.Sprint(err), "rebalance cannot be combined") {
			t.Errorf("request=%+v err=%v", request, err)
		}
	}
}

// planWithPersistedRegions runs a round in which the first regionCount regions have persisted current, and the others its predecessor.
func planWithPersistedRegions(t *testing.T, l *leader, current *clustermap.Map, observed *pollRound, regionCount int) *clustermap.Map {
	l.heartbeats.nodes = map[clustermap.NodeIndex]heartbeatRecord{}
	for index, node := range current.Nodes {
		record := heartbeatRecord{receivedAt: time.Now().Add(time.Hour), persistedEpoch: current.Epoch}
		if node.Region >= regionCount {
			record.persistedEpoch--
		}
		l.heartbeats.nodes[clustermap.NodeIndex(index)] = record
	}
	observed.replies = map[string]pollReply{"east-controller": {PersistedEpochs: l.heartbeats.collectPersistedEpochs(current)}}
	next, err := l.planNextMap(current, leaderRound{pollRound: observed})
	testsupport.RequireSuccess(t, err)
	return next
}

func TestDrainedCellMovesOnceHeartbeatsReportThePersistedMerge(t *testing.T) {
	current, observed := createUnevenCells(t)
	var request protocol.ChangeRequest
	for index, node := range current.Nodes {
		observed.storedBytes[clustermap.NodeIndex(index)] /= 2
		if node.Cell == 0 {
			request.Drain = append(request.Drain, node.Name)
		}
	}
	unfinalized := current.Clone()
	unfinalized.FormatVersion = clustermap.MinFormatVersion
	if _, plan, err := planChange(unfinalized, request, observed); err != nil || plan.MoveCount == 0 {
		t.Errorf("moveCount=%d err=%v, expected no wait for nodes that may report no persisted epoch", plan.MoveCount, err)
	}
	merged, plan, err := planChange(current, request, observed)
	if err != nil || plan.MoveCount != 0 || plan.DeferredMoveCount == 0 {
		t.Fatalf("plan=%+v err=%v, expected only later moves", plan, err)
	}
	l := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}
	for regionCount, expectsMoves := range []bool{false, false, true} {
		if next := planWithPersistedRegions(t, &l, merged, observed, regionCount); (next != nil) != expectsMoves {
			t.Errorf("regionCount=%d: hasNextMap=%t", regionCount, next != nil)
		}
	}
}

func TestEachLeaderStartsNoMoveUntilHeartbeatsReportThePersistedMerge(t *testing.T) {
	current, observed := createUnevenCells(t)
	current, _, err := planChange(current, protocol.ChangeRequest{Rebalance: &protocol.RebalanceRequest{}}, observed)
	testsupport.RequireSuccess(t, err)
	// advance runs a round of a new leader.
	advance := func(regionCount int) (waitReason string) {
		l := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}
		next := planWithPersistedRegions(t, &l, current, observed, regionCount)
		current = cmp.Or(next, current)
		return *l.rebalanceWaitReason.Load()
	}
	for _, step := range []struct {
		regionCount    int
		expectedPhase  clustermap.ExchangePhase
		expectedReason string
		expectsMoves   bool
	}{
		{0, clustermap.ExchangeMerged, "", false},
		{0, clustermap.ExchangeMerged, "have stored the map", false},
		{1, clustermap.ExchangeMerged, "have stored the map", false},
		{2, clustermap.ExchangeMoving, "", false},
		{0, clustermap.ExchangeMoving, "have yet to move", true},
	} {
		reason := advance(step.regionCount)
		phase, moveCount := current.Exchanges[0].Phase, membership.DescribeMap(current).MoveCount
		if phase != step.expectedPhase || !strings.Contains(reason, step.expectedReason) || (moveCount > 0) != step.expectsMoves {
			t.Fatalf("step=%+v: phase=%s reason=%q moveCount=%d", step, phase, reason, moveCount)
		}
	}
}
