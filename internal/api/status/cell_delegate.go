package status

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The node that collects a status surveys only its own cell. For each other cell it calls one node of its region, the
// cell's delegate, which surveys that cell over its permanent connections. So no summary leaves its cell, and the
// collecting node opens one connection per cell. It surveys a cell itself if the delegate fails.

// surveyTimeout covers two attempts for the reports, and the comparisons.
const surveyTimeout = comparisonTimeout + 3*callTimeout

// survey is the state of some cells under one map.
type survey struct {
	view       peer.View
	reports    nodeReports
	reportedAt time.Time     // When the reports had arrived.
	healths    []groupHealth // By group number. Those of other cells are zero.
	mapErr     error         // Set if a node has a newer map that could not be fetched.
}

// surveyCluster returns the survey of all cells, under the newest map that any of their nodes has.
func surveyCluster(ctx context.Context, view peer.View) survey {
	// The surveys of two cells do not add up if their maps differ. The second attempt starts from the newer one.
	for range 2 {
		view = view.TrackEpochs()
		delegates := selectCellDelegates(view)
		if len(delegates) == 0 {
			break
		}
		merged, err := surveyThroughDelegates(ctx, view, delegates)
		if err == nil {
			return merged
		}
		view, _ = view.FetchNewestView(ctx) // The last survey reports a map that stays out of reach.
	}
	return surveyCells(ctx, view.TrackEpochs(), func(int) bool { return true })
}

// surveyCells asks the nodes of the selected cells. view must track epochs.
func surveyCells(ctx context.Context, view peer.View, isSelected func(cell int) bool) (result survey) {
	selectGroups := func(view peer.View) []uint32 {
		return slices.DeleteFunc(listGroups(view.Map), func(group uint32) bool { return !isSelected(view.Groups[group].Cell) })
	}
	isHolder := make([]bool, len(view.Nodes))
	for _, group := range selectGroups(view) {
		for _, node := range view.GetHolders(group, view.GetAllSlots(group)) {
			isHolder[node] = true
		}
	}
	members := slices.DeleteFunc(view.ListMembers(), func(node clustermap.NodeIndex) bool {
		return !isHolder[node] && !isSelected(view.Nodes[node].Cell)
	})
	result.view, result.reports, result.mapErr = extendToNewestMap(ctx, view, collectReports(ctx, view, members))
	result.reportedAt = time.Now()
	result.healths = assessGroups(ctx, result.view, result.reports, selectGroups(result.view), nil)
	return result
}

// selectCellDelegates returns a random responsive node of this region for each other cell that has one.
func selectCellDelegates(view peer.View) map[int]clustermap.NodeIndex {
	delegates := map[int]clustermap.NodeIndex{}
	eligibleCounts := map[int]int{}
	for _, member := range view.ListMembers() {
		node := &view.Nodes[member]
		if node.Cell == view.Nodes[view.Self].Cell || node.Region != view.Region || !node.State.IsServing() || !view.IsResponsive(member) {
			continue
		}
		eligibleCounts[node.Cell]++
		if rand.IntN(eligibleCounts[node.Cell]) == 0 {
			delegates[node.Cell] = member
		}
	}
	return delegates
}

// surveyThroughDelegates fails if any node has a newer map than view.
func surveyThroughDelegates(ctx context.Context, view peer.View, delegates map[int]clustermap.NodeIndex) (survey, error) {
	ownCell := view.Nodes[view.Self].Cell
	var mutex sync.Mutex // Guards parts.
	parts := map[int]*cellSurvey{}
	var calls sync.WaitGroup
	for cell, delegate := range delegates {
		calls.Go(func() {
			if part, err := fetchCellSurvey(ctx, view, delegate); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				parts[cell] = part
			}
		})
	}
	merged := surveyCells(ctx, view, func(cell int) bool { return cell == ownCell })
	calls.Wait()
	// A delegate that reaches fewer regions than this node may be cut off by itself.
	regionCount := merged.reports.countRegions(merged.view.Map)
	maps.DeleteFunc(parts, func(_ int, part *cellSurvey) bool { return part.reports.countRegions(view.Map) < regionCount })
	if view.HasSeenNewerMap() || merged.view.Epoch != view.Epoch {
		return survey{}, wire.ErrStale
	}
	isRemaining := func(cell int) bool { return cell != ownCell && parts[cell] == nil }
	remainder := surveyCells(ctx, view, isRemaining)
	if view.HasSeenNewerMap() || remainder.view.Epoch != view.Epoch {
		return survey{}, wire.ErrStale
	}
	maps.Copy(merged.reports, remainder.reports)
	for _, part := range parts {
		maps.Copy(merged.reports, part.reports)
	}
	for group := range merged.healths {
		if cell := view.Groups[group].Cell; isRemaining(cell) {
			merged.healths[group] = remainder.healths[group]
		} else if cell != ownCell {
			merged.healths[group] = parts[cell].healths[uint32(group)]
		}
	}
	return merged, nil
}

func (reports nodeReports) countRegions(clusterMap *clustermap.Map) int {
	isReached := map[int]bool{}
	for node := range reports {
		isReached[clusterMap.Nodes[node].Region] = true
	}
	return len(isReached)
}

// cellSurvey is a decoded wire.CellSurvey.
type cellSurvey struct {
	reports nodeReports
	healths map[uint32]groupHealth
}

func listCellGroups(clusterMap *clustermap.Map, cell int) []uint32 {
	return slices.DeleteFunc(listGroups(clusterMap), func(group uint32) bool { return clusterMap.Groups[group].Cell != cell })
}

func fetchCellSurvey(ctx context.Context, view peer.View, delegate clustermap.NodeIndex) (*cellSurvey, error) {
	options := peer.Options{Timeout: surveyTimeout, HandlerTime: rpc.BackgroundHandlerTime, WaitsUntilDown: true}
	response, err := peer.Call(ctx, view, delegate, wire.SurveyCell, &wire.Empty{}, options)
	if err != nil {
		return nil, err
	}
	groups := listCellGroups(view.Map, view.Nodes[delegate].Cell)
	if len(response.Assessments) != len(groups) {
		return nil, errors.New("survey a cell: the delegate has assessed other groups than the map has")
	}
	part := &cellSurvey{healths: map[uint32]groupHealth{}}
	for index, group := range groups {
		part.healths[group] = decodeHealth(response.Assessments[index])
	}
	return part, json.Unmarshal(response.Reports, &part.reports)
}

// surveyOwnCell serves wire.SurveyCell. It answers only under the caller's map.
func surveyOwnCell(ctx context.Context, view peer.View, callerEpoch clustermap.Epoch) (*wire.CellSurvey, error) {
	if view.Epoch != callerEpoch {
		return nil, wire.ErrStale
	}
	ownCell := view.Nodes[view.Self].Cell
	result := surveyCells(ctx, view.TrackEpochs(), func(cell int) bool { return cell == ownCell })
	if result.mapErr != nil || result.view.Epoch != callerEpoch {
		return nil, wire.ErrStale
	}
	reports, err := json.Marshal(result.reports)
	response := &wire.CellSurvey{Reports: reports}
	for _, group := range listCellGroups(view.Map, ownCell) {
		response.Assessments = append(response.Assessments, encodeHealth(result.healths[group], false))
	}
	return response, err
}
