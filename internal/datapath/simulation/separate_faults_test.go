package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// See journal/audit-adds-up-separate-faults.md.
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
		var violation error
		if cluster.checkNotCached(subject) == nil {
			violation = errors.New("every cache was emptied within the fault budget")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// The restarted holders and the silent ones are each within the fault budget, so the audit must count them together.
func TestDeletionReachesCachesIfOnlySomeHoldersRestart(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.deleteAndCrashHolders(subject)
		cluster.writeCheckpoints()
		cluster.startNodes(holders[:4]...)
		time.Sleep(deletionDelay - time.Second) // deleteAndCrashHolders has taken the first second.
		cluster.requireSuccess(cluster.checkNotCached(subject))
	})
}
