package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const step = 500 * time.Millisecond

// newMap returns a map without groups. Node i is named "n<i>" and is in region i/nodesPerRegion.
func newMap(nodesPerRegion, nodesPerMachine int) *clustermap.Map {
	current := &clustermap.Map{Regions: [3]string{"east", "central", "west"}}
	for index := range 3 * nodesPerRegion {
		current.Nodes = append(current.Nodes, clustermap.Node{Name: fmt.Sprint("n", index), Region: index / nodesPerRegion, Machine: index / nodesPerMachine})
	}
	current.Machines = make([]string, len(current.Nodes)/nodesPerMachine)
	return current
}

// simulation feeds a Detector and applies its verdicts to the map.
type simulation struct {
	*Detector
	current      *clustermap.Map
	now          time.Time
	incarnations []uint64
	last         Verdict
}

func newSimulation(current *clustermap.Map, delay time.Duration) *simulation {
	s := &simulation{Detector: NewDetector(delay), current: current, now: time.Unix(1e9, 0), incarnations: []uint64{1, 1, 1}}
	s.run(2 * GracePeriod)
	return s
}

// run advances by duration, during which exactly the given nodes are not responsive.
func (s *simulation) run(duration time.Duration, silentNodes ...int) {
	var responsive NodeSet
	for index := range s.current.Nodes {
		if !slices.Contains(silentNodes, index) {
			responsive.Add(clustermap.NodeIndex(index))
		}
	}
	for range duration / step {
		s.now = s.now.Add(step)
		s.last = s.Observe(s.current, Observation{Time: s.now, Incarnations: s.incarnations, Responsive: responsive})
		for index := range s.current.Nodes {
			if node := &s.current.Nodes[index]; slices.Contains(s.last.MarkDown, node.Name) {
				node.State = clustermap.StateDown
			} else if slices.Contains(s.last.MarkUp, node.Name) {
				node.State = clustermap.StateActive
			}
		}
	}
}

func (s *simulation) checkDownNodes(t interface {
	Helper()
	Fatalf(string, ...any)
}, expected ...int) {
	t.Helper()
	var actual []int
	for index, node := range s.current.Nodes {
		if node.State == clustermap.StateDown {
			actual = append(actual, index)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("downNodes=%v, expected=%v", actual, expected)
	}
}

func listRange(first, count int) []int {
	indexes := make([]int, count)
	for offset := range indexes {
		indexes[offset] = first + offset
	}
	return indexes
}

func TestNodeGoesDownAfterTheDelayAndUpAfterSteadyHeartbeats(t *testing.T) {
	s := newSimulation(newMap(10, 1), time.Minute)
	s.run(time.Minute, 4)
	s.checkDownNodes(t)
	s.run(step, 4)
	s.checkDownNodes(t, 4)
	for range 10 { // A crash loop sends one heartbeat per start.
		s.run(HeartbeatWindow)
		s.run(step, 4)
	}
	s.checkDownNodes(t, 4)
	s.run(maxUpDelay + HeartbeatWindow + step)
	s.checkDownNodes(t)
}

func TestFlappingNodeStaysActive(t *testing.T) {
	s := newSimulation(newMap(10, 1), 10*time.Second)
	for range 100 {
		s.run(9*time.Second, 4)
		s.run(step)
		s.checkDownNodes(t)
	}
}

func TestLeaderDoesNotCountGapsInItsOwnObservations(t *testing.T) {
	for name, interrupt := range map[string]func(*simulation){
		"election":           func(s *simulation) { s.Detector = NewDetector(time.Second) },
		"pause":              func(s *simulation) { s.now = s.now.Add(time.Hour) },
		"lost controller":    func(s *simulation) { s.incarnations = []uint64{1, 0, 1} },
		"controller restart": func(s *simulation) { s.incarnations = []uint64{1, 3, 1} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(newMap(10, 1), time.Second)
			interrupt(s)
			s.run(GracePeriod+minDelay, 10, 11, 12) // They fail over this late.
			s.checkDownNodes(t)
			s.run(2*step, 12)
			s.checkDownNodes(t, 12)
		})
	}
}

func TestMassFailureThreshold(t *testing.T) {
	for _, testCase := range []struct {
		nodesPerRegion, nodesPerMachine, silentCount int
		isMassFailure                                bool
	}{
		{3, 1, 1, false}, {3, 1, 2, true}, {10, 1, 3, false}, {10, 1, 4, true}, {10, 1, 10, true},
		{100, 1, 20, false}, {100, 1, 21, true}, {200, 20, 60, false}, {200, 20, 61, true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			s, silentNodes := newSimulation(newMap(testCase.nodesPerRegion, testCase.nodesPerMachine), time.Second), listRange(0, testCase.silentCount)
			s.run(time.Minute, silentNodes...)
			if !testCase.isMassFailure {
				s.checkDownNodes(t, silentNodes...)
			} else if s.checkDownNodes(t); !slices.Equal(s.last.MassFailureRegions, []string{"east"}) {
				t.Fatalf("massFailureRegions=%v", s.last.MassFailureRegions)
			}
		})
	}
}

func TestRegionIsNotReassignedOneMachineAtATime(t *testing.T) {
	s := newSimulation(newMap(10, 1), time.Second)
	for count := 1; count <= 10; count++ {
		s.run(time.Minute, listRange(0, count)...)
	}
	s.checkDownNodes(t, listRange(0, 5)...)
}

func TestOneLostRegionSparesOnlyItselfAndTwoSpareAll(t *testing.T) {
	s := newSimulation(newMap(10, 1), time.Second)
	s.run(time.Minute, listRange(0, 21)...)
	s.checkDownNodes(t)
	s.run(time.Minute, append(listRange(0, 10), 20)...)
	s.checkDownNodes(t, 20)
}

// A cut silences a region's nodes over one heartbeat interval, and they return over a few seconds.
func TestCutRegionLosesNoNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(newMap(10, 1), time.Duration(rapid.IntRange(0, 20).Draw(t, "delaySeconds"))*time.Second)
		for range rapid.IntRange(1, 4).Draw(t, "cutCount") {
			nodes := rapid.Permutation(listRange(10, 10)).Draw(t, "order")
			s.run(time.Second, nodes[:rapid.IntRange(0, 10).Draw(t, "earlyCount")]...)
			s.run(time.Duration(rapid.IntRange(1, 100).Draw(t, "cutSteps"))*step, nodes...)
			s.run(GracePeriod, nodes[:rapid.IntRange(0, 10).Draw(t, "lateCount")]...)
			s.run(time.Duration(rapid.IntRange(1, 20).Draw(t, "healedSteps")) * step)
			s.checkDownNodes(t)
		}
	})
}

func TestIsSampleSufficient(t *testing.T) {
	for _, testCase := range []struct {
		first, count int
		expected     bool
	}{{0, 0, false}, {0, 10, false}, {5, 9, false}, {5, 10, true}, {0, 30, true}} {
		var observedNodes NodeSet
		for _, index := range listRange(testCase.first, testCase.count) {
			observedNodes.Merge(func() (one NodeSet) { one.Add(clustermap.NodeIndex(index)); return one }())
		}
		if actual := IsSampleSufficient(newMap(10, 1), observedNodes); actual != testCase.expected {
			t.Errorf("%+v: actual=%t", testCase, actual)
		}
	}
}
