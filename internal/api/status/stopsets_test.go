package status

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// storedRecord is the oracle's description of what one running node has of a video.
type storedRecord struct {
	machine               string
	region, fragmentIndex int
	records               recordSet
}

// survivesFaultBudget is the oracle: it tries the loss of each region with each pair of machines. The stripes have width 3.
func survivesFaultBudget(video []storedRecord) bool {
	const dataFragmentCount = 3
	isReadableWithout := func(region int, machines ...string) bool {
		var remaining recordSet
		fragmentIndexes := map[int]bool{}
		for _, stored := range video {
			if stored.region == region || slices.Contains(machines, stored.machine) {
				continue
			}
			remaining |= stored.records
			if stored.records&fragmentRecord != 0 {
				fragmentIndexes[stored.fragmentIndex] = true
			}
		}
		return remaining&replicaRecord != 0 || remaining&markerRecord != 0 && len(fragmentIndexes) >= dataFragmentCount
	}
	for region := range clustermap.RegionCount {
		for _, first := range video {
			for _, second := range video {
				if !isReadableWithout(region, first.machine, second.machine) {
					return false
				}
			}
		}
	}
	return len(video) > 0
}

// drawFleetMap returns a map with several cells, machines of unequal node counts, and slots that move off draining nodes.
func drawFleetMap(t *rapid.T, random *rand.Rand) *clustermap.Map {
	spec := placement.ClusterSpec{ClusterID: "test", Width: 3, Regions: [...]string{"east", "central", "west"}}
	machineCount, maxNodeCount := rapid.IntRange(24, 48).Draw(t, "machineCount"), rapid.IntRange(1, 3).Draw(t, "maxNodeCount")
	for machine := range machineCount {
		for ordinal := range 1 + random.IntN(maxNodeCount) {
			for _, region := range spec.Regions {
				machineName := fmt.Sprintf("%s-%d", region, machine)
				name := fmt.Sprintf("%s-n%d", machineName, ordinal)
				spec.Nodes = append(spec.Nodes, placement.NodeSpec{
					Name: name, Region: region, Machine: machineName, Weight: 1, Endpoint: clustermap.Endpoint{Address: name + ":1"},
				})
			}
		}
	}
	created, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	var change placement.Change
	drainsCell, drainedIndex := rapid.Bool().Draw(t, "drainsCell") && created.GetCellCount() > 2, random.IntN(len(created.Nodes))
	for index, node := range created.Nodes {
		if index == drainedIndex || drainsCell && node.Cell == 0 {
			change.Drain = append(change.Drain, node.Name)
		}
	}
	plan, err := placement.PlanChange(created, change)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Map
}

// drawVideo returns the records of a hot or a committed video, for the status and for the oracle. The nodes of isEmpty have none.
func drawVideo(group *groupHolders, isEmpty map[clustermap.NodeIndex]bool, random *rand.Rand) (videoLayout, []storedRecord) {
	layout := make(videoLayout, len(group.holders))
	isHot := random.IntN(2) == 0
	for index, member := range group.holders {
		layout[index] = member.committedTarget
		if isHot {
			layout[index] = member.hotTarget
		}
		if member.isPrevious && random.IntN(20) == 0 { // It has not handed the video off yet.
			layout[index] = layout[index-1]
			layout[index-1] = 0
		}
	}
	var video []storedRecord
	for index, member := range group.holders {
		if isEmpty[member.node] {
			layout[index] = 0
		}
		node := group.clusterMap.Nodes[member.node]
		video = append(video, storedRecord{group.clusterMap.Machines[node.Machine], node.Region, member.slot, layout[index]})
	}
	return layout, video
}

func buildControlPlane(clusterMap *clustermap.Map, controllerCount int) membership.ControllerStatus {
	controlPlane := membership.ControllerStatus{HasQuorum: true}
	for index := range controllerCount {
		report := membership.ControllerReport{Region: clusterMap.Regions[index%clustermap.RegionCount], IsReachable: true}
		controlPlane.Controllers = append(controlPlane.Controllers, report)
	}
	return controlPlane
}

func computeStopSets(clusterMap *clustermap.Map, healths []groupHealth, controlPlane membership.ControllerStatus) []StopSet {
	cluster := summarizeSurvey(survey{view: peer.View{Map: clusterMap}, healths: healths})
	cluster.SetControlPlane(controlPlane)
	return cluster.StopSets
}

