package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ExchangePhase is the progress of an Exchange.
type ExchangePhase uint8

// The phases, in their order. The split ends the last one, and removes the exchange from the map.
const (
	// ExchangeQueued means that the donor and the receiver are separate cells.
	ExchangeQueued ExchangePhase = iota
	// ExchangeMerged means that they are one cell, in which every slot is on its group's side.
	ExchangeMerged
	// ExchangeMoving means that Exchange.Groups have the receiver's side, to which their slots move.
	ExchangeMoving
)

// String returns the lower-case name of the phase.
func (phase ExchangePhase) String() string {
	switch phase {
	case ExchangeQueued:
		return "queued"
	case ExchangeMerged:
		return "merged"
	case ExchangeMoving:
		return "moving"
	}
	return fmt.Sprintf("ExchangePhase(%d)", uint8(phase))
}

// Exchange moves groups from one cell to another. The two cells merge, the slots move within that cell, and it splits again.
// So every holder is in its group's cell in every map, and only the planner distinguishes the two. The side of a node or of a
// group is the cell that it would have after a split. spec/cells checks the protocol. It needs FormatVersion4.
type Exchange struct {
	Donor, Receiver int
	// Groups are to move, in ascending order. After a cancellation, they are those that have arrived.
	Groups []uint32
	// SizeBytes is the planned size of Groups in all regions. It is an estimate for the operator.
	SizeBytes int64
	Phase     ExchangePhase
	// IsCancelled means that the other groups return to the donor's side. It implies ExchangeMoving.
	IsCancelled bool
	// MergedAt is the epoch of the merge, or 0 before it.
	MergedAt Epoch
	// DonorNodes and DonorGroups are the donor's side of the merged cell, in ascending order. The rest is the receiver's.
	DonorNodes  []NodeIndex
	DonorGroups []uint32
}

// GetMergedCell returns the cell that both sides share. It is the higher one, so the number of cells stays the same.
func (exchange *Exchange) GetMergedCell() int { return max(exchange.Donor, exchange.Receiver) }

// GetActiveExchange returns the exchange whose cells are merged, or nil.
func (m *Map) GetActiveExchange() *Exchange {
	if len(m.Exchanges) == 0 || m.Exchanges[0].Phase == ExchangeQueued {
		return nil
	}
	return &m.Exchanges[0]
}

// GetNodeSide returns the cell that node has after the active exchange, or its cell if there is none.
func (m *Map) GetNodeSide(node NodeIndex) int {
	if exchange := m.GetActiveExchange(); exchange != nil {
		return exchange.getSide(m.Nodes[node].Cell, containsSorted(exchange.DonorNodes, node))
	}
	return m.Nodes[node].Cell
}

// GetGroupSide returns the cell whose nodes receive the slots of group.
func (m *Map) GetGroupSide(group uint32) int {
	if exchange := m.GetActiveExchange(); exchange != nil {
		return exchange.getSide(m.Groups[group].Cell, containsSorted(exchange.DonorGroups, group))
	}
	return m.Groups[group].Cell
}

func (exchange *Exchange) getSide(cell int, isOnDonorSide bool) int {
	switch {
	case cell != exchange.GetMergedCell():
		return cell
	case isOnDonorSide:
		return exchange.Donor
	}
	return exchange.Receiver
}

// CountCrossingSlots returns the number of slots of group whose current or previous holder is not on the group's side.
func (m *Map) CountCrossingSlots(group uint32) (slotCount int) {
	if exchange := m.GetActiveExchange(); exchange == nil || m.Groups[group].Cell != exchange.GetMergedCell() {
		return 0
	}
	side := m.GetGroupSide(group)
	for _, slot := range m.Groups[group].Slots {
		if m.GetNodeSide(slot.Node) != side || slot.Previous != NoNode && m.GetNodeSide(slot.Previous) != side {
			slotCount++
		}
	}
	return slotCount
}

func containsSorted[T cmp.Ordered](values []T, value T) bool {
	_, isFound := slices.BinarySearch(values, value)
	return isFound
}

func cloneExchanges(exchanges []Exchange) []Exchange {
	clones := slices.Clone(exchanges)
	for index := range clones {
		clone := &clones[index]
		clone.Groups, clone.DonorNodes, clone.DonorGroups = slices.Clone(clone.Groups), slices.Clone(clone.DonorNodes), slices.Clone(clone.DonorGroups)
	}
	return clones
}

