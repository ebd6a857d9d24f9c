package placement

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// defaultWeight applies when no node states a weight.
const defaultWeight = 100

// regionNodes lists nodes by region.
type regionNodes [clustermap.RegionCount][]clustermap.NodeIndex

func findRegion(m *clustermap.Map, name string) (int, error) {
	region := slices.IndexFunc(m.Regions[:], func(region string) bool {
		return strings.EqualFold(region, strings.TrimSpace(name))
	})
	if region < 0 {
		return 0, fmt.Errorf("region %q is not one of %q", name, m.Regions)
	}
	return region, nil
}

func countMachines(m *clustermap.Map, nodes []clustermap.NodeIndex) int {
	machines := make(map[int]bool)
	for _, node := range nodes {
		machines[m.Nodes[node].Machine] = true
	}
	return len(machines)
}

type regionAddress struct {
	region  int
	address string
}

// nodeRegistry detects conflicts between the nodes of a map and new ones.
type nodeRegistry struct {
	m             *clustermap.Map
	nodeByName    map[string]clustermap.NodeIndex
	nameByAddress map[regionAddress]string
	// nodeByMachine omits removed nodes. A machine whose nodes are all removed
	// gets a new index when its name returns, so that it can take over slots
	// that still list those nodes as previous holders.
	nodeByMachine map[string]clustermap.NodeIndex
}

func newNodeRegistry(m *clustermap.Map) nodeRegistry {
	return nodeRegistry{
		m:             m,
		nodeByName:    make(map[string]clustermap.NodeIndex),
		nameByAddress: make(map[regionAddress]string),
		nodeByMachine: make(map[string]clustermap.NodeIndex),
	}
}

// addNodes appends active nodes to m, without assigning their cells.
func addNodes(m *clustermap.Map, specs []NodeSpec) (regionNodes, error) {
	registry := newNodeRegistry(m)
	for index := range m.Nodes {
		registry.registerNode(clustermap.NodeIndex(index))
	}
	meanWeight := computeMeanWeight(m, specs)
	var added regionNodes
	for _, spec := range specs {
		spec.Weight = cmp.Or(spec.Weight, meanWeight)
		node, err := registry.buildNode(spec)
		if err != nil {
			return regionNodes{}, fmt.Errorf("add node %q: %w", spec.Name, err)
		}
		index := clustermap.NodeIndex(len(m.Nodes))
		m.Nodes = append(m.Nodes, node)
		registry.registerNode(index)
		added[node.Region] = append(added[node.Region], index)
	}
	return added, nil
}

// NormalizeMachineName keeps two spellings of one host name or IP address from counting as two failure domains.
func NormalizeMachineName(name string) string {
	name = strings.TrimRight(strings.ToLower(strings.TrimSpace(name)), ".")
	if address, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil {
		return address.Unmap().String()
	}
	return name
}

func (r nodeRegistry) registerNode(index clustermap.NodeIndex) {
	node := r.m.Nodes[index]
	r.nodeByName[node.Name] = index
	if node.State != clustermap.StateRemoved {
		r.nameByAddress[regionAddress{node.Region, node.Address}] = node.Name
		r.nodeByMachine[NormalizeMachineName(r.m.Machines[node.Machine])] = index
	}
}

// buildNode validates spec, and adds its machine to the map if it is new.
func (r nodeRegistry) buildNode(spec NodeSpec) (clustermap.Node, error) {
	name := strings.TrimSpace(spec.Name)
	region, err := findRegion(r.m, spec.Region)
	if err != nil {
		return clustermap.Node{}, err
	}
	if name == "" {
		return clustermap.Node{}, errors.New("name is empty")
	}
	if existing, ok := r.nodeByName[name]; ok {
		return clustermap.Node{}, fmt.Errorf("name belongs to a node that is %s, and names are never reused", r.m.Nodes[existing].State)
	}
	if other, ok := r.nameByAddress[regionAddress{region, spec.Address}]; ok && spec.Address != "" {
		return clustermap.Node{}, fmt.Errorf("address %q belongs to node %q", spec.Address, other)
	}
	machine, err := r.findOrAddMachine(cmp.Or(strings.TrimSpace(spec.Machine), name), region)
	return clustermap.Node{
		Name: name, Region: region, Machine: machine, Weight: spec.Weight, State: clustermap.StateActive,
		Endpoint: spec.Endpoint, URL: spec.URL, AdminURL: spec.AdminURL,
	}, err
}

func (r nodeRegistry) findOrAddMachine(name string, region int) (int, error) {
	index, ok := r.nodeByMachine[NormalizeMachineName(name)]
	if !ok {
		r.m.Machines = append(r.m.Machines, name)
		return len(r.m.Machines) - 1, nil
	}
	sibling := r.m.Nodes[index]
	if sibling.Region != region {
		return 0, fmt.Errorf("machine %q is in region %q with node %q, and cannot also be in region %q",
			name, r.m.Regions[sibling.Region], sibling.Name, r.m.Regions[region])
	}
	return sibling.Machine, nil
}

func computeMeanWeight(m *clustermap.Map, specs []NodeSpec) uint32 {
	var totalWeight, nodeCount uint64
	for _, node := range m.Nodes {
		if node.State != clustermap.StateRemoved {
			totalWeight, nodeCount = totalWeight+uint64(node.Weight), nodeCount+1
		}
	}
	for _, spec := range specs {
		if spec.Weight > 0 {
			totalWeight, nodeCount = totalWeight+uint64(spec.Weight), nodeCount+1
		}
	}
	if nodeCount == 0 {
		return defaultWeight
	}
	return uint32(totalWeight / nodeCount)
}
