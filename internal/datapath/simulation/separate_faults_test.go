package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// See journal/bugs/deletion/audit-adds-up-separate-faults.md.
func TestAuditKeepsCachesAfterSeparateFaults(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		members, predecessor := cluster.listRegionNodes(0), cluster.getHolder(0)
		resume := cluster.pauseNode(members[(slices.Index(members, predecessor)+1)%len(members)])
		for _, restarted := range [][]*node{cluster.getHolders(6, 7, 8), {predecessor}} {
			cluster.crashNodes(restarted...)
			cluster.startNodes(restarted...)
			time.Sleep(2 * deletionDelay)
		}
		cluster.crashNodes(cluster.getHolders(3, 4, 5)...)
		time.Sleep(2 * deletionDelay)
		cluster.requireCachedOnSpareNodes(subject)
		resume()
		time.Sleep(2 * deletionDelay)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) }) // Only a cache can serve a spare node.
		for _, member := range cluster.listRunningSpareNodes() {
			cluster.requireSuccess(cluster.readVideo(member, subject))
		}
		cluster.requireCachedOnSpareNodes(subject)
	})
}

// The restarted holders and the silent ones are each within the fault budget, so the audit must count them together.
func TestDeletionReachesCachesIfOnlySomeHoldersRestart(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.deleteAndCrashHolders(subject)
		cluster.writeCheckpoints()
		cluster.startNodes(holders[:4]...)
		time.Sleep(deletionDelay - time.Second) // deleteAndCrashHolders has taken the first second.
		cluster.requireNoNodeServes(subject)
	})
}
