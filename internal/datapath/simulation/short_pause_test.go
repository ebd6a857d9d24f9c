package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// See journal/bugs/deletion/paused-senders-confirmed-gap.md.
func TestDeletionDuringShortPauseReachesCachesAfterCut(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.getHolders(3, 4, 5)
		paused := cluster.selectNodes(func(member *node) bool { return member.region == 1 && !slices.Contains(holders, member) })
		heal := cluster.isolateRegion(0)
		time.Sleep(2 * deletionDelay)
		var resumeFunctions []func()
		for _, member := range paused {
			resumeFunctions = append(resumeFunctions, cluster.pauseNode(member))
		}
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Announce, paused...) })
		cluster.requireSuccess(cluster.deleteVideo(holders[0], subject))
		cluster.powerOffNodes(append(cluster.listRegionNodes(2), holders...)...)
		cluster.writeCheckpoints()
		cluster.startNodes(holders...)
		for _, resume := range resumeFunctions {
			resume()
		}
		time.Sleep(deletionDelay)
		cluster.setInterceptor(nil)
		cluster.crashNodes(cluster.getHolders(0, 1, 2)...) // While they run, every cache drops the video after the cut.
		heal()
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}
