package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxRoundTasks bounds a round to seconds, so that newer and worse damage is not queued behind it.
const maxRoundTasks = 16384

// taskSet collects the tasks of one round.
type taskSet struct {
	mutex sync.Mutex
	tasks map[videoid.ID]task
}

func (set *taskSet) add(found task) error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, isKnown := set.tasks[found.id]; !isKnown {
		set.tasks[found.id] = found
	}
	if len(set.tasks) >= maxRoundTasks {
		return errEnoughFound
	}
	return nil
}

func (set *taskSet) isFull() bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.tasks) >= maxRoundTasks
}

// findTasks compares the groups, those with the fewest responsive holders first.
func (repairer *Repairer) findTasks(ctx context.Context, current *summaryRound) []task {
	view, set := current.view, &taskSet{tasks: map[videoid.ID]task{}}
	groups := slices.DeleteFunc(slices.Clone(current.groups), func(group uint32) bool {
		return !view.HoldsSlotIn(group, view.GetAllSlots()) || !repairer.Local.Groups.IsReady(group)
	})
	holderCounts := map[uint32]int{}
	for _, group := range groups {
		holderCounts[group] = view.GetResponsiveSlots(group, view.GetAllSlots()).Count()
	}
	slices.SortStableFunc(groups, func(left, right uint32) int { return cmp.Compare(holderCounts[left], holderCounts[right]) })
	isFilled := make([]bool, len(groups))
	forEach(ctx, groups, maxConcurrentGroups, func(index int, group uint32) {
		if set.isFull() {
			return
		}
		foundCount, err := repairer.findGroupTasks(ctx, current, group, set)
		isFilled[index] = err == nil && foundCount == 0
	})
	var ends []placement.MoveEnd
	for index, group := range groups {
		if slot, _ := view.FindSlot(group, view.Self); isFilled[index] && view.Groups[group].Slots[slot].Previous != clustermap.NoNode {
			ends = append(ends, placement.MoveEnd{Group: group, Slot: slot, Version: view.Groups[group].Version})
		}
	}
	repairer.reportEnds(&repairer.filledEnds, ends)
	return slices.Collect(maps.Values(set.tasks))
}

// groupScan finds the tasks of one group. A failed comparison does not stop the others.
type groupScan struct {
	repairer *Repairer
	survey   *summaryRound
	group    uint32
	tasks    *taskSet

	foundCount int
	err        error // Joins the errors of all comparisons.
}

// findGroupTasks pulls a group's committed marks, which decide whether a video needs replicas or
// fragments, and then looks for those.
func (repairer *Repairer) findGroupTasks(ctx context.Context, current *summaryRound, group uint32, set *taskSet) (foundCount int, err error) {
	view, scan := current.view, &groupScan{repairer: repairer, survey: current, group: group, tasks: set}
	slot, _ := view.FindSlot(group, view.Self)
	if view.GetCandidateSlots().Has(slot) {
		scan.pullMarks(ctx)
	}
	if view.GetPrimarySlots().Has(slot) {
		scan.findMissingReplicas(ctx)
	}
	if current.isHandoffExpected(group, slot) {
		return scan.foundCount, errors.Join(scan.err, wire.ErrNotReady)
	}
	if len(current.answers[group]) == 0 {
		return 0, wire.ErrFailed
	}
	scan.findMissingFragments(ctx, slot)
	return scan.foundCount, scan.err
}

func (scan *groupScan) pullMarks(ctx context.Context) {
	isMissing := func(entry blobstore.Entry) bool { return !entry.IsCommitted }
	template := comparison{inventory: wire.InventoryMarks, own: wire.InventoryMarks, isMissing: isMissing}
	scan.compareWithPeers(ctx, template, scan.repairer.Local.GetDigest(scan.group, blobstore.KindMark), func(_ clustermap.NodeIndex, ids []videoid.ID) error {
		return errors.Join(scan.repairer.Local.PutMarks(ids)...)
	})
}

func (scan *groupScan) findMissingReplicas(ctx context.Context) {
	isMissing := func(entry blobstore.Entry) bool { return !entry.HasReplica && !entry.IsCommitted }
	template := comparison{inventory: wire.InventoryHot, own: wire.InventoryHot, isMissing: isMissing}
	scan.compareWithPeers(ctx, template, scan.repairer.Local.Summarize(scan.group, scan.survey.takenAt).Hot, func(source clustermap.NodeIndex, ids []videoid.ID) error {
		ids = slices.DeleteFunc(ids, func(id videoid.ID) bool { return localstore.IsInFlight(id, scan.survey.takenAt) })
		return scan.addTasks(task{isReplica: true, source: source}, ids)
	})
}

// findMissingFragments looks for the videos that a peer has a mark of, and slot has no fragment of.
func (scan *groupScan) findMissingFragments(ctx context.Context, slot int) {
	isMissing := func(entry blobstore.Entry) bool { return !clustermap.SlotSet(entry.Fragments).Has(slot) }
	template := comparison{inventory: wire.InventoryMarks, own: wire.InventoryFragments, isMissing: isMissing}
	scan.compareWithPeers(ctx, template, scan.repairer.Local.GetDigest(scan.group, blobstore.KindFragment), func(source clustermap.NodeIndex, ids []videoid.ID) error {
		return scan.addTasks(task{source: source}, ids)
	})
}

// compareWithPeers runs template, of marks or of hot replicas, once for each distinct inventory in
// the survey that is neither empty nor equal to ownDigest.
func (scan *groupScan) compareWithPeers(ctx context.Context, template comparison, ownDigest wire.Digest, onMissing func(source clustermap.NodeIndex, ids []videoid.ID) error) {
	seenDigests := []wire.Digest{ownDigest, {}}
	for _, answer := range scan.survey.answers[scan.group] {
		digest := answer.summary.Marks
		if template.inventory == wire.InventoryHot {
			digest = answer.summary.Hot
		}
		if slices.Contains(seenDigests, digest) || errors.Is(scan.err, errEnoughFound) {
			continue
		}
		seenDigests = append(seenDigests, digest)
		template.group, template.node = scan.group, answer.node
		_, err := scan.repairer.compareInventories(ctx, scan.survey.view, template, func(ids []videoid.ID) error { return onMissing(answer.node, ids) })
		scan.err = errors.Join(scan.err, err)
	}
}

// addTasks adds a copy of template for each of ids, until the round is full.
func (scan *groupScan) addTasks(template task, ids []videoid.ID) error {
	for _, id := range ids {
		template.id = id
		scan.foundCount++
		if err := scan.tasks.add(template); err != nil {
			return err
		}
	}
	return nil
}

// isHandoffExpected reports whether a live previous holder of the slot has fragments to hand over,
// which is far cheaper than rebuilding them. Waiting for the end of the move instead could deadlock:
// that holder keeps its replicas, and so the move open, until the stripe is durable.
func (current *summaryRound) isHandoffExpected(group uint32, slot int) bool {
	view := current.view
	previous := view.Groups[group].Slots[slot].Previous
	if previous == clustermap.NoNode || !view.IsResponsive(previous) || view.Nodes[previous].State == clustermap.StateDown {
		return false
	}
	return !slices.ContainsFunc(current.answers[group], func(answer answer) bool {
		return answer.node == previous && answer.summary.Fragments.Count == 0
	})
}
