package devcluster

import (
	"maps"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestSimulatorCountFollowsTheDescriptorLimit(t *testing.T) {
	testCases := []struct {
		nodesPerRegion     int
		maxDescriptorCount uint64
		expectedCount      int
	}{{10, 4096, 1}, {24, 1 << 19, 1}, {24, 4096, 4}, {100, 4096, 60}, {300, 1024, 704}, {300, 1<<64 - 1, 180}}
	for _, testCase := range testCases {
		if actualCount := countSimulators(testCase.nodesPerRegion, testCase.maxDescriptorCount); actualCount != testCase.expectedCount {
			t.Errorf("%+v: actualCount=%d", testCase, actualCount)
		}
	}
}

func TestEveryAddressHasOneListenerThatAddingNodesPreserves(t *testing.T) {
	const basePort, simulatorCount = 7000, 7
	m := newManifest(Options{NodesPerRegion: 33, ControllersPerRegion: 5}, basePort, simulatorCount)
	listListeners := func() map[string]string {
		listeners := map[string]string{}
		for _, p := range m.Processes {
			for _, address := range m.getListenAddresses(p) {
				if listeners[address] != "" {
					t.Errorf("address=%s belongs to %s and %s", address, listeners[address], p.Name)
				}
				listeners[address] = p.Name
			}
		}
		metricsListenerCount := len(selectKind(m.Processes, kindController))
		if expectedCount := portsPerProcess*(len(m.Processes)-simulatorCount) + simulatorCount + metricsListenerCount; len(listeners) != expectedCount {
			t.Errorf("actualCount=%d expectedCount=%d", len(listeners), expectedCount)
		}
		return listeners
	}
	before := listListeners()
	m.addProcesses(kindNode, 1, 1)
	after := listListeners()
	maps.DeleteFunc(after, func(address, _ string) bool { return before[address] == "" })
	if !maps.Equal(before, after) {
		t.Error("adding a node moved a listener")
	}
	if endPort := m.getNextPort(); endPort > basePort+1000 {
		t.Errorf("endPort=%d: 100 nodes must fit into 1,000 ports", endPort)
	}
}

func TestReservedPortRangesAreDisjointAndFree(t *testing.T) {
	const processCount = 40
	var basePorts [2]int
	for index := range basePorts {
		basePort, reservation, err := reserveBasePort(processCount)
		testsupport.RequireSuccess(t, err)
		defer closeAll(reservation)
		testsupport.RequireSuccess(t, checkPortRange(basePort, basePort+processCount*portsPerProcess))
		basePorts[index] = basePort
	}
	if distance := max(basePorts[0], basePorts[1]) - min(basePorts[0], basePorts[1]); distance < processCount*portsPerProcess {
		t.Errorf("basePorts=%v overlap", basePorts)
	}
}
