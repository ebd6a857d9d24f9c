package simulation

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// diskFault delays the writes of one node, and the requests that read its payloads.
type diskFault struct {
	target           *node
	startsAt, endsAt time.Time
	delay            time.Duration // Zero is a stall until endsAt.
	affectsReads     bool
}

func (fault *diskFault) injectAtStep(current step) error {
	isRead := isRequest(current, wire.ReadShards, fault.target) || isRequest(current, wire.ReadChunks, fault.target) || isRequest(current, wire.Inspect, fault.target)
	isWrite := current.write != nil && current.process.node == fault.target
	switch {
	case time.Now().After(fault.endsAt) || !isWrite && (!isRead || !fault.affectsReads):
	case fault.delay > 0:
		current.process.cluster.countEvent("slow disk operation")
		time.Sleep(fault.delay)
	case isWrite && time.Since(fault.startsAt) >= diskmonitor.StallTimeout: // The store has noticed the stall.
		return blobstore.ErrStalled
	default:
		current.process.cluster.countEvent("stalled disk operation")
		time.Sleep(time.Until(fault.endsAt))
	}
	return nil
}

func (schedule *schedule) injectDiskFault(random *rand.Rand, delay time.Duration) {
	fault := &diskFault{
		target: schedule.chooseNode(random), delay: delay, affectsReads: random.IntN(3) > 0,
		startsAt: time.Now(), endsAt: time.Now().Add(drawDuration(random, maxFaultDuration)),
	}
	schedule.withLock(func() {
		schedule.traceLocked(nil, "%s: diskDelay=%v affectsReads=%t duration=%v", fault.target.name, delay, fault.affectsReads, time.Until(fault.endsAt))
		schedule.diskFaults = append(schedule.diskFaults, fault)
	})
	schedule.addMessageFaults(1, 0, 0)
	time.Sleep(time.Until(fault.endsAt) + 2*delay)
	schedule.addMessageFaults(-1, 0, 0)
}

// slowDownDisk makes a disk about ten or a hundred times slower.
func (schedule *schedule) slowDownDisk(random *rand.Rand) {
	schedule.injectDiskFault(random, chooseElement(random, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond}))
}

func (schedule *schedule) stallDisk(random *rand.Rand) { schedule.injectDiskFault(random, 0) }

// limitBandwidth limits the links between regions, down to a rate at which one chunk takes a second.
func (schedule *schedule) limitBandwidth(random *rand.Rand) {
	schedule.addMessageFaults(1, 0, 0)
	schedule.countEvent("limited links")
	schedule.limitLinks(chooseElement(random, []int64{256 << 10, 2 << 20, 25 << 20}))
	sleepDuringFault(random)
	schedule.limitLinks(0)
	time.Sleep(maxStall) // The queued messages keep their rate.
	schedule.addMessageFaults(-1, 0, 0)
}

// The guard of the drop passes, and the slot moves back while the drop waits for the disk.
func TestBlockedDropDelaysNoMapAndLosesNoFragment(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		original := cluster.getHolder(2)
		var hasBlocked atomic.Bool
		cluster.delaySteps(20*time.Second, func(current step) bool {
			return current.write != nil && current.write.Operation == memorystore.OperationDrop && current.process.node == original &&
				current.write.Keys[0].Kind == blobstore.KindFragment && !hasBlocked.Swap(true)
		})
		cluster.drainNodes(original)
		time.Sleep(4 * time.Second)
		cluster.moveSlotBack(2, original)
		time.Sleep(4 * time.Second)
		if epoch := cluster.getProcess(original).maps.GetMap().Epoch; !hasBlocked.Load() || epoch != cluster.getMap().Epoch {
			cluster.t.Errorf("hasBlocked=%t epoch=%d expectedEpoch=%d", hasBlocked.Load(), epoch, cluster.getMap().Epoch)
		}
		time.Sleep(30 * time.Second)
		cluster.finishScenario()
	})
}
