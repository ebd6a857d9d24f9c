package upload

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// destination is a group, and the slots of it that receive an upload, under one map.
type destination struct {
	view    peer.View
	group   uint32
	targets clustermap.SlotSet // Empty if the group is not usable.
}

// selectDestination chooses among the responsive ones of candidates, without the stalled ones if the others suffice.
func selectDestination(view peer.View, group uint32, candidates clustermap.SlotSet) destination {
	isDurable := func(slots clustermap.SlotSet) bool { return view.AreReplicasDurable(group, slots) }
	usable := view.SkipStalled(group, view.GetResponsiveSlots(group, candidates), isDurable)
	return destination{view, group, chooseTargets(view.Map, group, usable)}
}

func (chosen destination) checkUsable() error {
	if chosen.targets != 0 {
		return nil
	}
	var failures peer.Failures
	failures.AddUnresponsive(chosen.view, chosen.group, chosen.view.GetCandidateSlots())
	return failures.WrapError(chosen.view.Map, ErrNotDurable)
}

func (chosen destination) getNode(slot int) clustermap.NodeIndex {
	return chosen.view.GetNode(chosen.group, slot)
}

func (chosen destination) isDurable(slots clustermap.SlotSet) bool {
	return chosen.view.AreReplicasDurable(chosen.group, slots)
}

// recordStalls makes later operations avoid the holders of slots, for which an upload has stopped waiting.
func (chosen destination) recordStalls(slots clustermap.SlotSet) {
	for slot := range slots.All() {
		chosen.view.RecordStatus(chosen.getNode(slot), wire.StatusStalled)
	}
}
