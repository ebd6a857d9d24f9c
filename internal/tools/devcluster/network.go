package devcluster

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const (
	maxCellNodesPerRegion = 100
	// A peer opens one connection per traffic class, and the simulator holds both ends of each.
	descriptorsPerPeer = 2 * 2
	// Linux divides busy cores equally among sessions, and each process has its own. The simulators
	// do a sixth of the work, and beyond one cell a smaller share of the processes would starve them.
	maxSingleCellNodesPerRegion = 24
	nodesPerSimulator           = 5
)

// countSimulators returns 1 unless the cluster has several cells, or the connections between regions
// could exceed the file descriptors of one process. Every node connects to all others in its cell.
func countSimulators(nodesPerRegion int, maxDescriptorCount uint64) int {
	remotePeerCount := (len(regionNames) - 1) * min(nodesPerRegion, maxCellNodesPerRegion)
	descriptorCount := len(regionNames) * nodesPerRegion * remotePeerCount * descriptorsPerPeer
	simulatorCount := 1 + int(uint64(descriptorCount)/maxDescriptorCount)
	if nodesPerRegion > maxSingleCellNodesPerRegion {
		return max(simulatorCount, len(regionNames)*nodesPerRegion/nodesPerSimulator)
	}
	return simulatorCount
}

// buildNetworkConfig assigns the processes to the simulators in turn, so adding nodes moves no route.
func (m *manifest) buildNetworkConfig(simulator *process) netsim.Config {
	network := netsim.Config{ControlAddress: simulator.getAddress(simulatorControlOffset), RoundTrip: m.RoundTrip, Bandwidth: m.Bandwidth, Cuts: m.Cuts}
	addRoute := func(p *process, externalOffset, targetOffset int) {
		route := netsim.Route{ListenAddress: p.getAddress(externalOffset), TargetAddress: p.getAddress(targetOffset), Region: p.Region}
		network.Routes = append(network.Routes, route)
	}
	simulators, targets := selectKind(m.Processes, kindSimulator), selectKind(m.Processes, kindNode, kindController)
	for index := slices.Index(simulators, simulator); index < len(targets); index += len(simulators) {
		if target := targets[index]; target.Kind == kindNode {
			addRoute(target, nodeExternalOffset, nodeRPCOffset)
		} else {
			addRoute(target, controllerExternalOffset, controllerRPCOffset)
			addRoute(target, controllerExternalPeerOffset, controllerPeerOffset)
		}
	}
	return network
}

// SetBandwidth limits each direction of every link between regions. The limit outlasts Down and Up.
func (c *Cluster) SetBandwidth(ctx context.Context, bandwidth netsim.Bandwidth) error {
	return c.updateManifest(ctx, func(m *manifest) error {
		m.Bandwidth = bandwidth
		if len(c.selectStopped(m.Processes)) == len(m.Processes) {
			return nil
		}
		return c.applyNetwork(ctx, m)
	})
}

// applyNetwork starts the simulators if necessary, and returns once they have the network of m.
func (c *Cluster) applyNetwork(ctx context.Context, m *manifest) error {
	simulators := selectKind(m.Processes, kindSimulator)
	for _, simulator := range simulators {
		network := m.buildNetworkConfig(simulator)
		network.SchedulePath = c.layout.getPath("run", "network.schedule")
		if err := writeJSON(c.layout.getNetworkPath(simulator), network); err != nil {
			return err
		}
	}
	if err := c.startProcesses(ctx, m, simulators); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, simulators) // Its check makes a simulator reread its file.
}
