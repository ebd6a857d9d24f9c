package controller

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// planChange returns the map that request leads to, and its summary. The map is current itself if nothing changes.
func planChange(current *clustermap.Map, request protocol.ChangeRequest, round *pollRound) (*clustermap.Map, protocol.ChangePlan, error) {
	change, err := convertChange(current, request)
	if err != nil {
		return nil, protocol.ChangePlan{}, err
	}
	change.FreeBytes, change.IsSilent = round.freeBytes, round.findSilentNodes(current)
	change.StoredBytes, change.PersistedEpochs = round.storedBytes, round.mergePersistedEpochs(current)
	changesPlacement := len(change.Add)+len(change.Drain)+len(change.Remove)+len(change.Weights) > 0 ||
		change.RebuildRegion != "" || change.Grow || change.Hold || change.MinGroupCount != 0
	hasOtherChanges := changesPlacement || request.IsDemotionPaused != nil
	hasMemberChange := request.CountMemberChanges() > 0
	switch {
	case request.Rebalance != nil && (hasOtherChanges || hasMemberChange || request.HasSettings() || len(request.SetURLs)+len(request.SettingsNodes) > 0):
		return nil, protocol.ChangePlan{}, errors.New("rebalance cannot be combined with another change")
	case request.CountMemberChanges() > 1, hasMemberChange && (hasOtherChanges || request.HasSettings() || len(request.SetURLs) > 0):
		return nil, protocol.ChangePlan{}, errors.New(
			"set_addresses, add_controller, move_controller and remove_controller cannot be combined with another change")
	case request.Cell != nil && (len(change.Add) == 0 || change.RebuildRegion != ""):
		return nil, protocol.ChangePlan{}, errors.New("cell needs add, and cannot be combined with rebuild_region")
	case request.HasSettings() && (hasOtherChanges || len(request.SetURLs) > 0):
		return nil, protocol.ChangePlan{}, errors.New("settings cannot be combined with another change")
	case request.Settings.HasLiveKeys():
		return planSettingChange(current, request)
	case len(request.SettingsNodes) > 0:
		return nil, protocol.ChangePlan{}, errors.New("settings_nodes (--node) needs settings other than stripe.width")
	case len(request.SetURLs) > 0 && hasOtherChanges:
		return nil, protocol.ChangePlan{}, errors.New("set_urls cannot be combined with another change")
	case request.Rebalance != nil:
		return planRebalance(current, *request.Rebalance, round)
	case hasMemberChange:
		return planMemberChange(current, request.MemberChange)
	case len(request.SetURLs) > 0:
		return planURLChange(current, request.SetURLs)
	case !hasOtherChanges && !request.HasSettings():
		return nil, protocol.ChangePlan{}, errors.New("the change is empty: set add, drain, remove, rebuild_region, min_group_count, grow, rebalance, " +
			"set_urls, set_weights, set_addresses, add_controller, move_controller, remove_controller, settings or is_demotion_paused")
	}
	next := current
	var plan, join placement.Plan
	if changesPlacement || change.UploadWidth != nil {
		if plan, err = placement.PlanChange(current, change); err != nil {
			return nil, protocol.ChangePlan{}, err
		}
		if err := placement.CheckMergeSpace(current, plan.Map, change); err != nil {
			return nil, protocol.ChangePlan{}, err
		}
		if !plan.IsEmpty() {
			next = plan.Map
		}
		if len(change.Add)+len(change.Drain)+len(change.Remove) > 0 || change.Grow {
			if join, err = placement.PlanJoin(plan.Map, change); err != nil {
				return nil, protocol.ChangePlan{}, err
			}
		}
	}
	if request.IsDemotionPaused != nil && *request.IsDemotionPaused != current.IsDemotionPaused {
		next = next.Clone()
		next.Epoch, next.IsDemotionPaused = current.Epoch+1, *request.IsDemotionPaused
	}
	summary := summarizePlan(current, next, plan, join)
	if request.Hold {
		summary.Hold, err = summarizeHold(current, next, request, round)
	}
	return next, summary, err
}

func summarizeHold(current, next *clustermap.Map, request protocol.ChangeRequest, round *pollRound) (*protocol.HoldPlan, error) {
	request.Hold = false
	_, alternative, err := planChange(current, request, round)
	summary := &protocol.HoldPlan{MovedShareWithoutHold: alternative.MovedShare}
	summary.HeldNodeCount, summary.MinCellSize = placement.DescribeHeldCell(next)
	return summary, err
}

