package status

import "testing"

func TestUninspectedReplicasAreUnprovedUnlessRiskIsProved(t *testing.T) {
	for atRiskCount, isUnprovedExpected := range []bool{true, false} {
		healths := []groupHealth{{hasUninspectedReplicas: true}, {atRiskCount: atRiskCount}}
		if resolveUpperBounds(healths); healths[0].isUnproved != isUnprovedExpected {
			t.Errorf("atRiskCount=%d: isUnproved=%t", atRiskCount, healths[0].isUnproved)
		}
	}
}
