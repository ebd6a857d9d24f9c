package controller

import (
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestSlotsMoveToNodeThatIsNoLongerFull(t *testing.T) {
	current, freeBytes := membershiptest.CreateMap(t, 12), map[clustermap.NodeIndex]int64{0: 0}
	for index := 1; index < len(current.Nodes); index++ {
		freeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	names := []string{current.Nodes[0].Name}
	plan, err := placement.PlanChange(current, placement.Change{MarkDown: names})
	testsupport.RequireSuccess(t, err)
	var ends []placement.MoveEnd
	for _, move := range plan.Moves {
		ends = append(ends, placement.MoveEnd{Group: move.Group, Slot: move.Slot, Version: plan.Map.Epoch})
	}
	current, _ = placement.EndMoves(plan.Map, ends)
	plan, err = placement.PlanChange(current, placement.Change{MarkUp: names, FreeBytes: freeBytes})
	testsupport.RequireSuccess(t, err)
	current = plan.Map

	l := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}
	round := leaderRound{pollRound: &pollRound{freeBytes: freeBytes, replies: map[string]pollReply{"controller": {FreeBytes: freeBytes}}}}
	for _, nodeBytes := range []int64{0, 1 << 40} {
		freeBytes[0] = nodeBytes
		for range 3 {
			next, err := l.planNextMap(current, round)
			if testsupport.RequireSuccess(t, err); next != nil {
				current = next
			}
		}
		if groupCount := len(current.GetNodeGroups(0)); groupCount > 0 != (nodeBytes > 0) {
			t.Fatalf("freeBytes=%d groupCount=%d", nodeBytes, groupCount)
		}
	}
}