func TestEveryVideoSurvivesFaultBudgetWithoutAnyStopSet(t *testing.T) {
	sharedSetCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		clusterMap := drawFleetMap(t, random)
		isEmpty := map[clustermap.NodeIndex]bool{}
		for range rapid.IntRange(0, 3).Draw(t, "emptyNodeCount") {
			isEmpty[clustermap.NodeIndex(random.IntN(len(clusterMap.Nodes)))] = true
		}
		var healths []groupHealth
		var videos [][]storedRecord
		for _, number := range listGroups(clusterMap) {
			group := listHolders(clusterMap, number)
			layout, video := drawVideo(group, isEmpty, random)
			healths = append(healths, group.assessVideo(layout))
			videos = append(videos, video)
		}
		for _, set := range computeStopSets(clusterMap, healths, buildControlPlane(clusterMap, 3)) {
			if len(set.Machines) > 1 {
				sharedSetCount++
			}
			isStopped := func(stored storedRecord) bool { return slices.Contains(set.Machines, stored.machine) }
			for _, video := range videos {
				if slices.ContainsFunc(video, isStopped) && !survivesFaultBudget(slices.DeleteFunc(slices.Clone(video), isStopped)) {
					t.Fatalf("video=%+v is at risk without set=%+v", video, set)
				}
			}
		}
	})
	if sharedSetCount == 0 {
		t.Error("no set had several machines")
	}
}

// Each controller works, is unreachable or has a problem, and may run on any machine of its region.
func TestControllersKeepQuorumWithoutAnyStopSet(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	rapid.Check(t, func(t *rapid.T) {
		controlPlane := buildControlPlane(clusterMap, rapid.IntRange(3, 9).Draw(t, "controllerCount"))
		var voterRegions []string
		for index := range controlPlane.Controllers {
			controller := &controlPlane.Controllers[index]
			switch rapid.IntRange(0, 7).Draw(t, "state") {
			case 6:
				controller.IsReachable = false
			case 7:
				controller.Problem = "catching up"
			default:
				voterRegions = append(voterRegions, controller.Region)
			}
		}
		sets := computeStopSets(clusterMap, make([]groupHealth, len(clusterMap.Groups)), controlPlane)
		for _, region := range clusterMap.Regions {
			remaining := slices.DeleteFunc(slices.Clone(voterRegions), func(name string) bool { return name == region })
			keepsQuorum := len(remaining) >= len(controlPlane.Controllers)/2+1
			if hasSet := slices.ContainsFunc(sets, func(set StopSet) bool { return set.Region == region }); hasSet != keepsQuorum {
				t.Fatalf("region=%s hasSet=%t keepsQuorum=%t", region, hasSet, keepsQuorum)
			}
		}
	})
}

func TestHealthyFleetHasOneStopSetPerMachineOfCell(t *testing.T) {
	const expectedSetCount = 48
	clusterMap := placementtest.CreateMap(t, 9, 800)
	sets := computeStopSets(clusterMap, make([]groupHealth, len(clusterMap.Groups)), buildControlPlane(clusterMap, 3))
	var machines []string
	for _, set := range sets {
		machines = append(machines, set.Machines...)
	}
	slices.Sort(machines)
	if len(sets) != expectedSetCount || !slices.Equal(machines, slices.Sorted(slices.Values(clusterMap.Machines))) {
		t.Errorf("setCount=%d machineCount=%d, expected %d sets with each machine once", len(sets), len(machines), expectedSetCount)
	}
}

func TestStopSetOmitsMachineWithOneUnsafeNode(t *testing.T) {
	cluster := Cluster{
		machinePartition: []StopSet{{Region: "east", Machines: []string{"a", "b"}}},
		Nodes: []Node{
			{Name: "a-0", Machine: "a"}, {Name: "a-1", Machine: "a", IsSafeToStop: true},
			{Name: "b-0", Machine: "b", IsSafeToStop: true}, {Name: "b-1", Machine: "b", IsSafeToStop: true},
		},
	}
	cluster.SetControlPlane(buildControlPlane(placementtest.CreateMap(t, 3, 3), 3))
	if actual := fmt.Sprint(cluster.StopSets); actual != "[{east [b] [b-0 b-1]}]" {
		t.Errorf("stopSets=%s, expected only machine b with both nodes", actual)
	}
}

// A set that is chosen while an exchange is queued may still be stopped when its cells merge.
func TestStopSetHasNoMachinesOfBothCellsOfAnExchange(t *testing.T) {
	const receiver, expectedSetCount = 1, 96
	current := placementtest.CreateMap(t, 9, 64).Clone()
	current.Exchanges = []clustermap.Exchange{{Donor: 0, Receiver: receiver}, {Donor: 2, Receiver: receiver}}
	for range 2 {
		sets := computeStopSets(current, make([]groupHealth, len(current.Groups)), buildControlPlane(current, 3))
		for _, set := range sets {
			hasCell := map[int]bool{}
			for _, name := range set.Nodes {
				index, _ := current.FindNode(name)
				hasCell[current.GetNodeSide(index)] = true
			}
			if len(hasCell) != len(set.Nodes) || hasCell[receiver] && (hasCell[0] || hasCell[2]) {
				t.Errorf("phase=%s: set=%+v has cells=%v", current.Exchanges[0].Phase, set, hasCell)
			}
		}
		if len(sets) != expectedSetCount {
			t.Errorf("phase=%s: setCount=%d, expected %d", current.Exchanges[0].Phase, len(sets), expectedSetCount)
		}
		current, _ = placement.AdvanceExchange(current, placement.Change{})
	}
}