func (m *Map) validateExchanges() error {
	if len(m.Exchanges) == 0 {
		return nil
	}
	if !m.AllowsFormat(FormatVersion4) {
		return fmt.Errorf("exchanges need formatVersion=%d", FormatVersion4)
	}
	cellCount, isListed := m.countCells(), make([]bool, len(m.Groups))
	for index := range m.Exchanges {
		exchange := &m.Exchanges[index]
		err := m.validateExchangeFields(exchange, index, cellCount)
		if err == nil && exchange.Phase != ExchangeQueued {
			err = m.validateSides(exchange)
		}
		if err == nil {
			err = m.validateExchangedGroups(exchange, isListed)
		}
		if err != nil {
			return fmt.Errorf("exchange %d: %w", index, err)
		}
	}
	return nil
}

func (m *Map) validateExchangeFields(exchange *Exchange, index, cellCount int) error {
	isQueued := exchange.Phase == ExchangeQueued
	switch {
	case exchange.Donor == exchange.Receiver || min(exchange.Donor, exchange.Receiver) < 0 || exchange.GetMergedCell() >= cellCount:
		return fmt.Errorf("donor=%d and receiver=%d must be distinct cells in [0, %d)", exchange.Donor, exchange.Receiver, cellCount)
	case exchange.Phase > ExchangeMoving || index > 0 && !isQueued:
		return fmt.Errorf("phase=%s is unknown, or follows another exchange", exchange.Phase)
	case exchange.IsCancelled && exchange.Phase != ExchangeMoving:
		return fmt.Errorf("isCancelled is set with phase=%s", exchange.Phase)
	case isQueued != (exchange.MergedAt == 0) || exchange.MergedAt > m.Epoch:
		return fmt.Errorf("mergedAt=%d contradicts phase=%s, or exceeds the epoch", exchange.MergedAt, exchange.Phase)
	case isQueued && len(exchange.DonorNodes)+len(exchange.DonorGroups) > 0:
		return errors.New("it has sides before its merge")
	case exchange.SizeBytes < 0:
		return fmt.Errorf("sizeBytes=%d is negative", exchange.SizeBytes)
	case !areAscendingIndexes(exchange.DonorNodes, len(m.Nodes)) || !areAscendingIndexes(exchange.DonorGroups, len(m.Groups)) ||
		!areAscendingIndexes(exchange.Groups, len(m.Groups)):
		return fmt.Errorf("its lists must ascend within nodeCount=%d and groupCount=%d", len(m.Nodes), len(m.Groups))
	}
	return nil
}

func areAscendingIndexes[T NodeIndex | uint32](indexes []T, count int) bool {
	last := -1
	for _, index := range indexes {
		if int(index) <= last {
			return false
		}
		last = int(index)
	}
	return last < count
}

func (m *Map) validateSides(exchange *Exchange) error {
	mergedCell, vacatedCell := exchange.GetMergedCell(), min(exchange.Donor, exchange.Receiver)
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Cell == vacatedCell || node.Cell != mergedCell && containsSorted(exchange.DonorNodes, NodeIndex(index)) {
			return fmt.Errorf("node %q has cell=%d, expected mergedCell=%d", node.Name, node.Cell, mergedCell)
		}
	}
	if nodeCount := len(exchange.DonorNodes); nodeCount == 0 || nodeCount == m.countCellMembers(mergedCell) {
		return fmt.Errorf("donorNodeCount=%d leaves a side without nodes", nodeCount)
	}
	for index := range m.Groups {
		group := uint32(index)
		if cell := m.Groups[group].Cell; cell != mergedCell && containsSorted(exchange.DonorGroups, group) {
			return fmt.Errorf("group %d has cell=%d, expected mergedCell=%d", group, cell, mergedCell)
		}
		if exchange.Phase == ExchangeMerged && m.CountCrossingSlots(group) > 0 {
			return fmt.Errorf("group %d has holders on the other side with phase=%s", group, exchange.Phase)
		}
	}
	return nil
}

func (m *Map) countCellMembers(cell int) (nodeCount int) {
	for index := range m.Nodes {
		if m.Nodes[index].Cell == cell {
			nodeCount++
		}
	}
	return nodeCount
}

func (m *Map) validateExchangedGroups(exchange *Exchange, isListed []bool) error {
	expectedSide := exchange.Donor
	if exchange.Phase == ExchangeMoving {
		expectedSide = exchange.Receiver
	}
	for _, group := range exchange.Groups {
		if side := m.GetGroupSide(group); side != expectedSide || isListed[group] {
			return fmt.Errorf("group %d has side=%d, expected %d, or is in an earlier exchange", group, side, expectedSide)
		}
		isListed[group] = true
	}
	return nil
}
