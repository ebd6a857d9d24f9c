package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	// DefaultDonorCount is the number of cells that fill one receiver. See journal/growth.md.
	DefaultDonorCount = 16
	// receiverFillShare is the share of the cluster's fill below which a cell receives groups.
	receiverFillShare = 0.9
)

// ErrBalanced means that PlanRebalance has found no group to move.
var ErrBalanced = errors.New("no cell is much emptier than the others, so no group needs to move")

// cellSpace is the space of a cell in one region. Every region stores the same videos, so the one with the least space counts.
type cellSpace struct {
	cell                       int
	storedBytes, capacityBytes float64
	// maxIntakeBytes is the most that the cell may receive, or 0 if it lacks the machines.
	maxIntakeBytes float64
	groups         []uint32
}

func (space *cellSpace) getFill() float64 { return space.storedBytes / space.capacityBytes }

// PlanRebalance returns the map of the next epoch, whose Exchanges bring the emptiest cells and the fullest ones to a common fill.
// Each receiver adds donorCount donors. It reads FreeBytes, StoredBytes, IsSilent and MassFailureRegions of observations.
func PlanRebalance(current *clustermap.Map, donorCount int, observations Change) (*clustermap.Map, error) {
	next, err := planRebalance(current, donorCount, observations)
	if err != nil {
		return nil, fmt.Errorf("plan rebalance: %w", err)
	}
	return next, nil
}

func planRebalance(current *clustermap.Map, donorCount int, observations Change) (*clustermap.Map, error) {
	if err := current.RequireFormat(clustermap.FormatVersion4); err != nil {
		return nil, err
	}
	if donorCount < 1 {
		return nil, fmt.Errorf("donors=%d must be positive", donorCount)
	}
	if len(current.Exchanges) > 0 {
		return nil, fmt.Errorf("a rebalance is in progress, with exchangeCount=%d left: wait for it, or pass --cancel", len(current.Exchanges))
	}
	cells, err := measureCells(current, observations)
	if err != nil {
		return nil, err
	}
	next := current.Clone()
	next.Epoch++
	if next.Exchanges = pairCells(selectDonorsAndReceivers(cells, donorCount)); len(next.Exchanges) == 0 {
		return nil, ErrBalanced
	}
	for _, exchange := range next.Exchanges {
		if err := checkExchangeCanStart(current, exchange, observations); err != nil {
			return nil, err
		}
	}
	return next, next.Validate()
}

// measureCells returns the cells with groups, in ascending order of fill.
func measureCells(m *clustermap.Map, observations Change) ([]*cellSpace, error) {
	groupsByCell := make([][]uint32, m.GetCellCount())
	for index, group := range m.Groups {
		groupsByCell[group.Cell] = append(groupsByCell[group.Cell], uint32(index))
	}
	var cells []*cellSpace
	for cell, groups := range groupsByCell {
		if len(groups) == 0 {
			continue
		}
		space := &cellSpace{cell: cell, groups: groups, capacityBytes: math.Inf(1), maxIntakeBytes: math.Inf(1)}
		for region := range clustermap.RegionCount {
			if err := space.addRegion(m, region, observations); err != nil {
				return nil, err
			}
		}
		// A cell without capacity is being drained, or has a region in which no node runs.
		if space.capacityBytes > 0 {
			cells = append(cells, space)
		}
	}
	slices.SortStableFunc(cells, func(a, b *cellSpace) int { return cmp.Compare(a.getFill(), b.getFill()) })
	return cells, nil
}

func (space *cellSpace) addRegion(m *clustermap.Map, region int, observations Change) error {
	var storedBytes, capacityBytes int64
	freeBytesByMachine := map[int]int64{}
	for _, index := range m.GetCellNodes(space.cell, region) {
		node := &m.Nodes[index]
		if observations.IsSilent[index] || node.IsJoining {
			continue
		}
		freeBytes, hasReported := observations.FreeBytes[index]
		if !hasReported {
			return fmt.Errorf("node=%s has not reported its space: repeat the command in 10 s", node.Name)
		}
		if storedBytes += observations.StoredBytes[index]; node.State == clustermap.StateActive {
			capacityBytes += observations.StoredBytes[index] + max(freeBytes, 0)
			freeBytesByMachine[node.Machine] += max(freeBytes, 0)
		}
	}
	space.storedBytes, space.capacityBytes = max(space.storedBytes, float64(storedBytes)), min(space.capacityBytes, float64(capacityBytes))
	space.maxIntakeBytes = min(space.maxIntakeBytes, computeUsableBytes(freeBytesByMachine, m.UploadWidth)/mergeHeadroom)
	return nil
}

