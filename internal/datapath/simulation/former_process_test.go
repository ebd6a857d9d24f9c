package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// runReplacementBeside runs action while another process, on empty disks, has the address of target. The former process
// keeps running, and all its calls fail. Afterwards it has the address again.
func (cluster *cluster) runReplacementBeside(target *node, action func()) {
	time.Sleep(10 * time.Second) // Each millisecond between the two starts covers one round of the former process.
	former, formerDisk := cluster.getProcess(target), target.disk
	cluster.failSteps(func(current step) bool { return current.process == former && current.write == nil })
	cluster.withLock(func() {
		cluster.recordLossLocked(target, "replaced machine")
		target.process, target.disk = nil, memorystore.New(memorystore.Options{})
		cluster.handleTopologyChangeLocked()
	})
	cluster.startNodes(target)
	time.Sleep(10 * time.Second)
	action()
	cluster.withLock(func() {
		cluster.recordLossLocked(target, "removed replacement")
		cluster.stopNodesLocked(true, []*node{target})
	})
	time.Sleep(5 * time.Minute) // The former process has run the later rounds.
	cluster.withLock(func() {
		target.process, target.disk, target.isPoweredOff = former, formerDisk, false
		cluster.handleTopologyChangeLocked()
	})
}

// The former process has never met its replacement, which has acknowledged a tombstone from its slot.
func TestFormerProcessThatRegainsItsAddressCatchesUpBeforeItCounts(t *testing.T) {
	for name, failedMethod := range map[string]uint8{"by a round": uint8(wire.ReadTombstones), "by a lookup": uint8(wire.Summarize)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulation(t, getUnfinalizedSettings(), func(cluster *cluster) {
				kept, deleted, target := cluster.createHotVideo(), cluster.createHotVideo(), cluster.getHolder(0)
				cluster.runReplacementBeside(target, func() { cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), deleted)) })
				cluster.failSteps(func(current step) bool {
					receivers := []*node{target}
					return isTombstoneTransfer(current, receivers) || isDeletionTransfer(current, receivers) || current.method == failedMethod
				})
				former := cluster.getProcess(target).dataPath
				former.Freshness.UpdateState((*freshness.State).RecordGap) // As its first pull of a deletion log would.
				former.HandleRecovery(cluster.getHolder(1).name)
				for range 10 {
					time.Sleep(time.Second)
					_ = cluster.readVideo(target, kept) // It starts a lookup, whose outcome does not matter.
				}
				if former.Local.Groups.IsSynced(0) {
					cluster.fail(nil, "node=%s counts as synced with records=%v of a video whose tombstone its replacement has acknowledged",
						target.name, cluster.getRecords(target, deleted))
				}
				expectNoBytes(cluster, target, deleted)
				cluster.finishScenario()
				if time.Sleep(5 * time.Second); !former.Local.Groups.IsSynced(0) {
					t.Errorf("node=%s has not caught up", target.name)
				}
			})
		})
	}
}
