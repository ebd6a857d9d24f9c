package controller

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPlanShowsTheMovesThatTheJoinStarts(t *testing.T) {
	first, round := membershiptest.CreateMap(t, 5), leaderRound{pollRound: &pollRound{}}
	for index := range first.Nodes {
		round.responsive.Add(clustermap.NodeIndex(index))
	}
	request := protocol.ChangeRequest{Add: []protocol.NewNode{{Name: "east-9", Region: "east", Address: "east-9.invalid:1"}}}
	added, plan, err := planChange(first, request, round.pollRound)
	testsupport.RequireSuccess(t, err)
	gainedCount := plan.Nodes[slices.IndexFunc(plan.Nodes, func(node protocol.NodeChange) bool { return node.Name == "east-9" })].GainedSlotCount
	if plan.MoveCount != 0 || gainedCount == 0 || plan.DeferredMoveCount < gainedCount || plan.MovedShare == 0 {
		t.Fatalf("plan=%+v, expected only later moves", plan)
	}

	l, node := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}, clustermap.NodeIndex(len(first.Nodes))
	if next, err := l.planNextMap(added, round); next != nil || err != nil {
		t.Fatalf("hasNextMap=%t err=%v before the node's first heartbeat", next != nil, err)
	}
	round.responsive.Add(node)
	round.verdict.MassFailureRegions = []string{"west"} // The status would show a finished growth if that delayed every move.
	// The second entry is of a newer map than the leader's.
	round.replies = map[string]pollReply{"east-controller": {DiskIDs: map[clustermap.NodeIndex]uint64{node: 7, node + 1: 8}}}
	registered, err := l.planNextMap(added, round)
	testsupport.RequireSuccess(t, err)
	if moveCount := membership.DescribeMap(registered).MoveCount; registered.Nodes[node].DiskID != 7 || moveCount < gainedCount*9/10 {
		t.Errorf("node=%+v moveCount=%d, expected its registration and about %d moves", registered.Nodes[node], moveCount, gainedCount)
	}
	if next, err := l.planNextMap(registered, round); next != nil || err != nil {
		t.Errorf("hasNextMap=%t err=%v for a repeated heartbeat", next != nil, err)
	}
}

func TestNodesThatBringGroupsJoinTogether(t *testing.T) {
	first := membershiptest.CreateMap(t, 5)
	growth := protocol.ChangeRequest{Grow: true}
	for _, region := range first.Regions {
		growth.Add = append(growth.Add, protocol.NewNode{Name: region + "-9", Region: region, Address: region + "-9.invalid:1"})
	}
	added, plan, err := planChange(first, growth, &pollRound{})
	testsupport.RequireSuccess(t, err)
	if plan.AddedGroupCount == 0 || len(added.Groups) != len(first.Groups) {
		t.Fatalf("the plan announces groupCount=%d, and adds %d at once", plan.AddedGroupCount, len(added.Groups)-len(first.Groups))
	}
	added, _, err = planChange(added, protocol.ChangeRequest{Add: []protocol.NewNode{{Name: "east-10", Region: "east", Address: "east-10.invalid:1"}}}, &pollRound{})
	testsupport.RequireSuccess(t, err)

	const repairDelay = time.Minute
	l, startedAt := leader{}, time.Now()
	for _, step := range []struct {
		elapsed           time.Duration
		started, expected []clustermap.NodeIndex // Offsets among the added nodes. The last one brings no groups.
	}{
		{0, []clustermap.NodeIndex{0, 3}, []clustermap.NodeIndex{3}},
		{repairDelay - time.Second, []clustermap.NodeIndex{0, 1}, nil},
		{repairDelay, []clustermap.NodeIndex{0, 1}, []clustermap.NodeIndex{0, 1}},
		{repairDelay, []clustermap.NodeIndex{0, 1, 2}, []clustermap.NodeIndex{0, 1, 2}},
	} {
		toDiskIDs := func(offsets []clustermap.NodeIndex) map[clustermap.NodeIndex]uint64 {
			diskIDs := map[clustermap.NodeIndex]uint64{}
			for _, offset := range offsets {
				diskIDs[clustermap.NodeIndex(len(first.Nodes))+offset] = 1
			}
			return diskIDs
		}
		round := leaderRound{pollRound: &pollRound{}, startedAt: startedAt.Add(step.elapsed), repairDelay: repairDelay}
		round.replies = map[string]pollReply{"east-controller": {DiskIDs: toDiskIDs(step.started)}}
		if actual := l.selectJoiners(added, round); !maps.Equal(actual, toDiskIDs(step.expected)) {
			t.Errorf("step=%+v: joiners=%v", step, actual)
		}
	}
}
