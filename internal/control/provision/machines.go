package provision

import (
	"cmp"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/placement"
)

func (node Node) getMachineName() string {
	return cmp.Or(placement.NormalizeMachineName(node.Machine), placement.NormalizeMachineName(node.Host))
}

// checkDefaultMachines fails if the default machine of a node makes its host count as a second failure domain.
func checkDefaultMachines(nodes []Node) error {
	machineByHost := map[string]string{}
	for _, node := range nodes {
		if host := placement.NormalizeMachineName(node.Host); node.getMachineName() != host {
			machineByHost[host] = node.getMachineName()
		}
	}
	for _, node := range nodes {
		machine, hasMachine := machineByHost[placement.NormalizeMachineName(node.Host)]
		if hasMachine && placement.NormalizeMachineName(node.Machine) == "" {
			return fmt.Errorf("host=%q has a node with machine=%q and one without a machine: set machine on each of its nodes",
				node.Host, machine)
		}
	}
	return nil
}
