package controller

import (
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The return of the silent nodes changes neither the epoch nor the verdict.
func TestLeaderDefersMovesOfBlockedGroupsUntilSilentNodesReturn(t *testing.T) {
	current := membershiptest.CreateMap(t, 12).Clone()
	drainingNode, _ := current.FindNode("east-0")
	current.Nodes[drainingNode].State = clustermap.StateDraining
	countMoves := func(next *clustermap.Map) (moveCount int) {
		for _, group := range next.Groups {
			for _, slot := range group.Slots {
				if slot.Previous == drainingNode {
					moveCount++
				}
			}
		}
		return moveCount
	}
	l := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}
	round := leaderRound{pollRound: &pollRound{verdict: liveness.Verdict{MarkDown: []string{"central-0"}}}}
	round.responsive.Add(drainingNode)
	for next := current; next != nil; round.verdict = (liveness.Verdict{}) {
		if current = next; countMoves(current) > 0 {
			t.Fatalf("moveCount=%d while only the draining node runs, expected 0", countMoves(current))
		}
		var err error
		next, err = l.planNextMap(current, round)
		testsupport.RequireSuccess(t, err)
	}
	for index := range current.Nodes {
		round.responsive.Add(clustermap.NodeIndex(index))
	}
	next, err := l.planNextMap(current, round)
	if testsupport.RequireSuccess(t, err); next == nil || countMoves(next) == 0 {
		t.Error("no slot leaves the draining node after the silent nodes have returned")
	}
}
