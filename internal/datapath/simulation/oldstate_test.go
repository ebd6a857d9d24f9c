package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// deleteUnderNewerMap moves one candidate slot while its holder and the first region are stopped, deletes a video, and stops every
// node. Then it starts the nodes that have missed both.
func deleteUnderNewerMap(cluster *cluster, change placement.Change) *video {
	deleted, err := cluster.uploadVideo(cluster.getHolder(0), 1, smallVideoBytes)
	cluster.requireSuccess(err)
	time.Sleep(5 * time.Second)
	outdated := append(cluster.listRegionNodes(0), cluster.getHolder(3))
	cluster.crashNodes(outdated...)
	change.MarkDown = listNames(cluster.getHolder(3))
	cluster.requireSuccess(cluster.changeMap(change))
	return deleteAndRestartWith(cluster, deleted, outdated, func() {})
}

// deleteAndRestartWith deletes a video without the oracle's knowledge of the acknowledgement, stops all nodes, calls
// changeDisks, and starts restarted.
func deleteAndRestartWith(cluster *cluster, subject *video, restarted []*node, changeDisks func()) *video {
	time.Sleep(5 * time.Second)
	cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(8), subject))
	cluster.withLock(func() { subject.deletedAt, cluster.isControllerDown = time.Time{}, true })
	cluster.crashNodes(cluster.listNodes()...)
	changeDisks()
	cluster.startNodes(restarted...)
	time.Sleep(time.Minute)
	return subject
}

func checkNotServed(cluster *cluster, deleted *video) error {
	if cluster.readVideo(cluster.getHolder(0), deleted) == nil {
		return errors.New("a restarted node serves a deleted video")
	}
	return nil
}

// The fault budget applies to a group's candidates, so silent nodes without a slot in the group must not block it.
func TestSilentNodesOutsideGroupDoNotBlockRestart(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, err := cluster.uploadVideo(cluster.getHolder(0), 1, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		cluster.withLock(func() { cluster.isControllerDown = true })
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startNodes(append(cluster.listRegionNodes(0), cluster.getHolder(3))...)
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(0), subject))
	})
}

// The restarted nodes have the same disks and messages as in TestSilentNodesOutsideGroupDoNotBlockRestart: see
// journal/bugs/deletion/old-map-served-deleted.md.
func TestOldMapServesNoDeletedVideo(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		knownbug.ExpectFailure(cluster.t, checkNotServed(cluster, deleteUnderNewerMap(cluster, placement.Change{})))
	})
}

func simulateWithoutSpareNodes(t *testing.T, scenario func(*cluster)) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = settings.width
	runSimulation(t, settings, scenario)
}

// The restarted nodes cannot tell this from the loss of a region plus two machines: see journal/bugs/deletion/old-map-served-deleted.md.
func TestOldMapWithoutTheAddedNodeServesNoDeletedVideo(t *testing.T) {
	simulateWithoutSpareNodes(t, func(cluster *cluster) {
		deleted := deleteUnderNewerMap(cluster, placement.Change{Add: []placement.NodeSpec{describeNode("central", 3, 3)}})
		knownbug.ExpectFailure(cluster.t, checkNotServed(cluster, deleted))
	})
}

// Nor this: see journal/bugs/deletion/restore-in-place-served-deleted.md.
func TestBlockSnapshotServesNoDeletedVideo(t *testing.T) {
	simulateWithoutSpareNodes(t, func(cluster *cluster) {
		subject, err := cluster.uploadVideo(cluster.getHolder(0), 1, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		restarted := slices.Concat(cluster.listRegionNodes(0), cluster.getHolders(3))
		knownbug.ExpectFailure(cluster.t, checkNotServed(cluster, deleteAndRestartWith(cluster, subject, restarted, cluster.snapshotDisk(cluster.getHolder(3)))))
	})
}
