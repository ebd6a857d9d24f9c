package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestMoveKeepsStoppedLastHolderInGroup(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(time.Minute)
		lastHolder, replaced, gateway := cluster.getHolder(0), cluster.getHolders(1, 3, 4, 6, 7), cluster.getSpareNode(1)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
		cluster.wipeNodes(replaced...)
		cluster.startNodes(replaced...)
		time.Sleep(time.Minute)
		cluster.crashNodes(lastHolder)
		cluster.setInterceptor(nil)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(lastHolder)}))
		time.Sleep(5 * time.Minute)
		if actual := cluster.collectStatus(gateway); actual.UnassessedGroups != 1 {
			t.Errorf("unassessedGroups=%d videos=%d, although the last replica is unreachable", actual.UnassessedGroups, actual.Videos)
		}
		cluster.expectListedOrRefused(gateway, subject)
		if cluster.checkRemoval(gateway, lastHolder) == nil {
			t.Errorf("the removal of node=%s, which has the last replica, was accepted", lastHolder.name)
		}

		cluster.startNodes(lastHolder)
		time.Sleep(10 * time.Minute)
		cluster.requireCounts(gateway, 0, 0)
		cluster.expectListed(gateway, subject)
		if movingSlots := cluster.listMovingSlots(); len(movingSlots) > 0 {
			t.Errorf("movingSlots=%v after the return of node=%s", movingSlots, lastHolder.name)
		}
	})
}
