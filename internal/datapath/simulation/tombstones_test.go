package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// tombstoneExpiryTime exceeds twice repair's tombstoneRetention.
const tombstoneExpiryTime = 70 * time.Second

// simulateFragmentHolder runs scenario with a cold video and a holder that is no candidate.
func simulateFragmentHolder(t *testing.T, scenario func(cluster *cluster, holder *node, subject *video)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.width = 4
	runSimulation(t, settings, func(cluster *cluster) { scenario(cluster, cluster.getHolder(3), cluster.createColdVideo()) })
}

func TestFragmentHolderKeepsTombstoneUntilEveryCandidateHasIt(t *testing.T) {
	simulateFragmentHolder(t, func(cluster *cluster, holder *node, subject *video) {
		candidate := cluster.getHolder(8)
		cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node == candidate })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(tombstoneExpiryTime)
		cluster.requireRecords(holder, subject, tombstoneRecord)
		cluster.setInterceptor(nil)
		time.Sleep(2 * tombstoneExpiryTime)
		cluster.requireRecords(holder, subject, 0)
		cluster.requireRecords(candidate, subject, tombstoneRecord)
	})
}

func TestFragmentThatReappearsAfterItsTombstoneIsDeletedAgain(t *testing.T) {
	simulateFragmentHolder(t, func(cluster *cluster, holder *node, subject *video) {
		cluster.createColdVideo()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		for range 2 {
			time.Sleep(2 * tombstoneExpiryTime)
			cluster.requireRecords(holder, subject, 0)
			fragment := blobstore.Record{Key: localstore.GetFragmentKey(subject.id, 3), Payload: []byte("delayed")}
			cluster.requireSuccess(cluster.getProcess(holder).dataPath.Local.Blobs.Put([]blobstore.Record{fragment})[0])
		}
		cluster.crashNodes(holder)
		cluster.startNodes(holder)
		time.Sleep(deletionDelay)
		cluster.requireRecords(holder, subject, tombstoneRecord)
	})
}

func TestRestartedFragmentHolderListsNoTombstones(t *testing.T) {
	simulateFragmentHolder(t, func(cluster *cluster, holder *node, subject *video) {
		kept := cluster.createColdVideo()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(tombstoneExpiryTime)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ListRecords) })
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(deletionDelay)
		_, err := cluster.getProcess(holder).dataPath.Local.GetServingEntry(kept.id)
		cluster.requireSuccess(err)
		cluster.setInterceptor(nil)
	})
}

func TestGatewayDeletesItsOwnFragmentWithoutRepair(t *testing.T) {
	simulateFragmentHolder(t, func(cluster *cluster, holder *node, subject *video) {
		cluster.delaySteps(time.Minute, func(current step) bool {
			return isRequest(current, wire.Announce, holder) || isRequest(current, wire.ListRecords)
		})
		cluster.requireSuccess(cluster.deleteVideo(holder, subject))
		time.Sleep(time.Second)
		cluster.requireRecords(holder, subject, tombstoneRecord)
		cluster.finishScenario()
	})
}
