package placement

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Location is where a node runs.
type Location struct {
	Node    clustermap.NodeIndex
	Machine string
	clustermap.Endpoint
	URL, AdminURL string
}

// RelocateNodes returns the map of the next epoch, in which nodes have other locations. They keep their slots,
// so it fails if two holders of a group would share a machine. Each node may appear once in locations.
func RelocateNodes(current *clustermap.Map, locations []Location) (*clustermap.Map, error) {
	next := current.Clone()
	next.Epoch++
	for _, location := range locations {
		node := &next.Nodes[location.Node]
		node.Endpoint = location.Endpoint
		node.URL = location.URL
		node.AdminURL = location.AdminURL
	}
	hasJoinedMachine, err := assignMachines(next, locations)
	if err != nil {
		return nil, err
	}
	for _, location := range locations {
		if err := checkLocation(current, next, location.Node); err != nil {
			return nil, fmt.Errorf("node %q: %w", next.Nodes[location.Node].Name, err)
		}
	}
	if hasJoinedMachine {
		if err := checkSpareMachines(getSplitView(next)); err != nil {
			return nil, err
		}
	}
	return next, next.Validate()
}

// assignMachines sets Node.Machine in m for locations. It reports whether a node has joined the machine of another.
func assignMachines(m *clustermap.Map, locations []Location) (hasJoinedMachine bool, err error) {
	isLeaving := map[clustermap.NodeIndex]bool{}
	for _, location := range locations {
		if NormalizeMachineName(location.Machine) != NormalizeMachineName(m.Machines[m.Nodes[location.Node].Machine]) {
			isLeaving[location.Node] = true
		}
	}
	// All nodes leave their machines before any arrives, so that two can swap.
	registry := newNodeRegistry(m)
	for index := range m.Nodes {
		if !isLeaving[clustermap.NodeIndex(index)] {
			registry.registerNode(clustermap.NodeIndex(index))
		}
	}
	for _, location := range locations {
		if !isLeaving[location.Node] {
			continue
		}
		node := &m.Nodes[location.Node]
		machineCount := len(m.Machines)
		node.Machine, err = registry.findOrAddMachine(location.Machine, node.Region)
		if err != nil {
			return false, fmt.Errorf("node %q: %w", node.Name, err)
		}
		hasJoinedMachine = hasJoinedMachine || node.Machine < machineCount
		registry.registerNode(location.Node)
	}
	return hasJoinedMachine, nil
}

// checkLocation compares the location that next gives the node at index with those of the other members.
func checkLocation(current, next *clustermap.Map, index clustermap.NodeIndex) error {
	node := next.Nodes[index]
	for otherIndex, other := range next.Nodes {
		if other.Name == node.Name || other.Region != node.Region || other.State == clustermap.StateRemoved {
			continue
		}
		isSharedGroup := func(group uint32) bool {
			return slices.Contains(current.GetNodeGroups(clustermap.NodeIndex(otherIndex)), group)
		}
		if other.Machine == node.Machine && slices.ContainsFunc(current.GetNodeGroups(index), isSharedGroup) {
			return fmt.Errorf("machine %q has node %q, and both hold slots of one placement group, "+
				"so one failure would count twice: choose another machine, or drain one of the nodes first",
				next.Machines[node.Machine], other.Name)
		}
		joinsHost := getHost(node) == getHost(other) && getHost(current.Nodes[index]) != getHost(current.Nodes[otherIndex])
		if joinsHost && other.Machine != node.Machine {
			return fmt.Errorf("address %q is on the host of node %q, whose machine is %q and not %q",
				node.Address, other.Name, next.Machines[other.Machine], next.Machines[node.Machine])
		}
	}
	return CheckEndpointIsUnique(next, node.Name, node.Region, node.Endpoint)
}

// checkAddedHosts fails if a node of m from firstAddedIndex on makes the host of an earlier one count as a second machine.
// A host that has several machines already, as in a local cluster, may get more.
func checkAddedHosts(m *clustermap.Map, firstAddedIndex int) error {
	nodeByHost, hasSeveralMachines := map[regionAddress]clustermap.Node{}, map[regionAddress]bool{}
	for index, node := range m.Nodes {
		host := regionAddress{node.Region, getHost(node)}
		other, isUsed := nodeByHost[host]
		hasOtherMachine := isUsed && other.Machine != node.Machine
		switch {
		case node.State == clustermap.StateRemoved:
		case index < firstAddedIndex:
			nodeByHost[host], hasSeveralMachines[host] = node, hasSeveralMachines[host] || hasOtherMachine
		case hasOtherMachine && !hasSeveralMachines[host]:
			return fmt.Errorf("add node %q: address %q is on the host of node %q, whose machine is %q and not %q",
				node.Name, node.Address, other.Name, m.Machines[other.Machine], m.Machines[node.Machine])
		}
	}
	return nil
}

func getHost(node clustermap.Node) string {
	host, _, _ := net.SplitHostPort(node.Address) // The controllers accept only HOST:PORT.
	return NormalizeMachineName(host)
}

// CheckEndpointIsUnique fails if a member of m other than name has an address of endpoint. Regions may reuse
// each other's internal addresses, if they reach each other by external ones.
func CheckEndpointIsUnique(m *clustermap.Map, name string, region int, endpoint clustermap.Endpoint) error {
	hasConflict := func(otherName string, otherRegion int, other clustermap.Endpoint) bool {
		hasInternalConflict := otherRegion == region && isSameAddress(other.Address, endpoint.Address)
		return otherName != name && (hasInternalConflict || isSameAddress(getExternalAddress(other), getExternalAddress(endpoint)))
	}
	for _, node := range m.Nodes {
		if node.State != clustermap.StateRemoved && hasConflict(node.Name, node.Region, node.Endpoint) {
			return fmt.Errorf("address=%q or external_address=%q belongs to node %q", endpoint.Address, endpoint.ExternalAddress, node.Name)
		}
	}
	for _, controller := range m.Controllers {
		if hasConflict(controller.Name, controller.Region, controller.Endpoint) {
			return fmt.Errorf("address=%q or external_address=%q belongs to controller %q",
				endpoint.Address, endpoint.ExternalAddress, controller.Name)
		}
	}
	return nil
}

func getExternalAddress(endpoint clustermap.Endpoint) string {
	return cmp.Or(endpoint.ExternalAddress, endpoint.Address)
}

func isSameAddress(first, second string) bool {
	firstHost, firstPort, _ := net.SplitHostPort(first)
	secondHost, secondPort, _ := net.SplitHostPort(second)
	return firstPort == secondPort && NormalizeMachineName(firstHost) == NormalizeMachineName(secondHost)
}
