// Package provision turns a topology into the files from which a cluster starts.
//
//	OUTPUT/authority/          the cluster's secrets; stays with the operator
//	OUTPUT/nodes/NAME/         one self-contained directory per node
//	OUTPUT/controllers/NAME/   and per controller:
//	    coralreel.toml         configuration, with paths relative to this directory
//	    credentials/           see package secrets
//	    bootstrap.map          a cluster map that contains the process
//	    host                   its host in the topology, for deploy/operator.sh
//	    *.yaml                 with the table kubernetes: the objects of the process
//	OUTPUT/kubernetes/REGION/  with that table: the kustomization of a region
//
// Invariants: nothing that exists is overwritten, except the kustomizations of regions, and by
// RotateSecrets, EnableTLS and UpdateDirectories,
// and a directory appears only once it is complete.
package provision

import (
	_ "embed"
	"fmt"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// ExampleTopology is a commented topology file.
//
//go:embed example.toml
var ExampleTopology string

// ExampleKubernetesTopology is a commented topology file with the table kubernetes.
//
//go:embed example_kubernetes.toml
var ExampleKubernetesTopology string

// Topology describes every process of a cluster. docs/configuration.md gives the defaults.
type Topology struct {
	// IsPlaintext selects plain HTTP for the listeners whose settings name no certificate.
	IsPlaintext bool           `toml:"plaintext"`
	Settings    map[string]any `toml:"settings"`
	Regions     []Region       `toml:"regions"`
	Public      *Public        `toml:"public"`
	Kubernetes  *Kubernetes    `toml:"kubernetes"`
}

// Region lists the processes of one region.
type Region struct {
	Name        string       `toml:"name"`
	Controllers []Controller `toml:"controllers"`
	Nodes       []Node       `toml:"nodes"`
	// NodeSelector has the labels of the region's Kubernetes machines.
	NodeSelector map[string]string `toml:"node_selector"`
}

// Process holds the fields that nodes and controllers have in common. Only Host is required.
type Process struct {
	Host            string         `toml:"host"`
	Name            string         `toml:"name"`
	Port            int            `toml:"port"` // the first of its consecutive ports
	Address         string         `toml:"address"`
	ExternalAddress string         `toml:"external_address"`
	Settings        map[string]any `toml:"settings"`
}

// Node describes a node. It listens on Port (public), Port+1 (admin) and Port+2 (RPC).
type Node struct {
	Process
	Machine             string   `toml:"machine"`
	Weight              *uint32  `toml:"weight"`
	URL                 string   `toml:"url"`
	AdminURL            string   `toml:"admin_url"`
	FastDirectories     []string `toml:"fast_directories"`
	CapacityDirectories []string `toml:"capacity_directories"`
}

// Controller describes a controller. It listens on Port (RPC), Port+1 (etcd peers) and Port+2 (metrics).
type Controller struct {
	Process
	PeerURL       string `toml:"peer_url"`
	DataDirectory string `toml:"data_directory"`
}

// ReadTopology reads a topology file. An unknown key is an error.
func ReadTopology(path string) (Topology, error) {
	var topology Topology
	if err := config.DecodeFile(path, &topology); err != nil {
		return Topology{}, fmt.Errorf("read topology: path=%q: %w", path, err)
	}
	return topology, nil
}
