package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// deleteAndCrashHolders leaves the deletion of subject only on the disks of the returned nodes.
func (cluster *cluster) deleteAndCrashHolders(subject *video) (holders []*node) {
	unaware := cluster.selectNodes(func(member *node) bool { return len(cluster.currentMap.GetNodeGroups(member.index)) == 0 })
	holders = cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
	cluster.failSteps(func(current step) bool {
		return isRequest(current, wire.Announce, unaware...) || isRequest(current, wire.PullDeletions, holders...)
	})
	cluster.requireSuccess(cluster.deleteVideo(holders[0], subject))
	cluster.crashNodes(holders...)
	time.Sleep(time.Second)
	cluster.setInterceptor(nil)
	return holders
}

// See journal/bugs/deletion/power-loss-after-delete.md for this test and the next.
func TestDeletionReachesCachesWhileEveryHolderStaysDown(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		cluster.deleteAndCrashHolders(subject)
		time.Sleep(deletionDelay - time.Second) // deleteAndCrashHolders has taken the first second.
		cluster.requireNoNodeServes(subject)
	})
}

func TestCheckpointedDeletionOutlivesEveryNodeThatLoggedIt(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.deleteAndCrashHolders(subject)
		cluster.writeCheckpoints()
		cluster.startNodes(holders...)
		time.Sleep(deletionDelay - time.Second) // deleteAndCrashHolders has taken the first second.
		cluster.requireNoNodeServes(subject)
	})
}

// In a ring of 8, no node has all three restarted nodes as senders. They may be the only ones with a tombstone if
// the others were paused. The video is not deleted, so only a gap can make it stale.
func TestLogsOfPausedNodesCountAsMissing(t *testing.T) {
	for _, testCase := range []struct{ pausedIndexes, restartedIndexes []int }{
		{nil, []int{4}}, {[]int{7, 0, 1}, []int{3, 4, 5}}, {[]int{6, 7, 1, 2}, []int{3, 4, 5}},
	} {
		t.Run(fmt.Sprintf("pausedIndexes=%v", testCase.pausedIndexes), func(t *testing.T) {
			simulateLargeCache(t, func(cluster *cluster, subject *video) {
				members := cluster.listRegionNodes(1)
				cluster.crashNodes(cluster.listRegionNodes(2)...)
				heal := cluster.isolateRegion(0)
				var resumeFunctions []func()
				for _, index := range testCase.pausedIndexes {
					resumeFunctions = append(resumeFunctions, cluster.pauseNode(members[index]))
				}
				time.Sleep(2 * deletionDelay)
				for _, index := range testCase.restartedIndexes {
					cluster.crashNodes(members[index])
					cluster.startNodes(members[index])
				}
				for _, resume := range resumeFunctions {
					resume()
				}
				time.Sleep(deletionDelay)
				heal()
				time.Sleep(deletionDelay)
				if testCase.pausedIndexes != nil {
					// The restarted nodes have an empty cache, and have synchronized their records.
					gateways := slices.DeleteFunc(cluster.listRunningNodes(), func(member *node) bool {
						return slices.Contains(testCase.restartedIndexes, slices.Index(members, member))
					})
					cluster.requireLookupBeforeRead(subject, gateways...)
				}
				if gateway := cluster.getSpareNode(0); testCase.pausedIndexes == nil && !cluster.isCached(gateway, subject) {
					cluster.fail(subject, "one restart emptied the cache of gateway=%s", gateway.name)
				}
			})
		})
	}
}

// Only the candidates of regions 1 and 2 get the deletion, and they all lose power. See journal/bugs/deletion/power-loss-after-delete.md.
func TestHolderThatMissedDeletionServesNoReplicaAfterPowerLoss(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, _ *node, subject *video) {
		survivor, informed := cluster.getHolder(0), cluster.getHolders(3, 4, 5, 6, 7, 8)
		uninformed := cluster.selectNodes(func(member *node) bool { return !slices.Contains(informed, member) })
		cluster.failSteps(func(current step) bool {
			return isDeletionTransfer(current, uninformed) || isTombstoneTransfer(current, uninformed)
		})
		cluster.requireSuccess(cluster.deleteVideo(informed[0], subject))
		cluster.powerOffNodes(informed...)
		time.Sleep(time.Second)
		cluster.setInterceptor(nil)
		time.Sleep(deletionDelay)
		violation := cluster.checkNotServed(survivor, subject)
		cluster.startNodes(informed...)
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, survivor, subject)
		knownbug.ExpectFailure(cluster.t, violation)
	})
}
