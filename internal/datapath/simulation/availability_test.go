package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Random schedules accept an error during a fault. These scenarios demand service.

// useEveryOperation uploads, reads and deletes through each gateway.
func useEveryOperation(cluster *cluster, gateways []*node, existing ...*video) {
	for index, gateway := range gateways {
		uploaded, err := cluster.uploadVideo(gateway, uint64(index), smallVideoBytes+index%2*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		for _, subject := range append(existing, uploaded) {
			cluster.requireSuccess(cluster.readVideo(gateways[(index+1)%len(gateways)], subject))
		}
		cluster.requireSuccess(cluster.deleteVideo(gateway, uploaded))
	}
}

func TestServiceContinuesDuringOutage(t *testing.T) {
	outages := map[string]func(*cluster) (heal func()){
		"one link cut":    func(cluster *cluster) func() { return cluster.cutLinks(0, 1) },
		"region isolated": func(cluster *cluster) func() { return cluster.isolateRegion(2) },
		"owner paused":    func(cluster *cluster) func() { return cluster.pauseNode(cluster.getHolder(0)) },
		"region powered off": func(cluster *cluster) func() {
			cluster.powerOffNodes(cluster.listRegionNodes(2)...)
			return func() {}
		},
		"restart without controllers": func(cluster *cluster) func() {
			cluster.withLock(func() { cluster.isControllerDown = true })
			cluster.powerOffNodes(cluster.listNodes()...)
			cluster.startNodes(cluster.listNodes()...)
			return func() {}
		},
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				hot, cold := cluster.createHotVideo(), cluster.createColdVideo()
				heal := startOutage(cluster)
				useEveryOperation(cluster, []*node{cluster.getSpareNode(0), cluster.getSpareNode(1), cluster.getHolder(1), cluster.getHolder(3)}, hot, cold)
				heal()
				cluster.finishScenario()
			})
		})
	}
}

func TestIsolatedRegionServesItsReplicas(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		hot, promoted := cluster.createHotVideo(), cluster.createPromotedVideo()
		defer cluster.isolateRegion(0)()
		for range 20 {
			cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), hot))
			cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), promoted))
			time.Sleep(3 * time.Second)
		}
	})
}

// A node that restarts then needs every remaining candidate for its tombstone quorum.
func TestSurvivorsRestartWithoutRegionAndTwoMachines(t *testing.T) {
	for _, slots := range [][]int{{0, 1}, {0, 3}, {2, 5}} {
		t.Run(fmt.Sprint(slots), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				createVideoOfEachKind(cluster)
				lostNodes := slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(slots...))
				cluster.powerOffNodes(cluster.listNodes()...)
				cluster.startNodes(cluster.selectNodes(func(candidate *node) bool { return !slices.Contains(lostNodes, candidate) })...)
				time.Sleep(2 * downTimeout)
				cluster.checkReads(cluster.getSpareNode(0))
			})
		})
	}
}
