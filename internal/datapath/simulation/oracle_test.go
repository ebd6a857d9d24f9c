package simulation

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The oracle enumerates failures by brute force, and shares no code with package durability.
//
// A record that an injected fault has destroyed is the part of "a region plus two machines" that is
// already spent. It counts as if it still existed, on a machine of its own. Whatever the protocols
// delete, the intact and the destroyed records together must survive any region plus two machines,
// so the intact ones survive what remains of that budget.

// recordSet is a set of one video's records: bit i is fragment i, and the highest bits are flags.
// The simulated widths leave those bits unused.
type recordSet uint64

const (
	replicaRecord recordSet = 1 << (61 + iota)
	markerRecord
	tombstoneRecord
	fragmentRecords = replicaRecord - 1
)

func (records recordSet) countFragments() int {
	return bits.OnesCount64(uint64(records & fragmentRecords))
}

func (records recordSet) String() string {
	var names []string
	for index := range clustermap.SlotSet(records).All() {
		if flagIndex := index - bits.TrailingZeros64(uint64(replicaRecord)); flagIndex >= 0 {
			names = append(names, [...]string{"replica", "marker", "tombstone"}[flagIndex])
		} else {
			names = append(names, fmt.Sprint("fragment", index))
		}
	}
	return "{" + strings.Join(names, " ") + "}"
}

// readRecords returns the video's intact records on the node's disk.
func readRecords(member *node, subject *video) recordSet {
	return convertEntry(member.disk.GetIntactEntry(subject.id))
}

func convertEntry(entry blobstore.Entry) recordSet {
	records := recordSet(entry.Fragments)
	if entry.HasReplica {
		records |= replicaRecord
	}
	if entry.IsCommitted {
		records |= markerRecord
	}
	if entry.IsDeleted {
		records |= tombstoneRecord
	}
	return records
}

// machineRecords is what one machine holds of one video.
type machineRecords struct {
	region, machine int
	records         recordSet
}

// layout is what all machines hold of one video.
type layout []machineRecords

func (machines layout) add(region, machine int, records recordSet) layout {
	if records == 0 {
		return machines
	}
	index := slices.IndexFunc(machines, func(other machineRecords) bool { return other.machine == machine })
	if index < 0 {
		return append(machines, machineRecords{region: region, machine: machine, records: records})
	}
	machines[index].records |= records
	return machines
}

// mergeExcept returns the records that remain without a region and the machines at two indexes.
func (machines layout) mergeExcept(region, firstIndex, secondIndex int) (remaining recordSet) {
	for index, machine := range machines {
		if machine.region != region && index != firstIndex && index != secondIndex {
			remaining |= machine.records
		}
	}
	return remaining
}

func (machines layout) mergeAll() recordSet { return machines.mergeExcept(-1, -1, -1) }

// survivesFailures reports whether the records suffice after the loss of any region plus any two machines.
func (machines layout) survivesFailures(isSufficient func(recordSet) bool) bool {
	for region := range clustermap.RegionCount {
		for firstIndex := range machines {
			for secondIndex := range firstIndex + 1 {
				if !isSufficient(machines.mergeExcept(region, firstIndex, secondIndex)) {
					return false
				}
			}
		}
	}
	return isSufficient(machines.mergeAll())
}

func hasAnyOf(expected recordSet) func(recordSet) bool {
	return func(records recordSet) bool { return records&expected != 0 }
}

// readLayoutLocked returns the video's intact records, and the layout that must survive failures.
// That layout leaves out nodes that the map does not list for the group, because no reader asks them.
func (cluster *cluster) readLayoutLocked(subject *video) (intact recordSet, machines layout) {
	slots := cluster.currentMap.Groups[subject.id.GetGroup()].Slots
	for _, member := range cluster.nodes {
		records := readRecords(member, subject)
		intact |= records
		lostRecords, hasLoss := subject.lostRecords[member]
		if hasLoss {
			lostRecords &^= records
			subject.lostRecords[member] = lostRecords
		}
		if slices.ContainsFunc(slots, func(slot clustermap.Slot) bool { return slot.Node == member.index || slot.Previous == member.index }) {
			machines = machines.add(member.region, member.machine, records)
		} else if member.hasFailed {
			lostRecords |= records
		}
		machines = machines.add(member.region, -1-int(member.index), lostRecords)
	}
	return intact, machines
}

func (cluster *cluster) checkAllVideosLocked() {
	for _, subject := range cluster.videos {
		cluster.checkVideoLocked(subject)
	}
}