// computeUsableBytes returns the most bytes of groups of width that fit on the machines, each of which has at most one slot of a group.
func computeUsableBytes(freeBytesByMachine map[int]int64, width int) float64 {
	if len(freeBytesByMachine) < width {
		return 0
	}
	usableBytes, sumBytes := math.Inf(1), 0.0
	for rank, freeBytes := range slices.Sorted(maps.Values(freeBytesByMachine)) {
		sumBytes += float64(freeBytes)
		// The machines after rank hold one slot of every group, and those up to rank the other slots.
		if slotCount := width - (len(freeBytesByMachine) - 1 - rank); slotCount > 0 {
			usableBytes = min(usableBytes, sumBytes*float64(width)/float64(slotCount))
		}
	}
	return usableBytes
}

// selectDonorsAndReceivers takes cells in ascending order of fill, and returns the donors from the fullest on.
// If no cell is far below the cluster's fill, the emptiest one relieves those that are far above its own.
func selectDonorsAndReceivers(cells []*cellSpace, donorCount int) (donors, receivers []*cellSpace) {
	var storedBytes, capacityBytes float64
	for _, space := range cells {
		storedBytes, capacityBytes = storedBytes+space.storedBytes, capacityBytes+space.capacityBytes
	}
	for _, space := range cells {
		referenceFill := storedBytes / capacityBytes
		if len(receivers) == 0 {
			referenceFill = cells[len(cells)-1].getFill()
		}
		if space.maxIntakeBytes > 0 && space.getFill() < receiverFillShare*referenceFill {
			receivers = append(receivers, space)
		}
	}
	for _, space := range slices.Backward(cells) {
		if len(donors) < min(donorCount, len(cells))*len(receivers) && !slices.Contains(receivers, space) {
			donors = append(donors, space)
		}
	}
	return donors, receivers
}

func (space *cellSpace) getSurplusBytes(fill float64) float64 {
	return max(0, space.storedBytes-fill*space.capacityBytes)
}

func (space *cellSpace) getIntakeBytes(fill float64) float64 {
	return min(max(0, fill*space.capacityBytes-space.storedBytes), space.maxIntakeBytes)
}

// findCommonFill returns the fill at which the receivers take what the donors have above it.
func findCommonFill(donors, receivers []*cellSpace) float64 {
	const bisectionCount = 60
	low, high := 0.0, donors[0].getFill()
	for range bisectionCount {
		fill, excessBytes := (low+high)/2, 0.0
		for _, donor := range donors {
			excessBytes += donor.getSurplusBytes(fill)
		}
		for _, receiver := range receivers {
			excessBytes -= receiver.getIntakeBytes(fill)
		}
		if excessBytes > 0 {
			low = fill
		} else {
			high = fill
		}
	}
	return high
}

// pairCells divides the surplus of the donors among the receivers, in whole groups. It modifies both.
func pairCells(donors, receivers []*cellSpace) (exchanges []clustermap.Exchange) {
	if len(donors) == 0 {
		return nil
	}
	fill := findCommonFill(donors, receivers)
	for _, receiver := range receivers {
		for _, donor := range donors {
			if donor.getSurplusBytes(fill) == 0 {
				continue
			}
			groupBytes := donor.storedBytes / float64(len(donor.groups))
			groupCount := int(math.Round(min(donor.getSurplusBytes(fill), receiver.getIntakeBytes(fill)) / groupBytes))
			if groupCount = min(groupCount, len(donor.groups)-1); groupCount == 0 {
				continue
			}
			sizeBytes := float64(groupCount) * groupBytes
			donor.storedBytes, receiver.storedBytes = donor.storedBytes-sizeBytes, receiver.storedBytes+sizeBytes
			receiver.maxIntakeBytes = max(0, receiver.maxIntakeBytes-sizeBytes)
			exchanges = append(exchanges, clustermap.Exchange{
				Donor: donor.cell, Receiver: receiver.cell, Groups: donor.takeGroups(groupCount), SizeBytes: int64(clustermap.RegionCount * sizeBytes),
			})
		}
	}
	return exchanges
}

// takeGroups removes groupCount groups at even distances. Nodes report no sizes of groups, but groups of adjacent numbers have
// a common history. So this sample has about the same share of the cell's bytes as of its groups.
func (space *cellSpace) takeGroups(groupCount int) (taken []uint32) {
	for rank := range groupCount {
		taken = append(taken, space.groups[(2*rank+1)*len(space.groups)/(2*groupCount)])
	}
	space.groups = slices.DeleteFunc(space.groups, func(group uint32) bool { return slices.Contains(taken, group) })
	return taken
}
