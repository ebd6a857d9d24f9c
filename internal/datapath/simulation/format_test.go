package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// finalizeUpgrade publishes the map that `coralreel cluster upgrade` commits. Like any other map, it reaches each
// running node within two controller intervals, and in a random order.
func (cluster *cluster) finalizeUpgrade() {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	next := cluster.currentMap.RaiseFormatVersion(clustermap.NewestFormatVersion)
	cluster.traceLocked(nil, "finalize the upgrade: formatVersion=%d", next.FormatVersion)
	cluster.publishMapLocked(next)
}

func TestFinalizedFormatVersionReachesEveryNode(t *testing.T) {
	t.Parallel()
	settings := settings{
		width: 3, machinesPerRegion: 3, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife,
		formatVersion: clustermap.MinFormatVersion,
	}
	runSimulation(t, settings, func(cluster *cluster) {
		requireAllowed := func(expected bool) {
			for _, member := range cluster.listNodes() {
				view := cluster.getProcess(member).dataPath.Network.GetView()
				if actual := view.AllowsFormat(clustermap.NewestFormatVersion); actual != expected {
					cluster.t.Errorf("node=%s: AllowsFormat=%v, expected %v", member.name, actual, expected)
				}
			}
		}
		requireAllowed(false)
		cluster.finalizeUpgrade()
		time.Sleep(3 * controllerInterval)
		requireAllowed(true)
	})
}