// convertChange normalizes the spaces and the letter case of the names in request.
func convertChange(current *clustermap.Map, request protocol.ChangeRequest) (placement.Change, error) {
	change := placement.Change{RebuildRegion: matchName(request.RebuildRegion, current.Regions[:]), Grow: request.Grow, MinGroupCount: request.MinGroupCount}
	change.Cell, change.UploadWidth = request.Cell, request.Settings.GetStripeWidth()
	change.AcceptsDataLoss, change.Hold = request.AcceptDataLoss, request.Hold
	nodeNames := listNodeNames(current)
	for _, name := range request.Drain {
		change.Drain = append(change.Drain, matchName(name, nodeNames))
	}
	for _, name := range request.Remove {
		change.Remove = append(change.Remove, matchName(name, nodeNames))
	}
	var err error
	change.Weights, err = convertWeights(current, nodeNames, request.SetWeights)
	if err != nil {
		return change, err
	}
	for _, node := range request.Add {
		spec := placement.NodeSpec{
			Name: strings.TrimSpace(node.Name), Region: matchName(node.Region, current.Regions[:]), Machine: matchName(node.Machine, current.Machines),
			Weight: node.Weight, URL: strings.TrimSpace(node.URL), AdminURL: strings.TrimSpace(node.AdminURL),
			Endpoint: clustermap.Endpoint{Address: strings.TrimSpace(node.Address), ExternalAddress: strings.TrimSpace(node.ExternalAddress)},
		}
		if _, _, err := net.SplitHostPort(spec.Address); err != nil {
			return change, fmt.Errorf("node=%q has address=%q, expected HOST:PORT", spec.Name, spec.Address)
		}
		if _, _, err := net.SplitHostPort(spec.ExternalAddress); err != nil && spec.ExternalAddress != "" {
			return change, fmt.Errorf("node=%q has external_address=%q, expected HOST:PORT", spec.Name, spec.ExternalAddress)
		}
		change.Add = append(change.Add, spec)
	}
	return change, nil
}

func convertWeights(current *clustermap.Map, nodeNames []string, weightsByName map[string]uint32) (map[clustermap.NodeIndex]uint32, error) {
	weights := map[clustermap.NodeIndex]uint32{}
	for name, weight := range weightsByName {
		index, err := findMemberNode(current, nodeNames, name)
		switch {
		case err != nil:
			return nil, err
		case weight == 0:
			return nil, fmt.Errorf("node=%q cannot have weight=0: to empty it, use `coralreel cluster drain`", name)
		case weights[index] != 0:
			return nil, fmt.Errorf("node=%q is named twice", name)
		}
		weights[index] = weight
	}
	return weights, nil
}

// matchName returns the element of known that equals name apart from spaces and letter case, else the trimmed name.
func matchName(name string, known []string) string {
	name = strings.TrimSpace(name)
	match := name
	for _, candidate := range known {
		if candidate == name {
			return name
		}
		if strings.EqualFold(candidate, name) {
			match = candidate
		}
	}
	return match
}

// summarizePlan counts the moves of join, which follows plan once the added nodes have started, as deferred ones.
func summarizePlan(current, next *clustermap.Map, plan, join placement.Plan) protocol.ChangePlan {
	summary := protocol.ChangePlan{
		Epoch: current.Epoch, NextEpoch: next.Epoch, Nodes: []protocol.NodeChange{},
		MoveCount: len(plan.Moves), DeferredMoveCount: plan.DeferredMoveCount, AddedGroupCount: plan.AddedGroupCount + join.AddedGroupCount,
		ChangedSettings: listSettingChanges(current, next), MergedCells: map[int]int{},
		ChangedFields: listFieldChanges(current, next),
	}
	if !join.IsEmpty() {
		summary.DeferredMoveCount = len(join.Moves) + join.DeferredMoveCount
	}
	for node := range clustermap.NodeIndex(len(current.Nodes)) {
		if before, after := current.GetNodeSide(node), next.GetNodeSide(node); after != before {
			summary.MergedCells[before] = after
		}
	}
	summary.NewCellCount = max(0, countCellsWithGroups(cmp.Or(join.Map, next))-countCellsWithGroups(current))
	slotCount := 0
	for _, group := range current.Groups {
		slotCount += len(group.Slots)
	}
	summary.MovedShare = float64(summary.MoveCount+summary.DeferredMoveCount) / float64(slotCount)
	changes := make([]protocol.NodeChange, len(next.Nodes))
	for _, move := range slices.Concat(plan.Moves, join.Moves) {
		changes[move.From].LostSlotCount++
		changes[move.To].GainedSlotCount++
	}
	for index, change := range changes {
		change.Name, change.NewState = next.Nodes[index].Name, next.Nodes[index].DescribeState()
		if index < len(current.Nodes) {
			change.OldState = current.Nodes[index].DescribeState()
		}
		if change.OldState != change.NewState || change.GainedSlotCount+change.LostSlotCount > 0 {
			summary.Nodes = append(summary.Nodes, change)
		}
	}
	return summary
}

func countCellsWithGroups(m *clustermap.Map) int {
	hasGroups := map[int]bool{}
	for group := range uint32(len(m.Groups)) {
		hasGroups[m.GetGroupSide(group)] = true
	}
	return len(hasGroups)
}
