package repair

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestHasTombstoneQuorum(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	// One character per candidate, region by region: s is synced, u is unsynced, a is unsynced with an absent volume, and - is silent.
	for answers, expected := range map[string]bool{
		"sssssssss": true,
		"uuuuuuuuu": true,
		"uuuuuuuu-": false,
		"uuuuuuuua": false,
		"ssssaaaaa": true,
		"ss-ss----": true,
		"ss-su----": false,
		"sssuuu---": false,
		"sss------": false,
		"sssuus---": true,
	} {
		pulled := map[clustermap.NodeIndex]wire.Summary{}
		for slot, answer := range answers {
			if answer != '-' {
				pulled[clusterMap.Groups[0].Slots[slot].Node] = wire.Summary{IsSynced: answer == 's', HasAllVolumes: answer != 'a'}
			}
		}
		if actual := HasTombstoneQuorum(clusterMap, 0, pulled); actual != expected {
			t.Errorf("answers=%s: actual=%t expected=%t", answers, actual, expected)
		}
	}
}
