package placement

import (
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// During an exchange the planner works on a split view of the map, in which each node and each group has its side as its cell.
// Every rule for cells so applies to the sides. A holder in another cell than its group occurs only in such a view, and
// counts as draining for that group.

var (
	errSideDeparts = errors.New("the change would leave a cell without nodes while it exchanges groups: " +
		"run `coralreel cluster rebalance --cancel` and wait for its end; a cell in which no node runs is removed only with --accept-data-loss")
	errSideIsAbandoned = errors.New("a side of the active exchange is removed with its data")
)

// getSplitView returns m itself if it has no active exchange, and otherwise a copy that is not a valid map.
func getSplitView(m *clustermap.Map) *clustermap.Map {
	if m.GetActiveExchange() == nil {
		return m
	}
	view := m.Clone()
	for index := range view.Nodes {
		view.Nodes[index].Cell = m.GetNodeSide(clustermap.NodeIndex(index))
	}
	for index := range view.Groups {
		view.Groups[index].Cell = m.GetGroupSide(uint32(index))
	}
	return view
}

// mergeSides turns a split view into a map. The sides include the nodes and the groups that were added to the view.
func mergeSides(view *clustermap.Map) {
	exchange := view.GetActiveExchange()
	if exchange == nil {
		return
	}
	exchange.DonorNodes, exchange.DonorGroups = nil, nil
	for index, node := range view.Nodes {
		if node.Cell == exchange.Donor {
			exchange.DonorNodes = append(exchange.DonorNodes, clustermap.NodeIndex(index))
		}
	}
	for index, group := range view.Groups {
		if group.Cell == exchange.Donor {
			exchange.DonorGroups = append(exchange.DonorGroups, uint32(index))
		}
	}
	renumberCell(view, min(exchange.Donor, exchange.Receiver), exchange.GetMergedCell())
}

// dropExchangesOfDepartedCells removes the queued exchanges of the cells that view has merged into others. It fails for the active one.
func dropExchangesOfDepartedCells(current, view *clustermap.Map, change Change) error {
	hasNodes := map[int]bool{}
	for _, node := range view.Nodes {
		hasNodes[node.Cell] = true
	}
	hasDepartedCell := func(exchange clustermap.Exchange) bool {
		return !hasNodes[exchange.Donor] || !hasNodes[exchange.Receiver]
	}
	if active := view.GetActiveExchange(); active != nil && hasDepartedCell(*active) {
		if abandonsSilentCells(current, view, change) {
			return errSideIsAbandoned
		}
		return errSideDeparts
	}
	setExchanges(view, slices.DeleteFunc(view.Exchanges, hasDepartedCell))
	return nil
}

// setExchanges stores an empty list as nil, as decoding does.
func setExchanges(m *clustermap.Map, exchanges []clustermap.Exchange) {
	m.Exchanges = append([]clustermap.Exchange(nil), exchanges...)
}
