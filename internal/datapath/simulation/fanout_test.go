package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check the tree in which the gateways of a viral video share its bytes.

// simulateViralRead has six gateways read a video of one chunk, one after another. Before the fourth, it
// calls inject with the first, which is the parent of the later ones. It returns the requests by node.
func simulateViralRead(t *testing.T, isCold bool, inject func(cluster *cluster, parent *node)) (sourceCount, parentCount int) {
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.cacheBytes = 9, 16<<20
	runSimulation(t, settings, func(cluster *cluster) {
		viral, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, videoid.ChunkBytes)
		cluster.requireSuccess(err)
		if isCold {
			cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), viral))
		}
		holders := cluster.getHolders(0, 1, 2)
		gateways := cluster.selectNodes(func(member *node) bool { return member.region == 0 && !slices.Contains(holders, member) })
		for _, gateway := range gateways[:3] {
			cluster.requireSuccess(cluster.readVideo(gateway, viral))
		}
		inject(cluster, gateways[0])
		requests := cluster.recordSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) }, func() {
			for _, gateway := range gateways[3:] {
				requireReadWithin(cluster, gateway, viral, 500*time.Millisecond)
			}
		})
		for _, request := range requests {
			switch request.node {
			case holders[0]:
				sourceCount++
			case gateways[0]:
				parentCount++
			}
		}
	})
	return sourceCount, parentCount
}

func TestLaterGatewaysReadFromTheirParent(t *testing.T) {
	t.Parallel()
	if sourceCount, parentCount := simulateViralRead(t, false, func(*cluster, *node) {}); sourceCount != 3 || parentCount != 3 {
		t.Errorf("sourceCount=%d parentCount=%d, expected a redirect and a read for each of 3 gateways", sourceCount, parentCount)
	}
}

func TestFirstGatewayResolvesForTheLaterOnes(t *testing.T) {
	t.Parallel()
	if sourceCount, resolverCount := simulateViralRead(t, true, func(*cluster, *node) {}); sourceCount != 3 || resolverCount != 3 {
		t.Errorf("sourceCount=%d resolverCount=%d, expected one request to each from each of 3 gateways", sourceCount, resolverCount)
	}
	crash := func(cluster *cluster, resolver *node) { cluster.crashNodes(resolver) }
	if sourceCount, _ := simulateViralRead(t, true, crash); sourceCount < 3 {
		t.Errorf("after a crash of the resolver: sourceCount=%d", sourceCount)
	}
}

func TestGatewayReturnsToTheSourceAfterAFailedParent(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*cluster, *node){
		"evicted": func(cluster *cluster, parent *node) { cluster.getProcess(parent).dataPath.Cache.Clear() },
		"paused":  func(cluster *cluster, parent *node) { time.AfterFunc(3*time.Second, cluster.pauseNode(parent)) },
	} {
		if sourceCount, _ := simulateViralRead(t, false, inject); sourceCount != 6 {
			t.Errorf("%s: sourceCount=%d, expected a redirect and a repetition for each of 3 gateways", name, sourceCount)
		}
	}
}
