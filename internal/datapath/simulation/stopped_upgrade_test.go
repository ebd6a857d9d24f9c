package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Every candidate was replaced and fully repaired under release 0.3.0. One does not start after the upgrade.
func TestListingResumesWhenNodeReturnsAfterStoppedUpgrade(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(time.Minute)
		candidates, gateway := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8), cluster.getSpareNode(0)
		for _, member := range candidates {
			cluster.wipeNodes(member)
			cluster.startNodes(member)
			time.Sleep(5 * time.Minute)
		}
		cluster.requireCounts(gateway, 0, 0)
		for _, member := range candidates {
			cluster.storeLegacyGroupState(member)
			cluster.crashNodes(member)
		}
		cluster.startNodes(candidates[1:]...)
		time.Sleep(2 * time.Minute)
		cluster.expectListedOrRefused(gateway, subject)

		cluster.startNodes(candidates[0])
		time.Sleep(5 * time.Minute)
		cluster.expectListed(gateway, subject)

		// Every slot is verified now, so another stopped node leaves the group assessed.
		cluster.crashNodes(candidates[1])
		cluster.requireCounts(gateway, 1, 0)
		cluster.expectListed(gateway, subject)
		cluster.requireSuccess(cluster.checkRemoval(gateway, candidates[1]))
	})
}

func (cluster *cluster) checkRemoval(gateway, removed *node) error {
	running := cluster.getProcess(gateway)
	return status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, listNames(removed))
}

// upgradeWithoutLastHolder leaves the only replica of a video on the stopped holder of slot 0. The other primaries were replaced
// under release 0.3.0, have repaired another video, and are upgraded after that holder has stopped.
func (cluster *cluster) upgradeWithoutLastHolder() (subject *video, lastHolder *node) {
	subject, lastHolder = cluster.createHotVideo(), cluster.getHolder(0)
	time.Sleep(time.Minute)
	replaced := cluster.getHolders(1, 3, 4, 6, 7)
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) })
	cluster.wipeNodes(replaced...)
	cluster.startNodes(replaced...)
	time.Sleep(time.Minute)
	cluster.createHotVideo()
	time.Sleep(time.Minute)
	cluster.crashNodes(lastHolder)
	cluster.failSteps(func(step) bool { return false })
	for _, member := range replaced {
		cluster.requireRecords(member, subject, 0)
		cluster.storeLegacyGroupState(member)
		cluster.crashNodes(member)
	}
	cluster.startNodes(replaced...)
	time.Sleep(time.Minute)
	return subject, lastHolder
}

func TestUpgradeWithoutLastHolderKeepsGroupUnassessed(t *testing.T) {
	for name, changeCluster := range map[string]func(*cluster){
		"no further change": func(*cluster) {},
		"restart": func(cluster *cluster) {
			running := cluster.listRunningNodes()
			cluster.crashNodes(running...)
			cluster.startNodes(running...)
		},
		"drain": func(cluster *cluster) { cluster.drainNodes(cluster.getHolders(3, 6)...) },
		"repair delay": func(cluster *cluster) {
			cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(cluster.getHolder(0))}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				gateway := cluster.getSpareNode(1)
				subject, lastHolder := cluster.upgradeWithoutLastHolder()
				changeCluster(cluster)
				time.Sleep(2 * time.Minute)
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
				cluster.requireSuccess(cluster.readVideo(gateway, subject))
			})
		})
	}
}

// The running nodes have the same state as after a finished repair: see journal/bugs/upgrades/stopped-upgrade-blocks-listing.md.
func TestListingFailsAfterUpgradeWithoutLastHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, lastHolder := cluster.upgradeWithoutLastHolder()
		gateway := cluster.getSpareNode(0)
		if ids, err := cluster.listVideos(gateway, 10); err == nil || !strings.Contains(err.Error(), lastHolder.name) {
			t.Errorf("listedCount=%d err=%v, expected an error that names node=%s", len(ids), err, lastHolder.name)
		}
		cluster.startNodes(lastHolder)
		time.Sleep(10 * time.Minute)
		cluster.expectListed(gateway, subject)
	})
}
