package chunkfetch

import "testing"

func TestLatencyLimitFollowsFirstReplyOfAnotherNode(t *testing.T) {
	plan := newTestPlan(5)
	plan.LocalNode = 2
	plan.Advance(0, fakePeers{}, nil)
	plan.Receive(0, 2, plan.Sources[2].Parts)
	for _, index := range []int{0, 1, 3} {
		plan.Receive(testLimit, index, plan.Sources[index].Parts)
	}
	if hedges, _ := plan.Advance(2*testLimit, fakePeers{}, nil); len(hedges) > 0 || plan.isLate(2*testLimit, 4) {
		t.Fatalf("a holder is late at twice the latency of its peers: hedges=%v", hedges)
	}
	if hedges, _ := plan.Advance(4*testLimit, fakePeers{}, nil); len(hedges) != 1 {
		t.Errorf("hedges=%v, expected one at four times the latency of the peers", hedges)
	}
}
