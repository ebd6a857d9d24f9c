package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// blockAudits leaves it to the confirmations and the announcements to inform the caches.
func (cluster *cluster) blockAudits() {
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.DescribeLog) })
}

func (cluster *cluster) listRunningSpareNodes() []*node {
	return cluster.selectNodes(func(member *node) bool {
		return member.process != nil && len(cluster.currentMap.GetNodeGroups(member.index)) == 0
	})
}

// requireCachedOnSpareNodes requires subject in the cache of every running node without a slot.
func (cluster *cluster) requireCachedOnSpareNodes(subject *video) {
	for _, member := range cluster.listRunningSpareNodes() {
		if !cluster.isCached(member, subject) {
			cluster.fail(subject, "node=%s lacks the video in its cache", member.name)
		}
	}
}

func TestDeletionReachesCachesAfterPowerLossOfEveryHolder(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 250 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			simulateLargeCache(t, func(cluster *cluster, subject *video) {
				holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
				time.Sleep(delay)
				cluster.failSteps(func(current step) bool {
					return isRequest(current, wire.Announce) || isRequest(current, wire.PullDeletions, holders...)
				})
				cluster.requireSuccess(cluster.deleteVideo(holders[0], subject))
				cluster.powerOffNodes(holders...)
				time.Sleep(time.Second)
				cluster.setInterceptor(nil)
				time.Sleep(deletionDelay - time.Second)
				cluster.requireNoNodeServes(subject)
			})
		})
	}
}

func TestAuditKeepsCachesWithinFaultBudget(t *testing.T) {
	restartHolder := func(cluster *cluster, slot int) {
		cluster.crashNodes(cluster.getHolder(slot))
		cluster.startNodes(cluster.getHolder(slot))
	}
	restartRemoteHolders := func(cluster *cluster) {
		for slot := 3; slot < 9; slot++ {
			time.Sleep(2 * time.Second)
			restartHolder(cluster, slot)
		}
	}
	for name, injectFaults := range map[string]func(*cluster){
		"region and two machines": func(cluster *cluster) {
			cluster.powerOffNodes(slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(0, 3))...)
		},
		"rolling restart": func(cluster *cluster) {
			for slot := range 9 {
				restartHolder(cluster, slot)
				time.Sleep(time.Second)
			}
		},
		"restart in isolated region": func(cluster *cluster) {
			defer cluster.isolateRegion(0)()
			restartHolder(cluster, 0)
			time.Sleep(3 * deletionDelay)
		},
		"pause during rolling restart": func(cluster *cluster) {
			members := cluster.listRegionNodes(0)
			successor := members[(slices.Index(members, cluster.getHolder(0))+1)%len(members)]
			defer cluster.pauseNode(successor)()
			restartHolder(cluster, 0)
			restartRemoteHolders(cluster)
		},
		"restart in isolated region during rolling restart": func(cluster *cluster) {
			defer cluster.isolateRegion(0)()
			restartHolder(cluster, 0)
			restartRemoteHolders(cluster)
			time.Sleep(deletionDelay)
		},
		"short pause of every holder": func(cluster *cluster) {
			for slot := range 9 {
				defer cluster.pauseNode(cluster.getHolder(slot))()
			}
			time.Sleep(1400 * time.Millisecond)
		},
		"holders that only witnesses reach": func(cluster *cluster) {
			holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
			for _, member := range cluster.listRegionNodes(0) {
				for _, holder := range holders {
					cluster.withLock(func() { member.process.getPeerLocked(holder).health = health.Down })
				}
			}
		},
		"holders that answer only pings": func(cluster *cluster) {
			holders := cluster.getHolders(1, 2, 3, 4, 5, 6, 7, 8)
			cluster.setInterceptor(func(current step) error {
				if isRequest(current, wire.DescribeLog, holders...) {
					return &rpc.RemoteError{Message: "unknown method"}
				}
				return nil
			})
			restartHolder(cluster, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateLargeCache(t, func(cluster *cluster, subject *video) {
				injectFaults(cluster)
				time.Sleep(2 * deletionDelay)
				cluster.requireCachedOnSpareNodes(subject)
			})
		})
	}
}