// checkVideoLocked checks the promises that hold at every instant.
func (cluster *cluster) checkVideoLocked(subject *video) {
	intact, machines := cluster.readLayoutLocked(subject)
	width := cluster.currentMap.GetWidth(subject.id.GetGroup())
	hasStripe := func(records recordSet) bool { return records.countFragments() >= 2*width-3 }
	isReadable := func(records recordSet) bool { return records&replicaRecord != 0 || hasStripe(records) }
	isNewlyCommitted := intact&markerRecord != 0 && !subject.isCommitted
	subject.isCommitted = subject.isCommitted || isNewlyCommitted
	switch {
	case !subject.deletedAt.IsZero() && !machines.survivesFailures(hasAnyOf(tombstoneRecord)):
		cluster.failLocked(subject, "the tombstone of an acknowledged delete would not survive a region plus two machines")
	case subject.isDeleteRequested || subject.content == nil:
	case intact&tombstoneRecord != 0:
		cluster.observeErasureLocked(subject, "an acknowledged video has a tombstone that no client requested")
	case !isReadable(intact):
		cluster.failLocked(subject, "an acknowledged video is lost")
	case !machines.survivesFailures(isReadable):
		cluster.failLocked(subject, "an acknowledged video would not survive a region plus two machines")
	case isNewlyCommitted && !machines.survivesFailures(hasStripe):
		cluster.failLocked(subject, "a stripe was committed that would not survive a region plus two machines")
	case !machines.survivesFailures(hasAnyOf(replicaRecord | markerRecord)):
		cluster.failLocked(subject, "a region plus two machines hold every replica and commit marker, without which nothing lists or repairs the video")
	}
}

// checkFragmentRemainsLocked runs after a handoff. The stripe's slack would hide the loss of one fragment.
func (cluster *cluster) checkFragmentRemainsLocked(subject *video, fragment int) {
	intact, machines := cluster.readLayoutLocked(subject)
	if subject.content != nil && !subject.isDeleteRequested && (intact|machines.mergeAll())&(1<<fragment) == 0 {
		cluster.failLocked(subject, "a handoff dropped the last copy of fragment=%d", fragment)
	}
}

// checkRestartedNodesLocked expects that no process which started after a delete was acknowledged would
// serve the video from its disk, connected or not. An old disk voids this, because its node
// reports as synced despite lost tombstones, on top of the region plus two machines that may be silent.
func (cluster *cluster) checkRestartedNodesLocked() {
	for _, subject := range cluster.acknowledged {
		if subject.deletedAt.IsZero() || cluster.counts["old disk"] > 0 {
			continue
		}
		for _, member := range cluster.nodes {
			running := member.process
			if running == nil || !running.isRunningLocked() || !running.startedAt.After(subject.deletedAt) {
				continue
			}
			entry, err := running.dataPath.Local.GetServingEntry(subject.id)
			if err == nil && (entry.HasReplica || entry.Fragments != 0) && running.dataPath.CheckNotDeleted(subject.id) == nil {
				cluster.failLocked(subject, "node=%s restarted after a delete, and serves the video", member.name)
			}
		}
	}
}

// resetFaultBudget restores the full fault budget: from now on, only intact records count.
func (cluster *cluster) resetFaultBudget() {
	cluster.withLock(func() {
		for _, subject := range cluster.videos {
			clear(subject.lostRecords)
		}
		cluster.checkAllVideosLocked()
	})
}

func TestOracleEvaluatesReplicaLayouts(t *testing.T) {
	testCases := []struct {
		machinesByRegion [clustermap.RegionCount][]int
		isDurable        bool
	}{
		{[...][]int{{0, 1}, {2, 3}, {4}}, true},
		{[...][]int{{0, 1, 2}, {3, 4, 5}, {}}, true},
		{[...][]int{{0, 1}, {2}, {3}}, false},
		{[...][]int{{0, 1, 2}, {3, 4}, {}}, false},
		{[...][]int{{0, 0}, {2, 3}, {4}}, false},
		{[...][]int{{}, {}, {}}, false},
	}
	for _, testCase := range testCases {
		var machines layout
		for region, regionMachines := range testCase.machinesByRegion {
			for _, machine := range regionMachines {
				machines = machines.add(region, machine, replicaRecord)
			}
		}
		if isDurable := machines.survivesFailures(hasAnyOf(replicaRecord)); isDurable != testCase.isDurable {
			t.Errorf("machinesByRegion=%v: isDurable=%t, expected %t", testCase.machinesByRegion, isDurable, testCase.isDurable)
		}
	}
}
