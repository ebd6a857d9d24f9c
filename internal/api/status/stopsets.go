package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A stop set is a set of machines that can stop together. No two of them share a cell, so each video loses the records
// of at most one machine, and that machine's own verdict, Node.IsSafeToStop, applies to it. The target layouts have one
// machine of slack, so two holders of one group could not stop together anyway.
//
// The two cells of an exchange count as one from the start of a rebalance, because they may merge while the set is stopped.
//
// A set also lies in one region. For the protocols that span cells, which are the deletion flood and the controllers'
// consensus, its stop is then a part of one region's loss.

// StopSet is a set of machines of one region that can stop together.
type StopSet struct {
	Region   string   `json:"region"`
	Machines []string `json:"machines"`
	Nodes    []string `json:"nodes"` // All nodes of Machines.
}

// machineScope is a machine with the cells that its stop affects. The merged cell of exchange i has the index GetCellCount()+i.
type machineScope struct {
	name, region string
	cells        []int
}

func (scope *machineScope) addCell(clusterMap *clustermap.Map, cell int) {
	if slices.Contains(scope.cells, cell) {
		return
	}
	scope.cells = append(scope.cells, cell)
	for index, exchange := range clusterMap.Exchanges {
		if cell == exchange.Donor || cell == exchange.Receiver {
			scope.cells = append(scope.cells, clusterMap.GetCellCount()+index)
		}
	}
}

// listMachineScopes returns the machines that have a member, in map order.
func listMachineScopes(clusterMap *clustermap.Map) []machineScope {
	scopes := make([]machineScope, len(clusterMap.Machines))
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if node.State == clustermap.StateRemoved {
			continue
		}
		scope := &scopes[node.Machine]
		scope.name = clusterMap.Machines[node.Machine]
		scope.region = clusterMap.Regions[node.Region]
		scope.addCell(clusterMap, clusterMap.GetNodeSide(clustermap.NodeIndex(index)))
	}
	return slices.DeleteFunc(scopes, func(scope machineScope) bool { return scope.name == "" })
}

// partitionMachines adds each machine to the first set of its region that has none of its cells, and leaves StopSet.Nodes empty.
// The result depends on no node's health, so it stays the same during a rolling restart.
func partitionMachines(clusterMap *clustermap.Map) (sets []StopSet) {
	var isCellUsed [][]bool // By index into sets, and then by cell.
	for _, machine := range listMachineScopes(clusterMap) {
		index := 0
		isUsed := func(cell int) bool { return isCellUsed[index][cell] }
		for index < len(sets) && (sets[index].Region != machine.region || slices.ContainsFunc(machine.cells, isUsed)) {
			index++
		}
		if index == len(sets) {
			sets = append(sets, StopSet{Region: machine.region})
			isCellUsed = append(isCellUsed, make([]bool, clusterMap.GetCellCount()+len(clusterMap.Exchanges)))
		}
		sets[index].Machines = append(sets[index].Machines, machine.name)
		for _, cell := range machine.cells {
			isCellUsed[index][cell] = true
		}
	}
	return sets
}

// SetControlPlane completes a result of CollectStatus with the state of the controllers, and with the stop sets, which depend on it.
func (cluster *Cluster) SetControlPlane(controlPlane membership.ControllerStatus) {
	cluster.ControlPlane = controlPlane
	nodesByMachine := map[string][]string{}
	isMachineUnsafe := map[string]bool{}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		nodesByMachine[node.Machine] = append(nodesByMachine[node.Machine], node.Name)
		isMachineUnsafe[node.Machine] = isMachineUnsafe[node.Machine] || !node.IsSafeToStop
	}
	cluster.StopSets = []StopSet{}
	for _, candidate := range cluster.machinePartition {
		set := StopSet{Region: candidate.Region}
		for _, machine := range candidate.Machines {
			if !isMachineUnsafe[machine] {
				set.Machines = append(set.Machines, machine)
				set.Nodes = append(set.Nodes, nodesByMachine[machine]...)
			}
		}
		if len(set.Machines) > 0 && cluster.hasQuorumWithout(set.Region) {
			cluster.StopSets = append(cluster.StopSets, set)
		}
	}
}

// hasQuorumWithout reports whether the working controllers outside region are a majority. The map does not say on which
// machine a controller runs, so all those of a set's region count as stopped.
func (cluster *Cluster) hasQuorumWithout(region string) bool {
	workingCount := 0
	for _, controller := range cluster.ControlPlane.Controllers {
		if controller.Region != region && controller.IsReachable && controller.Problem == "" {
			workingCount++
		}
	}
	return cluster.ControlPlane.HasQuorum && 2*workingCount > len(cluster.ControlPlane.Controllers)
}

// ListRegionsNeededForQuorum returns the regions that have no stop set because of the controllers.
func (cluster *Cluster) ListRegionsNeededForQuorum() (names []string) {
	for index := range cluster.Regions {
		if name := cluster.Regions[index].Name; !cluster.hasQuorumWithout(name) {
			names = append(names, name)
		}
	}
	return names
}
