package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestRemovalCheckUsesRecords(t *testing.T) {
	const noError, tooFewRecords = "^<nil>$", "too few records"
	// Only a cold video is known to the fallback candidates, by its commit marker.
	const unknownVideos = "unreachable or being repaired|" + tooFewRecords
	listPrimaries := func(cluster *cluster) []*node { return cluster.getHolders(0, 1, 3, 4) }
	replaceRegion := func(cluster *cluster) {
		replaced := cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool { return isWrite(current, replaced...) })
		cluster.wipeNodes(replaced...)
		cluster.startNodes(replaced...)
		time.Sleep(10 * time.Second)
	}
	copyAllButOneNode := func(cluster *cluster) []*node {
		dead := cluster.getHolder(8)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startCopies(cluster.selectNodes(func(member *node) bool { return member != dead }))
		return []*node{dead}
	}
	for name, testCase := range map[string]struct {
		injectFaults    func(*cluster) (removed []*node)
		expectedPattern string
	}{
		"running nodes": {listPrimaries, noError},
		"dead machine": {func(cluster *cluster) []*node {
			cluster.wipeNodes(cluster.getHolder(0))
			return cluster.getHolders(0)
		}, noError},
		"dead region while two machines are dead": {func(cluster *cluster) []*node {
			cluster.wipeNodes(slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(0, 3))...)
			return cluster.listRegionNodes(2)
		}, noError},
		"dead machine among copies": {copyAllButOneNode, "confirm-copies"},
		"dead machine among confirmed copies": {func(cluster *cluster) []*node {
			dead := copyAllButOneNode(cluster)
			running := cluster.getProcess(cluster.getSpareNode(0))
			running.dataPath.Local.ConfirmCopies(running.ctx)
			return dead
		}, noError},
		"running nodes immediately after a region failed": {func(cluster *cluster) []*node {
			cluster.powerOffNodes(cluster.listRegionNodes(2)...)
			return listPrimaries(cluster)
		}, tooFewRecords},
		"running nodes while a region is being repaired": {func(cluster *cluster) []*node {
			replaceRegion(cluster)
			return listPrimaries(cluster)
		}, tooFewRecords},
		"stopped nodes while a region is dead": {func(cluster *cluster) []*node {
			cluster.wipeNodes(cluster.listRegionNodes(2)...)
			cluster.crashNodes(listPrimaries(cluster)...)
			return listPrimaries(cluster)
		}, unknownVideos},
		"stopped nodes while a region is being repaired": {func(cluster *cluster) []*node {
			cluster.crashNodes(listPrimaries(cluster)...)
			replaceRegion(cluster)
			return listPrimaries(cluster)
		}, unknownVideos},
		"stopped region while another is dead": {func(cluster *cluster) []*node {
			cluster.wipeNodes(cluster.listRegionNodes(2)...)
			cluster.crashNodes(cluster.listRegionNodes(1)...)
			return cluster.listRegionNodes(1)
		}, unknownVideos},
	} {
		for tier, createVideo := range map[string]func(*cluster) *video{"hot": (*cluster).createHotVideo, "cold": (*cluster).createColdVideo} {
			t.Run(name+"/"+tier, func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					createVideo(cluster)
					time.Sleep(time.Minute)
					// Repair must not make the removal safe by writing to the fallback candidates.
					fallbacks := cluster.getHolders(2, 5)
					cluster.failSteps(func(current step) bool { return isWrite(current, fallbacks...) })
					names := listNames(testCase.injectFaults(cluster)...)
					running := cluster.getProcess(cluster.getSpareNode(0))
					err := status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, names)
					if !regexp.MustCompile(testCase.expectedPattern).MatchString(fmt.Sprint(err)) {
						t.Errorf("names=%v err=%v expectedPattern=%q", names, err, testCase.expectedPattern)
					}
				})
			})
		}
	}
}

func TestRemovalAmongOldCopiesKeepsNewerVideo(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		stopped := cluster.getHolder(0)
		others := cluster.selectNodes(func(member *node) bool { return member != stopped })
		var restores []func()
		for _, member := range others {
			restores = append(restores, cluster.snapshotDisk(member))
		}
		subject := cluster.createHotVideo()
		time.Sleep(time.Minute)
		cluster.requireRecords(stopped, subject, replicaRecord)
		cluster.withLock(func() { subject.content = nil }) // The restores exceed the fault budget, so the oracle must ignore it.
		cluster.crashNodes(cluster.listNodes()...)
		for _, restore := range restores {
			restore()
		}
		cluster.startCopies(others)
		running := cluster.getProcess(others[0])
		if status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, listNames(stopped)) == nil {
			t.Errorf("the removal of node=%s, which has the last replica, was accepted", stopped.name)
		}
	})
}
