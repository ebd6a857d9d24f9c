package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/provision"
)

func (flags *clusterFlags) newSetAddressCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-address TOPOLOGY_FILE NODE...", Short: "Change the host, ports or machine of nodes", Args: cobra.MinimumNArgs(2),
		Long: `Give the named nodes the addresses, the URLs and the machine that they have in TOPOLOGY_FILE.
They keep their names, their regions and their slots, so no data moves.

A default name derives from the host. So when you change a host, set name to the former name.
Stop a node first, unless it already answers at the new address. Afterwards,
'coralreel init TOPOLOGY_FILE --update' writes its new certificate and listen addresses.

The command refuses to put two holders of a placement group on one machine.`,
		Example: "  coralreel cluster set-address topology.toml east-3\n  coralreel cluster set-address topology.toml east-3 --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (request protocol.ChangeRequest, err error) {
		topology, clusterMap, err := flags.loadTopologyAndMap(command, arguments[0])
		if err != nil {
			return request, err
		}
		request.SetAddresses, err = provision.ListNodeAddresses(topology, clusterMap, arguments[1:])
		return request, err
	})
}

func (flags *clusterFlags) newSetWeightCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-weight NODE=WEIGHT...", Short: "Change the share of the data that nodes store", Args: cobra.MinimumNArgs(1),
		Long: `Change the weights of nodes, as after adding disks to them. Slots then move among the nodes
of the same region and cell, until each has a share that is proportional to its weight.
A machine holds at most one slot of each placement group, however heavy it is.

Give the nodes the same weights in the topology file. To empty a node, drain it.`,
		Example: "  coralreel cluster set-weight east-3=200\n  coralreel cluster set-weight east-3=200 west-3=200 --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (protocol.ChangeRequest, error) {
		weights, err := parseWeights(arguments)
		return protocol.ChangeRequest{SetWeights: weights}, err
	})
}

func parseWeights(assignments []string) (map[string]uint32, error) {
	weights := map[string]uint32{}
	for _, assignment := range assignments {
		name, value, _ := strings.Cut(assignment, "=")
		weight, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32)
		if err != nil {
			return nil, newUsageError("argument %q: expected NODE=WEIGHT, with an integer from 1 to %d", assignment, uint32(math.MaxUint32))
		}
		if _, isRepeated := weights[name]; isRepeated {
			return nil, newUsageError("node=%q is named twice", name)
		}
		weights[name] = uint32(weight)
	}
	return weights, nil
}

func (flags *clusterFlags) newAddControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-controller TOPOLOGY_FILE NAME", Short: "Add a controller", Args: cobra.ExactArgs(2),
		Long: `Add the controller NAME of TOPOLOGY_FILE to the cluster map.

Afterwards, 'coralreel init TOPOLOGY_FILE --update' writes its directory. Start it with
--initialize. It joins as a learner, and votes once it has caught up.

The command refuses unless the controllers that vote now are a majority of the new number.`,
		Example: "  coralreel cluster add-controller topology.toml east-1-controller --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (request protocol.ChangeRequest, err error) {
		request.AddController, err = readControllerSpec(arguments[0], arguments[1])
		return request, err
	})
}

func (flags *clusterFlags) newMoveControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "move-controller TOPOLOGY_FILE NAME", Short: "Change the host or ports of a controller", Args: cobra.ExactArgs(2),
		Long: `Give the stopped or lost controller NAME the addresses that it has in TOPOLOGY_FILE.
A default name derives from the host. So when you change the host, set name to the former name.

Afterwards, 'coralreel init TOPOLOGY_FILE --update' updates its directory. Start it on the new
host with its data directory, or on an empty one with --replace.

The command refuses unless the other controllers have a quorum without it.`,
		Example: "  coralreel cluster move-controller topology.toml east-0-controller --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (request protocol.ChangeRequest, err error) {
		request.MoveController, err = readControllerSpec(arguments[0], arguments[1])
		return request, err
	})
}

func (flags *clusterFlags) newRemoveControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove-controller NAME", Short: "Remove a running or lost controller", Args: cobra.ExactArgs(1),
		Long: `Remove a controller from the cluster map and from the quorum.

The command refuses unless the other controllers have a quorum without it, and its region keeps one.`,
		Example: "  coralreel cluster remove-controller east-0-controller --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (request protocol.ChangeRequest, err error) {
		request.RemoveController = arguments[0]
		return request, nil
	})
}

func readControllerSpec(topologyPath, name string) (*protocol.ControllerSpec, error) {
	topology, err := provision.ReadTopology(topologyPath)
	if err != nil {
		return nil, err
	}
	return provision.DescribeController(topology, name)
}

// describeMemberChange says what change does, and what the operator must do after it.
func describeMemberChange(change protocol.MemberChange) string {
	const updateStep = "No data moves.\n  Afterwards, run 'coralreel init TOPOLOGY_FILE --update', and "
	switch {
	case change.AddController != nil:
		return "A controller is added. " + updateStep + "start the controller with --initialize."
	case change.MoveController != nil:
		return "A controller moves. " + updateStep + "start the controller, with --replace if its data directory is empty."
	case change.RemoveController != "":
		return "A controller is removed. No data moves.\n  Afterwards, stop it, and delete its entry in the topology and its directories."
	default:
		return "The addresses of nodes change. " + updateStep + "start each node with its updated directory."
	}
}

func printChangedFields(output io.Writer, changes []protocol.FieldChange) {
	if len(changes) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n  PROCESS\tFIELD\tFROM\tTO")
	for _, change := range changes {
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\n", change.Name, change.Field, cmp.Or(change.OldValue, "-"), cmp.Or(change.NewValue, "-"))
	}
	table.Flush()
}
