package provision

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// ListNodeAddresses returns the locations that topology gives the named nodes of clusterMap.
func ListNodeAddresses(topology Topology, clusterMap *clustermap.Map, names []string) ([]protocol.NodeAddresses, error) {
	topology.IsPlaintext = topology.IsPlaintext || isPlaintextMap(clusterMap)
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	nodes, err := clusterPlan.selectNodes(names)
	if err != nil {
		return nil, err
	}
	var addresses []protocol.NodeAddresses
	for _, node := range nodes {
		addresses = append(addresses, protocol.NodeAddresses{
			Name: node.Name, Machine: node.Machine, Address: node.Address, ExternalAddress: node.ExternalAddress,
			URL: node.URL, AdminURL: node.AdminURL,
		})
	}
	return addresses, clusterPlan.checkMachinesStayWhole(clusterMap, nodes)
}

// selectNodes returns the nodes that an operator calls names.
func (p *plan) selectNodes(names []string) (nodes []placement.NodeSpec, err error) {
	for _, name := range names {
		index := slices.IndexFunc(p.cluster.Nodes, func(node placement.NodeSpec) bool { return node.Name == normalizeName(name) })
		if index < 0 {
			return nil, newUnknownProcessError("node", name)
		}
		nodes = append(nodes, p.cluster.Nodes[index])
	}
	return nodes, nil
}

// checkMachinesStayWhole fails if a change of movedNodes alone would make one machine count as two failure domains.
func (p *plan) checkMachinesStayWhole(clusterMap *clustermap.Map, movedNodes []placement.NodeSpec) error {
	getOldMachine := func(node placement.NodeSpec) string {
		index, isFound := clusterMap.FindNode(node.Name)
		if !isFound {
			return node.Machine
		}
		return placement.NormalizeMachineName(clusterMap.Machines[clusterMap.Nodes[index].Machine])
	}
	for _, other := range p.cluster.Nodes {
		if other.Machine == getOldMachine(other) || slices.Contains(movedNodes, other) {
			continue
		}
		for _, moved := range movedNodes {
			if moved.Machine == other.Machine && getOldMachine(moved) == getOldMachine(other) {
				return fmt.Errorf("node=%s shares its machine with node=%s before and after the change: name both", moved.Name, other.Name)
			}
		}
	}
	return nil
}

// DescribeController returns the entry that topology has for the named controller.
func DescribeController(topology Topology, name string) (*protocol.ControllerSpec, error) {
	topology.IsPlaintext = topology.Public == nil // It affects only nodes, and accepts their URLs with either scheme.
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	for _, controller := range clusterPlan.cluster.Controllers {
		if controller.Name == normalizeName(name) {
			return &protocol.ControllerSpec{
				Name: controller.Name, Region: clusterPlan.cluster.Regions[controller.Region],
				Address: controller.Address, ExternalAddress: controller.ExternalAddress, PeerURL: controller.PeerURL,
			}, nil
		}
	}
	return nil, newUnknownProcessError("controller", name)
}

func newUnknownProcessError(role, name string) error {
	return fmt.Errorf("%s=%q is not in the topology; if you have changed its host, keep its name with name = %[2]q", role, name)
}
