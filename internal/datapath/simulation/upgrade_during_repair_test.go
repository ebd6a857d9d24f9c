package simulation

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// storeLegacyGroupState keeps only the fields that release 0.3.0 writes in the group state of a running node.
func (cluster *cluster) storeLegacyGroupState(member *node) {
	var state struct {
		Version    int  `json:"version"`
		IsOriginal bool `json:"is_original"`
		Slots      map[uint32]struct {
			Slot     int  `json:"slot"`
			IsSynced bool `json:"is_synced"`
			IsClean  bool `json:"is_clean"`
		} `json:"slots"`
	}
	value, err := cluster.getDisk(member).GetValue("groups")
	cluster.requireSuccess(err)
	cluster.requireSuccess(json.Unmarshal(value, &state))
	value, err = json.Marshal(state)
	cluster.requireSuccess(err)
	cluster.requireSuccess(cluster.getDisk(member).SetValue("groups", value))
}

func TestUpgradeDuringRepairLeavesSlotsIncomplete(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(time.Minute)
		lastHolder, replaced, gateway := cluster.getHolder(0), cluster.getHolders(1, 3, 4, 6, 7), cluster.getSpareNode(0)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
		cluster.wipeNodes(replaced...)
		cluster.startNodes(replaced...)
		time.Sleep(time.Minute)
		for _, member := range replaced {
			cluster.storeLegacyGroupState(member)
			cluster.crashNodes(member)
		}
		cluster.startNodes(replaced...)
		time.Sleep(time.Minute)
		for _, member := range replaced {
			cluster.requireRecords(member, subject, 0)
		}

		cluster.crashNodes(lastHolder)
		if actual := cluster.collectStatus(gateway); actual.UnassessedGroups != 1 {
			t.Errorf("unassessedGroups=%d videos=%d, although the last replica is unreachable", actual.UnassessedGroups, actual.Videos)
		}
		running := cluster.getProcess(gateway)
		if status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, listNames(lastHolder)) == nil {
			t.Errorf("the removal of node=%s, which has the last replica, was accepted", lastHolder.name)
		}

		cluster.failSteps(func(step) bool { return false })
		cluster.startNodes(lastHolder)
		time.Sleep(10 * time.Minute)
		cluster.requireCounts(gateway, 0, 0)
	})
}
