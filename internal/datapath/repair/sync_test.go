package repair

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestHasTombstoneQuorum(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	// One character per candidate, region by region: s is synced, u is unsynced, and - is silent.
	for answers, expected := range map[string]bool{
		"sssssssss": true,
		"uuuuuuuuu": true,
		"uuuuuuuu-": false,
		"ss-ss----": true,
		"ss-su----": false,
		"sssuuu---": false,
		"sss------": false,
		"sssuus---": true,
	} {
		pulled := map[clustermap.NodeIndex]bool{}
		for slot, answer := range answers {
			if answer != '-' {
				pulled[clusterMap.Groups[0].Slots[slot].Node] = answer == 's'
			}
		}
		if actual := HasTombstoneQuorum(clusterMap, 0, pulled); actual != expected {
			t.Errorf("answers=%s: actual=%t expected=%t", answers, actual, expected)
		}
	}
}
