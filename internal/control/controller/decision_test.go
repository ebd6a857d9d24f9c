package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestWitnessRequiresWhatThePeerMayHaveAcknowledged(t *testing.T) {
	leaderAt := func(term, index uint64) etcdmember.Status {
		return etcdmember.Status{IsLeader: true, Term: term, CommittedIndex: index}
	}
	var w witness
	check := func(situation string, generation uint64, local etcdmember.Status, expected uint64) {
		t.Helper()
		if actual := w.getRequiredIndex("peer", generation, local); actual != expected {
			t.Errorf("%s: requiredIndex=%d, expected=%d", situation, actual, expected)
		}
	}
	check("never seen", 0, leaderAt(2, 10), 0)
	w.observeReply("peer", 0, pollReply{IsMember: true, AppliedIndex: 10}, leaderAt(2, 10))
	check("restart between polls", 0, leaderAt(2, 11), 11)
	w.observeReply("peer", 0, pollReply{}, leaderAt(2, 12))
	w.observeReply("peer", 0, pollReply{}, leaderAt(2, 50))
	check("entries after the stop are not required", 0, leaderAt(2, 50), 12)
	check("a later term knows only the reports", 0, leaderAt(3, 50), 10)
	check("a follower knows only the reports", 0, etcdmember.Status{Term: 2}, 10)
	check("another generation", 1, leaderAt(2, 50), 0)
}

func TestChooseStartAction(t *testing.T) {
	for _, testCase := range []struct {
		replies  map[string]pollReply
		expected startAction
	}{
		{map[string]pollReply{"self": {}}, actionWait},
		{map[string]pollReply{"self": {}, "a": {}}, actionResume},
		{map[string]pollReply{"self": {}, "a": {RequiredIndex: 10}}, actionResume},
		{map[string]pollReply{"self": {}, "a": {}, "b": {RequiredIndex: 11}}, actionJoin},
	} {
		if actual := chooseStartAction(10, testCase.replies, 3); actual != testCase.expected {
			t.Errorf("%+v: actual=%d", testCase, actual)
		}
	}
}

func TestChooseCopyAction(t *testing.T) {
	voter, learner := pollReply{IsMember: true, IsVoter: true}, pollReply{IsMember: true}
	leader := pollReply{IsMember: true, IsVoter: true, IsLeader: true, HasLeader: true}
	for _, testCase := range []struct {
		replies  map[string]pollReply
		expected startAction
	}{
		{map[string]pollReply{"self": {}, "a": voter}, actionResume},
		{map[string]pollReply{"self": {}, "a": voter, "b": learner}, actionResume},
		{map[string]pollReply{"self": {}, "a": voter, "b": voter}, actionWait},
		{map[string]pollReply{"self": {}, "a": leader}, actionResume},
		{map[string]pollReply{"self": {}, "a": leader, "b": voter}, actionJoin},
	} {
		if actual := chooseCopyAction(testCase.replies, 3); actual != testCase.expected {
			t.Errorf("%+v: actual=%d", testCase, actual)
		}
	}
}

func TestFoundersNeverShareAGeneration(t *testing.T) {
	founders := map[uint64]int{}
	for highest := range uint64(20) {
		for founder := range 3 {
			generation := protocol.ChooseGeneration(highest, founder, 3)
			if other, ok := founders[generation]; generation <= highest || (ok && other != founder) {
				t.Fatalf("highest=%d founder=%d: generation=%d", highest, founder, generation)
			}
			founders[generation] = founder
		}
	}
}

func TestMoveEndsNeedTheRightReporter(t *testing.T) {
	for _, change := range []placement.Change{{Drain: []string{"east-0"}}, {MarkDown: []string{"east-0"}}} {
		plan, err := placement.PlanChange(membershiptest.CreateMap(t, 5), change)
		if err != nil {
			t.Fatal(err)
		}
		move := plan.Moves[0]
		end := placement.MoveEnd{Group: move.Group, Slot: move.Slot, Version: plan.Map.Epoch}
		for report, expected := range map[moveReport]bool{
			{move.From, end}: true,
			{move.To, end}:   len(change.MarkDown) > 0,
			{14, end}:        false,
			{move.From, placement.MoveEnd{Group: end.Group, Slot: end.Slot, Version: end.Version - 1}}: false,
			{move.From, placement.MoveEnd{Group: 1 << 30, Version: end.Version}}:                       false,
			{move.From, placement.MoveEnd{Group: end.Group, Slot: -1, Version: end.Version}}:           false,
		} {
			if actual := len(selectMoveEnds(plan.Map, []moveReport{report})) == 1; actual != expected {
				t.Errorf("change=%+v report=%+v: isAccepted=%t", change, report, actual)
			}
		}
	}
}

func TestDrainedNodeIsNotMarkedDown(t *testing.T) {
	current := membershiptest.CreateMap(t, 5).Clone()
	current.Nodes[0].State, current.Nodes[1].State = clustermap.StateDraining, clustermap.StateRemoved
	current.Nodes = append(current.Nodes, clustermap.Node{Name: "drained", State: clustermap.StateDraining})
	change := selectStateChanges(current, liveness.Verdict{MarkDown: []string{"east-0", "east-1", "drained"}, MarkUp: []string{"east-1", "east-2"}})
	if !slices.Equal(change.MarkDown, []string{"east-0"}) || len(change.MarkUp) != 0 {
		t.Fatalf("change=%+v", change)
	}
}

func TestPlanChangeNamesInvalidInput(t *testing.T) {
	current := membershiptest.CreateMap(t, 5)
	for expectedText, request := range map[string]protocol.ChangeRequest{
		"is empty":           {Apply: true},
		`"east-9"`:           {Drain: []string{"east-9"}},
		"expected HOST:PORT": {Add: []protocol.NewNode{{Name: "east-9", Region: "east", Address: "host"}}},
		`"north"`:            {Add: []protocol.NewNode{{Name: "east-9", Region: "north", Address: "host:1"}}},
	} {
		if _, _, err := planChange(current, request, &pollRound{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("request=%+v: err=%v, expectedText=%q", request, err, expectedText)
		}
	}
	if next, _, err := planChange(current, protocol.ChangeRequest{IsDemotionPaused: new(false)}, &pollRound{}); err != nil || next != current {
		t.Errorf("resuming unpaused demotion changed the map: err=%v", err)
	}
}

// BenchmarkHeartbeat measures a controller's work per heartbeat, without the transport.
func BenchmarkHeartbeat(b *testing.B) {
	current := membershiptest.CreateMap(b, 800)
	c := &controller{store: membershiptest.OpenStore(b, current)}
	body := fmt.Appendf(nil, `{"epoch":%d}`, current.Epoch)
	for index := 0; b.Loop(); index++ {
		if _, err := c.handleRPC(b.Context(), rpc.Incoming{Peer: current.Nodes[index%len(current.Nodes)].Name, Method: protocol.MethodHeartbeat, Body: body}); err != nil {
			b.Fatal(err)
		}
	}
}
