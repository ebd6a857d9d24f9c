package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// completeWithout marks absent down before its slot can move, and waits for the end of the rebalance.
func (scenario exchangeScenario) completeWithout(absent *node) {
	scenario.crashNodes(absent)
	scenario.requireSuccess(scenario.changeMap(placement.Change{MarkDown: listNames(absent)}))
	scenario.waitForMap(hasNoExchange)
}

// Only the records that the slots' moves have carried can refuse the reads, because the restart empties every log of deletions.
func TestBlocksAndRetentionsCrossCells(t *testing.T) {
	for name, isReached := range map[string]func(exchangeScenario, *clustermap.Map) bool{
		"queued":     func(exchangeScenario, *clustermap.Map) bool { return true },
		"half moved": exchangeScenario.isHalfMoved,
		"split":      func(_ exchangeScenario, current *clustermap.Map) bool { return hasNoExchange(current) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateExchange(t, func(scenario exchangeScenario) {
				absent, gateway := scenario.getGroupHolder(0), scenario.listRegionNodes(1)[0]
				scenario.crashNodes(absent)
				scenario.requireSuccess(scenario.changeMap(placement.Change{MarkDown: listNames(absent)}))
				scenario.waitForMap(func(current *clustermap.Map) bool { return isReached(scenario, current) })
				scenario.requireChange(gateway, scenario.hot, blockChange)
				scenario.requireChange(gateway, scenario.cold, newDeleteChange(time.Hour))
				scenario.waitForMap(hasNoExchange)
				running := scenario.listRunningNodes()
				scenario.powerOffNodes(running...)
				scenario.startNodes(running...)
				scenario.restartWithoutNews([]*node{absent}, scenario.hot, scenario.cold)
				scenario.setInterceptor(nil)
				scenario.restoreNodes()
				time.Sleep(deletionDelay)
				scenario.requireReadOutcome(scenario.hot, videoid.ErrBlocked)
				scenario.requireReadOutcome(scenario.cold, videoid.ErrRetained)
				scenario.requireChange(absent, scenario.hot, unblockChange)
				scenario.requireChange(absent, scenario.cold, restoreChange)
				scenario.finishWithOutcome(scenario.hot, nil)
				scenario.requireReadOutcome(scenario.cold, nil)
			})
		})
	}
}

// The returning holder has the retained video's record from before its restore, and that retention has ended.
func TestFormerHolderOfAnotherCellUndoesNoRestore(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		const retention = 3 * time.Minute
		absent, gateway := scenario.getGroupHolder(0), scenario.listRegionNodes(1)[0]
		scenario.requireChange(gateway, scenario.cold, newDeleteChange(retention))
		scenario.completeWithout(absent)
		scenario.requireChange(gateway, scenario.cold, restoreChange)
		scenario.crashNodes(scenario.listCellNodes(scenario.donor)...)
		time.Sleep(retention)
		scenario.finishWithOutcome(scenario.cold, nil)
	})
}

func TestPinAndHeadsCrossCells(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		scenario.requireSuccess(scenario.pinVideo(scenario.listNodes()[0], scenario.cold, time.Hour, 0))
		scenario.completeWithout(scenario.getGroupHolder(0))
		scenario.finishScenario()
		for slot := range clustermap.CandidateCount {
			if holder := scenario.getGroupHolder(slot); !scenario.getProcess(holder).dataPath.Pins.IsPinned(scenario.cold.id) {
				t.Errorf("node=%s has no pin", holder.name)
			}
		}
		for slot := range clustermap.PrimaryCount {
			if holder := scenario.getGroupHolder(slot); scenario.getRecords(holder, scenario.cold)&replicaRecord == 0 {
				t.Errorf("node=%s has no replica of the pinned video", holder.name)
			}
		}
		scenario.requireHeads(scenario.cold)
	})
}

func TestRemovalOfDownNodeAssessesGroupsThatLeftItsCell(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		absent := scenario.getGroupHolder(0)
		scenario.completeWithout(absent)
		scenario.requireRecords(absent, scenario.hot, replicaRecord)
		gateway := scenario.listRegionNodes(1)[1] // Cell 0 is the receiver.
		scenario.requireSuccess(scenario.checkRemoval(gateway, absent))
		scenario.crashNodes(scenario.listCellNodes(scenario.receiver)...)
		if err := scenario.checkRemoval(gateway, absent); !strings.Contains(fmt.Sprint(err), "are unreachable") {
			t.Errorf("err=%v, expected a refusal, because node=%s may have the last replicas of group=%d", err, absent.name, scenario.group)
		}
		scenario.finishIn(scenario.receiver)
	})
}

// The receiver's groups start again in another cell. The former holder's records then reach their new holders.
func TestFormerHolderReturnsAfterTheReceiverIsAbandoned(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		absent, gateway := scenario.getGroupHolder(0), scenario.listRegionNodes(1)[0]
		scenario.requireSuccess(scenario.deleteVideo(gateway, scenario.cold))
		scenario.completeWithout(absent)
		receivers := scenario.listCellNodes(scenario.receiver)
		scenario.withLock(func() { // The loss exceeds the fault budget, so the oracle must not check the durability of these videos.
			for _, subject := range scenario.videos {
				if scenario.currentMap.Groups[subject.id.GetGroup()].Cell == scenario.receiver && subject != scenario.cold {
					subject.content = nil
				}
			}
			scenario.cold.deletedAt = time.Time{}
		})
		scenario.requireSuccess(scenario.removeSilentCell(receivers[0]))
		time.Sleep(time.Minute)
		scenario.restoreNodes()
		time.Sleep(3 * time.Minute)
		for _, slot := range []int{0, 1, 3, 4, 6, 7} {
			holder := scenario.getGroupHolder(slot)
			scenario.requireRecords(holder, scenario.hot, replicaRecord)
			scenario.requireRecords(holder, scenario.cold, tombstoneRecord)
		}
		scenario.requireReadOutcome(scenario.cold, videoid.ErrDeleted)
	})
}
