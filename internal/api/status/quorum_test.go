package status

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// holderFaults is what happened to a holder after the group's only video was acknowledged on its primaries.
type holderFaults struct {
	isStopped, isReplaced, hasFailedVolume, hasStalledDisk, hasEmptyQueue bool
}

// faultOutcome has the true state of that video, and the verdicts.
type faultOutcome struct {
	hasReachableReplica, hasUnreachableReplica bool
	cluster                                    Cluster
	removalErr                                 error // For the current holder of slot 0.
}

// assessFaults calls getFaults once per holder of group 0. A moving slot's replica is still on its previous holder.
func assessFaults(clusterMap *clustermap.Map, getFaults func(holder) holderFaults) (outcome faultOutcome) {
	statusGroup, removalGroup, reports := listHolders(clusterMap, 0), listHolders(clusterMap, 0), nodeReports{}
	for index, member := range statusGroup.holders {
		faults := getFaults(member)
		isEmpty := faults.isReplaced || !member.isPrevious && clusterMap.Groups[0].Slots[member.slot].Previous != clustermap.NoNode
		hasReplica, isHidden := !isEmpty && clusterMap.GetPrimarySlots(0).Has(member.slot), faults.isStopped || faults.hasFailedVolume || faults.hasStalledDisk
		outcome.hasUnreachableReplica = outcome.hasUnreachableReplica || hasReplica && isHidden
		if faults.isStopped {
			continue
		}
		summary := &wire.Summary{
			IsSynced: true, LacksVideos: isEmpty || isHidden, HasAllVolumes: !faults.hasFailedVolume,
		}
		var report nodeReport
		if hasReplica && !isHidden {
			summary.Hot, summary.HotCount, outcome.hasReachableReplica = wire.Digest{Count: 1, Sum: 1}, 1, true
		}
		if isEmpty && !faults.hasEmptyQueue {
			report.RepairQueue = 1
		}
		if faults.hasFailedVolume {
			report.FailedVolumes = 1
		}
		if faults.hasStalledDisk {
			report.Disks = []Disk{{IsStalled: true}}
		}
		statusGroup.holders[index].summary, removalGroup.holders[index].summary, reports[member.node] = summary, summary, report
	}
	assessGroup := func(group *groupHolders, isRemoved map[clustermap.NodeIndex]bool) []groupHealth {
		health := group.assessHolders(reports, isRemoved)
		videos, _ := group.assessSummaries(reports, health.silentCandidates)
		health.add(videos, 1)
		return []groupHealth{health}
	}
	outcome.cluster.addGroups(peer.View{Map: clusterMap}, assessGroup(statusGroup, nil))
	isRemoved := map[clustermap.NodeIndex]bool{removalGroup.holders[0].node: true}
	outcome.removalErr = checkRemainingRecords(clusterMap, reports, []uint32{0}, assessGroup(removalGroup, isRemoved))
	return outcome
}

// TestDigestsAreNeverSaferThanRecords varies the records of holders that all answer. This test varies the holders.
func TestVerdictsAreNeverSaferThanUnreachableRecords(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 6)
	spareNodes := map[int][]clustermap.NodeIndex{}
	for index, node := range clusterMap.Nodes {
		if _, isHolder := clusterMap.FindSlot(0, clustermap.NodeIndex(index)); !isHolder {
			spareNodes[node.Region] = append(spareNodes[node.Region], clustermap.NodeIndex(index))
		}
	}
	hidingFaults := []holderFaults{{isStopped: true}, {hasFailedVolume: true}, {hasStalledDisk: true}}
	anyFaults := append([]holderFaults{{}, {isReplaced: true}}, hidingFaults...)
	for name, replaced := range map[string]holderFaults{
		"empty queue":  {isReplaced: true, hasEmptyQueue: true},
		"repair queue": {isReplaced: true},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			slots := clusterMap.Groups[0].Slots
			movingSlots := clustermap.SlotSet(rapid.IntRange(0, 1<<len(slots)-1).Draw(t, "movingSlots"))
			for slot := range slots {
				if slots[slot].Previous = clustermap.NoNode; movingSlots.Has(slot) {
					slots[slot].Previous = spareNodes[slot/3][slot%3]
				}
			}
			// Few uniform draws would leave no reachable replica, so each case starts from one that does.
			lastSlot := rapid.IntRange(0, len(slots)-1).Draw(t, "lastSlot")
			changedSlots := rapid.MapOfN(rapid.IntRange(0, len(slots)-1), rapid.Just(true), 0, 4).Draw(t, "changedSlots")
			outcome := assessFaults(clusterMap, func(member holder) holderFaults {
				switch {
				case changedSlots[member.slot]:
					return rapid.SampledFrom(anyFaults).Draw(t, "faults")
				case member.slot == lastSlot && member.isPrevious == movingSlots.Has(lastSlot):
					return rapid.SampledFrom(hidingFaults).Draw(t, "lastHolderFaults")
				case clusterMap.GetPrimarySlots(0).Has(member.slot):
					return replaced
				}
				return holderFaults{}
			})
			if outcome.hasReachableReplica || !outcome.hasUnreachableReplica {
				return
			}
			if outcome.removalErr == nil {
				t.Fatal("the removal was accepted, although every replica is unreachable")
			}
			if outcome.cluster.UnassessedGroups == 0 {
				t.Fatal("unassessedGroups=0, although every replica is unreachable")
			}
		}))
	}
}

func TestVideoQuorumKeepsProvableVerdicts(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	stopped, replaced := holderFaults{isStopped: true}, holderFaults{isReplaced: true}
	for name, testCase := range map[string]struct {
		defaultFaults     holderFaults
		faultsBySlot      map[int]holderFaults
		isRefusalExpected bool
	}{
		"rebuilt region and two stopped machines": {holderFaults{}, map[int]holderFaults{0: stopped, 3: stopped, 6: replaced, 7: replaced, 8: replaced}, false},
		"eight replaced nodes, all reachable":     {replaced, map[int]holderFaults{0: {}}, true},
	} {
		outcome := assessFaults(clusterMap, func(member holder) holderFaults {
			if faults, isListed := testCase.faultsBySlot[member.slot]; isListed {
				return faults
			}
			return testCase.defaultFaults
		})
		if outcome.cluster.UnassessedGroups != 0 || outcome.cluster.Videos != 1 || (outcome.removalErr != nil) != testCase.isRefusalExpected {
			t.Errorf("%s: unassessedGroups=%d videos=%d removalErr=%v", name, outcome.cluster.UnassessedGroups, outcome.cluster.Videos, outcome.removalErr)
		}
	}
}

func TestStatusCoversReplacedNodesWithEmptyQueues(t *testing.T) {
	outcome := assessFaults(placementtest.CreateMap(t, 3, 4), func(member holder) holderFaults {
		return holderFaults{isStopped: member.slot == 0, isReplaced: member.slot != 0, hasEmptyQueue: true}
	})
	if outcome.hasReachableReplica || !outcome.hasUnreachableReplica {
		t.Fatalf("hasReachableReplica=%t hasUnreachableReplica=%t", outcome.hasReachableReplica, outcome.hasUnreachableReplica)
	}
	if outcome.cluster.UnassessedGroups == 0 {
		t.Error("unassessedGroups=0, although every replica is unreachable")
	}
}
