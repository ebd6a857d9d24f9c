// Package devcluster runs a three-region cluster on one machine and injects faults into it.
//
// It provisions the cluster like `coralreel init`, and runs the production node
// and controller commands; the only additions are a network simulator process and
// the injection of disk faults (package diskfault).
// No daemon supervises them. Everything is in the cluster's directory:
//
//	cluster.json   description for other programs (State)
//	manifest.json  shape, settings and cuts (manifest)
//	deployment/    output of package provision
//	data/NAME/     fast and capacity directories, or a controller's data directory
//	logs/NAME.log  stdout and stderr
//	tls/           the certificate of the public listeners, if they serve TLS
//	run/           PID files, locks, disk faults and the input of the simulator (netsim.Config)
//
// Invariants: files change and processes start or stop only under run/cluster.lock,
// and no command waits for a node or controller to serve while it holds that lock.
package devcluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const manifestVersion = 1

var regionNames = [netsim.RegionCount]string{"east", "central", "west"}

// processKind is also the subcommand that runs a node or a controller.
type processKind string

const (
	kindNode       processKind = "node"
	kindController processKind = "controller"
	kindSimulator  processKind = "simulator"
	kindGateway    processKind = "s3"
)

const (
	initializeFlag = "--initialize"
	replaceFlag    = "--replace"
)

// manifest is the stored definition of a cluster.
type manifest struct {
	Version           int              `json:"version"`
	Executable        string           `json:"executable"`
	BasePort          int              `json:"base_port"`
	RoundTrip         time.Duration    `json:"round_trip_nanoseconds"`
	Bandwidth         netsim.Bandwidth `json:"bits_per_second,omitempty"`
	Settings          config.Values    `json:"settings"` // every value is a string
	Cuts              netsim.Cuts      `json:"cuts"`
	CapacityDiskCount int              `json:"capacity_disk_count,omitempty"` // of a new node
	UsesTLS           bool             `json:"tls,omitempty"`                 // of a new node
	Processes         []*process       `json:"processes"`
	S3                *s3Manifest      `json:"s3,omitempty"`
}

// process is one member of the cluster, running or not.
type process struct {
	Name              string      `json:"name"`
	Kind              processKind `json:"kind"`
	Region            int         `json:"region"`                        // unused for the simulator
	Port              int         `json:"port"`                          // the first of portsPerProcess
	CapacityDiskCount int         `json:"capacity_disk_count,omitempty"` // of a node; 0: one
	UsesTLS           bool        `json:"tls,omitempty"`                 // on the public listener of a node
	// FormatFlag permits the process to format its empty directories. It is set only
	// by creation and by Wipe, and is cleared once the directories have content.
	FormatFlag string `json:"format_flag,omitempty"`
	IsRemoved  bool   `json:"removed,omitempty"` // see Cluster.Remove
}

// newManifest numbers the nodes first, so that the first node has the base port.
func newManifest(options Options, basePort, simulatorCount int) *manifest {
	m := &manifest{Version: manifestVersion, BasePort: basePort, RoundTrip: options.RegionRoundTrip, Bandwidth: options.RegionBandwidth}
	m.CapacityDiskCount, m.UsesTLS = options.CapacityDiskCount, options.UsesTLS
	for region := range regionNames {
		m.addProcesses(kindNode, region, options.NodesPerRegion)
	}
	for region := range regionNames {
		m.addProcesses(kindController, region, options.ControllersPerRegion)
	}
	for index := range simulatorCount {
		m.Processes = append(m.Processes, &process{Name: fmt.Sprintf("network-%d", index), Kind: kindSimulator, Port: m.getNextPort()})
	}
	return m
}

func (m *manifest) getNextPort() int { return m.BasePort + portsPerProcess*len(m.Processes) }

func (m *manifest) addProcesses(kind processKind, region, count int) []*process {
	prefix := regionNames[region]
	if kind == kindController {
		prefix += "-controller"
	}
	firstIndex := len(selectRegion(selectKind(m.Processes, kind), region))
	for index := firstIndex; index < firstIndex+count; index++ {
		name := fmt.Sprintf("%s-%d", prefix, index)
		m.Processes = append(m.Processes, &process{
			Name: name, Kind: kind, CapacityDiskCount: m.CapacityDiskCount, UsesTLS: m.UsesTLS && kind == kindNode,
			Region: region, Port: m.getNextPort(), FormatFlag: initializeFlag,
		})
	}
	return m.Processes[len(m.Processes)-count:]
}

func selectProcesses(processes []*process, isSelected func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return !isSelected(p) })
}

func selectKind(processes []*process, kinds ...processKind) []*process {
	return selectProcesses(processes, func(p *process) bool { return slices.Contains(kinds, p.Kind) })
}

func selectRegion(processes []*process, region int) []*process {
	return selectProcesses(processes, func(p *process) bool { return p.Region == region })
}

// resolveTargets returns the nodes and controllers that targets name, directly or by region, once each.
// An S3 gateway is a client of the cluster, so only its own name selects it.
func (m *manifest) resolveTargets(targets []string) ([]*process, error) {
	candidates := selectKind(m.Processes, kindNode, kindController, kindGateway)
	isSelected := map[*process]bool{}
	for _, target := range targets {
		name := normalizeName(target)
		matches := selectProcesses(candidates, func(p *process) bool {
			return p.Name == name || regionNames[p.Region] == name && !p.IsRemoved && p.Kind != kindGateway
		})
		if len(matches) == 0 {
			return nil, fmt.Errorf("unknown target %q: expected a region (%s) or a process name from %s, such as east-0 or east-controller-0",
				target, strings.Join(regionNames[:], ", "), stateFileName)
		}
		for _, match := range matches {
			isSelected[match] = true
		}
	}
	return selectProcesses(candidates, func(p *process) bool { return isSelected[p] }), nil
}

func parseRegion(name string) (int, error) {
	region := slices.Index(regionNames[:], normalizeName(name))
	if region < 0 {
		return 0, fmt.Errorf("unknown region %q: expected one of %s", name, strings.Join(regionNames[:], ", "))
	}
	return region, nil
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }
