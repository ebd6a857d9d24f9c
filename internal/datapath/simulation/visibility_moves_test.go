package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// An exchange replaces all nine candidates of a group. The restarts leave the records only on the candidates' disks.
func TestRecordsSurviveADisturbedExchange(t *testing.T) {
	for name, disturb := range map[string]func(scenario exchangeScenario) (finalCell int){
		"canceled": func(scenario exchangeScenario) int {
			scenario.requireSuccess(scenario.replaceMap(placement.CancelRebalance))
			return scenario.donor
		},
		"with a rebuilt region": func(scenario exchangeScenario) int {
			scenario.wipeNodes(scenario.listRegionNodes(2)...)
			time.Sleep(2 * downTimeout)
			rebuild := placement.Change{RebuildRegion: scenario.getMap().Regions[2]}
			for index := range scenario.machinesPerRegion {
				rebuild.Add = append(rebuild.Add, describeNode(rebuild.RebuildRegion, 100+index, 100+index))
			}
			scenario.requireSuccess(scenario.changeMap(rebuild))
			return scenario.receiver
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateExchange(t, func(scenario exchangeScenario) {
				gateway := scenario.listRegionNodes(0)[0]
				scenario.requireChange(gateway, scenario.hot, blockChange)
				scenario.requireChange(gateway, scenario.cold, newDeleteChange(longRetention))
				scenario.waitForMap(scenario.isHalfMoved)
				scenario.crashNodes(scenario.listNodes()...)
				scenario.startNodes(scenario.listNodes()...)
				expectedCell := disturb(scenario)
				scenario.finishScenario()
				if cell := scenario.getMap().Groups[scenario.group].Cell; cell != expectedCell {
					t.Errorf("cell=%d, expected %d", cell, expectedCell)
				}
				time.Sleep(time.Minute) // The former candidates remove their records.
				running := scenario.listRunningNodes()
				scenario.crashNodes(running...)
				scenario.startNodes(running...)
				time.Sleep(2 * deletionDelay)
				members := scenario.selectNodes(func(member *node) bool { return member.index%5 == 0 && member.region != 2 })
				scenario.requireReadOutcome(scenario.hot, videoid.ErrBlocked, members...)
				scenario.requireReadOutcome(scenario.cold, videoid.ErrRetained, members...)
				scenario.requireChange(gateway, scenario.hot, unblockChange)
				scenario.requireChange(gateway, scenario.cold, restoreChange)
				time.Sleep(deletionDelay)
				scenario.requireReadOutcome(scenario.hot, nil, members...)
				scenario.requireReadOutcome(scenario.cold, nil, members...)
			})
		})
	}
}
