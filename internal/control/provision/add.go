package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// AddNodes writes the directory of every node of topology that has none in
// outputDirectory. A bootstrap map must contain its node, so AddNodes first adds
// to the running cluster those that its map lacks. It is safe to repeat.
//
// It applies no other difference between topology and the cluster. One in the identity of a process
// or in the stripe width is an error, before any change. The rest are in warnings.
func AddNodes(
	ctx context.Context, topology Topology, outputDirectory string,
) (issued []IssuedProcess, warnings []string, err error) {
	clusterPlan, authority, err := openDeployment(topology, outputDirectory)
	if err != nil {
		return nil, nil, err
	}
	defer authority.Close()
	var newNodes, existingNodes []placement.NodeSpec
	var newProcesses []processPlan
	for _, node := range clusterPlan.cluster.Nodes {
		process := clusterPlan.findProcess(node.Name)
		switch _, err := os.Stat(filepath.Join(outputDirectory, process.directory)); {
		case errors.Is(err, fs.ErrNotExist):
			newNodes, newProcesses = append(newNodes, node), append(newProcesses, process)
		case err != nil:
			return nil, nil, err
		default:
			existingNodes = append(existingNodes, node)
		}
	}
	if len(newNodes) == 0 {
		warnings, err = clusterPlan.compareWithDeployment(outputDirectory)
		if err != nil {
			return nil, nil, err
		}
		return []IssuedProcess{}, warnings, clusterPlan.writeRegionManifests(outputDirectory)
	}
	contacts := existingNodes
	if len(contacts) == 0 { // The operator has kept only the authority.
		contacts = newNodes
	}
	clusterMap, err := registerNodes(ctx, authority.Authority, clusterPlan, contacts, newNodes)
	if err != nil {
		return nil, nil, err
	}
	if err := checkSchemes(clusterMap, newNodes); err != nil {
		return nil, nil, err
	}
	if err := writeProcesses(authority.Authority, newProcesses, clusterMap.Encode(), outputDirectory); err != nil {
		return nil, nil, err
	}
	warnings = append(clusterPlan.listUnappliedNodeChanges(clusterMap), clusterPlan.listUnappliedSettings(outputDirectory)...)
	return listIssued(newProcesses, outputDirectory), warnings, clusterPlan.writeRegionManifests(outputDirectory)
}

// openDeployment returns the plan of topology for the existing cluster of outputDirectory, and that cluster's authority,
// which the caller closes.
func openDeployment(topology Topology, outputDirectory string) (*plan, lockedAuthority, error) {
	topology.IsPlaintext = topology.IsPlaintext || isPlaintextDeployment(outputDirectory)
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, lockedAuthority{}, fmt.Errorf("invalid topology: %w", err)
	}
	if len(clusterPlan.cluster.Nodes) == 0 {
		return nil, lockedAuthority{}, errors.New("the topology has no node")
	}
	authority, err := lockAuthority(outputDirectory)
	if err != nil {
		return nil, lockedAuthority{}, fmt.Errorf("--add and --update need the output directory of the existing cluster: %w", err)
	}
	return clusterPlan, authority, nil
}

// FindNewNodes returns the nodes of topology that clusterMap lacks.
func FindNewNodes(topology Topology, clusterMap *clustermap.Map) ([]protocol.NewNode, error) {
	topology.IsPlaintext = topology.IsPlaintext || isPlaintextMap(clusterMap)
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	if err := clusterPlan.checkWidthAndNodes(clusterMap); err != nil {
		return nil, err
	}
	missingNodes, err := findMissingNodes(clusterMap, clusterPlan.cluster.Nodes)
	return describeNodes(missingNodes), err
}

func describeNodes(nodes []placement.NodeSpec) []protocol.NewNode {
	described := make([]protocol.NewNode, len(nodes))
	for index, node := range nodes {
		described[index] = protocol.NewNode{
			Name: node.Name, Region: node.Region, Machine: node.Machine, Weight: node.Weight,
			Address: node.Address, ExternalAddress: node.ExternalAddress, URL: node.URL, AdminURL: node.AdminURL,
		}
	}
	return described
}

func (p *plan) findProcess(name string) processPlan {
	return p.processes[slices.IndexFunc(p.processes, func(process processPlan) bool { return process.name == name })]
}

// findMissingNodes returns those of nodes that clusterMap lacks. The name of a removed node is an error.
func findMissingNodes(clusterMap *clustermap.Map, nodes []placement.NodeSpec) ([]placement.NodeSpec, error) {
	var missingNodes []placement.NodeSpec
	for _, node := range nodes {
		index, isFound := clusterMap.FindNode(node.Name)
		if !isFound {
			missingNodes = append(missingNodes, node)
			continue
		}
		if clusterMap.Nodes[index].State == clustermap.StateRemoved {
			return nil, fmt.Errorf("node %s was removed from the cluster, and its name cannot be used again: delete it from the topology", node.Name)
		}
	}
	return missingNodes, nil
}
