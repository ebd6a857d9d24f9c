package controller

import (
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestStateChangeDuringMassFailureStartsOnlyRepairs(t *testing.T) {
	for name, verdict := range map[string]liveness.Verdict{"down": {MarkDown: []string{"central-0"}}, "up": {MarkUp: []string{"central-0"}}} {
		current := membershiptest.CreateMap(t, 12).Clone()
		drainingNode, _ := current.FindNode("east-0")
		changedNode, _ := current.FindNode("central-0")
		current.Nodes[drainingNode].State = clustermap.StateDraining
		expectedSlotCount := 0
		if len(verdict.MarkUp) > 0 {
			current.Nodes[changedNode].State, expectedSlotCount = clustermap.StateDown, len(current.GetNodeGroups(changedNode))
		}
		verdict.MassFailureRegions = []string{"west"}
		l := leader{controller: &controller{logger: slog.New(slog.DiscardHandler)}}
		next, err := l.planNextMap(current, leaderRound{pollRound: &pollRound{verdict: verdict}})
		testsupport.RequireSuccess(t, err)
		slotCount := 0
		for _, group := range next.Groups {
			for _, slot := range group.Slots {
				if slot.Previous != clustermap.NoNode && slot.Previous != changedNode {
					t.Fatalf("%s: slot=%+v moves from a running node", name, slot)
				}
				if slot.Node == changedNode {
					slotCount++
				}
			}
		}
		if slotCount != expectedSlotCount {
			t.Errorf("%s: slotCount=%d expectedSlotCount=%d", name, slotCount, expectedSlotCount)
		}
	}
}
