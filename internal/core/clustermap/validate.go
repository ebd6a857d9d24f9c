package clustermap

import (
	"errors"
	"fmt"
	"slices"
)

// Validate checks the invariants in the package comment, and that every index
// is in range. It is not a query: the map may still be modified afterwards.
func (m *Map) Validate() error {
	for _, validate := range []func() error{m.validateHeader, m.validateMembers, m.validateGroups, m.validateSettings, m.validateExchanges} {
		if err := validate(); err != nil {
			return fmt.Errorf("invalid cluster map: epoch=%d: %w", m.Epoch, err)
		}
	}
	return nil
}

func (m *Map) validateHeader() error {
	if m.ClusterID == "" {
		return errors.New("cluster ID is empty")
	}
	if m.UploadWidth < MinWidth || m.UploadWidth > MaxWidth {
		return fmt.Errorf("width=%d is outside [%d, %d]", m.UploadWidth, MinWidth, MaxWidth)
	}
	for index, region := range m.Regions {
		if region == "" || slices.Contains(m.Regions[:index], region) {
			return fmt.Errorf("regions=%q must be %d distinct, non-empty names", m.Regions, RegionCount)
		}
	}
	if weights := m.GatewayWeights; len(weights) > 0 && (len(weights) > m.countCells() || slices.Max(weights) == 0) {
		return fmt.Errorf("the %d gateway weights need a cell each and a positive sum", len(weights))
	}
	return m.FormatVersion.Validate()
}

func (m *Map) validateMembers() error {
	names := make(map[string]struct{}, len(m.Nodes)+len(m.Controllers))
	validateProcess := func(name string, region int) error {
		if _, isDuplicate := names[name]; isDuplicate || name == "" {
			return fmt.Errorf("process name=%q is empty or not unique", name)
		}
		names[name] = struct{}{}
		if region < 0 || region >= RegionCount {
			return fmt.Errorf("process %q: region=%d is outside [0, %d)", name, region, RegionCount)
		}
		return nil
	}
	firstNodeByMachine := make([]*Node, len(m.Machines))
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if err := validateProcess(node.Name, node.Region); err != nil {
			return err
		}
		if err := m.validateNode(node, firstNodeByMachine); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
	}
	for _, controller := range m.Controllers {
		if err := validateProcess(controller.Name, controller.Region); err != nil {
			return err
		}
	}
	return nil
}

func (m *Map) validateNode(node *Node, firstNodeByMachine []*Node) error {
	switch {
	case node.Machine < 0 || node.Machine >= len(m.Machines):
		return fmt.Errorf("machine=%d is outside [0, %d)", node.Machine, len(m.Machines))
	case node.Cell < 0 || node.Cell >= len(m.Nodes):
		return fmt.Errorf("cell=%d is outside [0, %d)", node.Cell, len(m.Nodes))
	case node.State > StateRemoved:
		return fmt.Errorf("state=%d is unknown", node.State)
	case node.ResumesDraining && node.State != StateDown:
		return fmt.Errorf("resumesDraining is set with state=%s", node.State)
	case node.HasIdentity() && (!m.AllowsFormat(FormatVersion4) || node.DiskID == 0 || node.DiskEpoch > m.Epoch):
		return fmt.Errorf("diskEpoch=%d needs formatVersion=%d and a disk ID, and must not exceed the epoch", node.DiskEpoch, FormatVersion4)
	case node.GrowsOnJoin && (!node.IsJoining || !m.AllowsFormat(FormatVersion4)):
		return fmt.Errorf("growsOnJoin needs a joining node and formatVersion=%d", FormatVersion4)
	case node.Weight == 0:
		return errors.New("weight is 0")
	}
	if first := firstNodeByMachine[node.Machine]; first == nil {
		firstNodeByMachine[node.Machine] = node
	} else if first.Region != node.Region {
		return fmt.Errorf("machine %q is also in region %q", m.Machines[node.Machine], m.Regions[first.Region])
	}
	return nil
}

func (m *Map) validateGroups() error {
	lastGroupByMachine := make([]*Group, len(m.Machines))
	acceptsUploads := false
	for index := range m.Groups {
		group := &m.Groups[index]
		if err := m.validateGroup(group, lastGroupByMachine); err != nil {
			return fmt.Errorf("group %d: %w", index, err)
		}
		acceptsUploads = acceptsUploads || group.UploadWeight > 0
	}
	if !acceptsUploads {
		return fmt.Errorf("none of %d groups has a positive upload weight", len(m.Groups))
	}
	return nil
}

func (m *Map) validateGroup(group *Group, lastGroupByMachine []*Group) error {
	width, minWidth := group.GetWidth(), m.UploadWidth
	if group.UploadWeight == 0 {
		minWidth = MinWidth
	}
	if len(group.Slots) != RegionCount*width || width < minWidth || width > m.UploadWidth {
		return fmt.Errorf("slotCount=%d, expected %d times a width in [%d, %d]",
			len(group.Slots), RegionCount, minWidth, m.UploadWidth)
	}
	if group.UnmovedSlots>>len(group.Slots) != 0 {
		return fmt.Errorf("unmovedSlots=%b must fit slotCount=%d", group.UnmovedSlots, len(group.Slots))
	}
	if group.WasExchanged && !m.AllowsFormat(FormatVersion4) {
		return fmt.Errorf("exchanges need formatVersion=%d", FormatVersion4)
	}
	if group.Created > group.Version || group.Version > m.Epoch {
		return fmt.Errorf("created=%d, version=%d and epoch=%d are not in ascending order", group.Created, group.Version, m.Epoch)
	}
	for region := range RegionCount {
		for index := region * width; index < (region+1)*width; index++ {
			slot := group.Slots[index]
			err := m.validateHolder(group, region, slot.Node, lastGroupByMachine)
			if err == nil && slot.Previous != NoNode {
				err = m.validateHolder(group, region, slot.Previous, lastGroupByMachine)
			}
			if err != nil {
				return fmt.Errorf("slot %d: %w", index, err)
			}
		}
	}
	return nil
}

func (m *Map) validateHolder(group *Group, region int, holder NodeIndex, lastGroupByMachine []*Group) error {
	if !m.hasNode(holder) {
		return fmt.Errorf("node=%d is outside [0, %d)", holder, len(m.Nodes))
	}
	node := &m.Nodes[holder]
	if node.Region != region || node.Cell != group.Cell {
		return fmt.Errorf("node %q has region=%d cell=%d, expected region=%d cell=%d",
			node.Name, node.Region, node.Cell, region, group.Cell)
	}
	if lastGroupByMachine[node.Machine] == group {
		return fmt.Errorf("node %q shares machine %q with another holder", node.Name, m.Machines[node.Machine])
	}
	lastGroupByMachine[node.Machine] = group
	return nil
}
