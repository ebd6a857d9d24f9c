package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// simulateLostStripe runs scenario after the loss of more candidates than the fault budget, and of every fragment of one video.
func simulateLostStripe(t *testing.T, scenario func(cluster *cluster, lost, intact *video, failed []*node)) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = settings.width + clustermap.CandidateCount
	runSimulation(t, settings, func(cluster *cluster) {
		lost := cluster.createColdVideo()
		intact, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Minute)
		cluster.withLock(func() { lost.isDeleteRequested = true }) // It suspends the durability invariant.
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			cluster.corruptRecords(cluster.getHolder(slot), lost, fragmentRecords)
			_, _ = cluster.getLocalStore(slot).ReadFragment(lost.id, slot) // The failed read discards the fragment.
		}
		width := settings.width
		failed := cluster.getHolders(1, 2, width+1, width+2, 2*width+1, 2*width+2)
		cluster.crashNodes(failed...)
		scenario(cluster, lost, intact, failed)
	})
}

func TestMovesFromRemovedNodesEndBesideLostVideo(t *testing.T) {
	simulateLostStripe(t, func(cluster *cluster, lost, intact *video, failed []*node) {
		removal := placement.Change{Remove: listNames(failed...), AcceptsDataLoss: true, IsSilent: map[clustermap.NodeIndex]bool{}}
		for _, member := range failed {
			removal.IsSilent[member.index] = true
		}
		cluster.requireSuccess(cluster.changeMap(removal))
		time.Sleep(5 * time.Minute)
		if slots := cluster.listMovingSlots(); len(slots) > 0 {
			t.Errorf("slots=%v are still moving", slots)
		}
		ids, err := cluster.listVideos(cluster.getHolder(0), 100)
		if err != nil || !slices.Contains(ids, lost.id) || !slices.Contains(ids, intact.id) {
			t.Errorf("listedCount=%d err=%v, expected both videos", len(ids), err)
		}
		cluster.requireRecords(cluster.getHolder(1), intact, replicaRecord)
	})
}

// A node that is only down may return with the fragments, and a read must then find it.
func TestMoveFromNodeThatIsDownWaitsForUnreadableVideo(t *testing.T) {
	simulateLostStripe(t, func(cluster *cluster, _, _ *video, failed []*node) {
		cluster.startNodes(failed[1:]...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(failed[0])}))
		time.Sleep(5 * time.Minute)
		if slots := cluster.listMovingSlots(); !slices.Equal(slots, []int{1}) {
			t.Errorf("movingSlots=%v, expected slot=1", slots)
		}
	})
}
