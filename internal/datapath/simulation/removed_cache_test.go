package simulation

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement"
)

func TestRemovedNodeClosesCacheBeforeReportingRemoval(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		running := cluster.getProcess(gateway)
		cluster.failSteps(func(current step) bool { return current.process == running && current.method == methodFetchMap })
		cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(gateway)}))
		running.maps.current.Store(cluster.getMap()) // HandleMapChange has not run yet.
		if err := running.dataPath.CheckMembership(); err == nil || cluster.isCached(gateway, subject) {
			t.Errorf("err=%v isCached=%t, expected an error and an empty cache", err, cluster.isCached(gateway, subject))
		}
	})
}
