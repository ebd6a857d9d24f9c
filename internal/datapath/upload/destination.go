package upload

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// destination is a group, and the slots of it that receive an upload, under one map.
type destination struct {
	view    peer.View
	group   uint32
	targets clustermap.SlotSet // Empty if the group is not usable.
	// hasAbortBacklog is set if the draw rejected a group only for its pending aborts.
	hasAbortBacklog bool
}

// selectDestination chooses among the responsive candidates that are not avoided, without the stalled ones if the others suffice.
func selectDestination(view peer.View, group uint32, isAvoided func(clustermap.NodeIndex) bool) destination {
	candidates := view.GetCandidateSlots(group)
	for slot := range candidates.All() {
		if isAvoided(view.GetNode(group, slot)) {
			candidates = candidates.Without(slot)
		}
	}
	isDurable := func(slots clustermap.SlotSet) bool { return view.AreReplicasDurable(group, slots) }
	usable := view.SkipStalled(group, view.GetResponsiveSlots(group, candidates), isDurable)
	return destination{view: view, group: group, targets: chooseTargets(view.Map, group, usable)}
}

func (chosen destination) checkUsable() error {
	if chosen.targets != 0 {
		return nil
	}
	if chosen.hasAbortBacklog {
		return fmt.Errorf("%w: maxPendingAborts=%d refused uploads are not deleted yet", wire.ErrOverloaded, maxPendingAborts)
	}
	var failures peer.Failures
	failures.AddUnresponsive(chosen.view, chosen.group, chosen.view.GetCandidateSlots(chosen.group))
	return failures.WrapError(chosen.view.Map, ErrNotDurable)
}

func (chosen destination) getNode(slot int) clustermap.NodeIndex {
	return chosen.view.GetNode(chosen.group, slot)
}

func (chosen destination) isDurable(slots clustermap.SlotSet) bool {
	return chosen.view.AreReplicasDurable(chosen.group, slots)
}

// needsSlowTarget reports whether the targets that are not slow are too few to acknowledge an upload.
func (chosen destination) needsSlowTarget() bool {
	slow := chosen.view.GetSlowSlots(chosen.group, chosen.targets)
	return slow != 0 && !chosen.isDurable(chosen.targets&^slow)
}

// canHoldStripe reports whether the group's responsive holders that are not stalled suffice for a durable stripe.
func (chosen destination) canHoldStripe() bool {
	slots := chosen.view.GetAllSlots(chosen.group)
	usable := chosen.view.GetResponsiveSlots(chosen.group, slots) &^ chosen.view.GetStalledSlots(chosen.group, slots)
	return usable == slots || chosen.view.IsStripeDurable(chosen.group, usable)
}

// pingTargets returns those of slots whose holders do not answer, or none if the other targets suffice.
func (chosen destination) pingTargets(ctx context.Context, slots clustermap.SlotSet) (failures peer.Failures) {
	answered := chosen.targets &^ slots
	if chosen.isDurable(answered) {
		return nil
	}
	requests := map[clustermap.NodeIndex]*wire.PingRequest{}
	for slot := range slots.All() {
		requests[chosen.getNode(slot)] = &wire.PingRequest{}
	}
	for reply := range peer.Broadcast(ctx, chosen.view, wire.Ping, requests, peer.Options{Timeout: minWriteTimeout}) {
		if slot, _ := chosen.view.FindSlot(chosen.group, reply.Node); reply.Err != nil {
			failures.SetStatus(reply.Node, peer.GetCallStatus(reply.Err))
		} else if answered = answered.With(slot); chosen.isDurable(answered) {
			return nil
		}
	}
	return failures
}

// getUnconnectedTargets returns the targets that count as responsive only because this node has no connection to them.
func (chosen destination) getUnconnectedTargets() (unconnected clustermap.SlotSet) {
	for slot := range chosen.targets.All() {
		if !chosen.view.IsConnected(chosen.getNode(slot)) {
			unconnected = unconnected.With(slot)
		}
	}
	return unconnected
}
