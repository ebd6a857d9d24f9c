package controller

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestRoundSettlesDuringRestartLoopOfController(t *testing.T) {
	current, previous := membershiptest.CreateMap(t, 5), &pollRound{}
	var responsive liveness.NodeSet
	for index := 1; index < len(current.Nodes); index++ {
		responsive.Add(clustermap.NodeIndex(index))
	}
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second {
		round := &pollRound{responsive: responsive, incarnations: []uint64{1, 1, uint64(elapsed)}}
		round.updateSettlement(previous, current, time.Unix(1e9, 0).Add(elapsed))
		if round.isSettled != (elapsed >= liveness.MaxFailoverPeriod) {
			t.Fatalf("isSettled=%t after elapsed=%v without a heartbeat of node 0", round.isSettled, elapsed)
		}
		previous = round
	}
}
