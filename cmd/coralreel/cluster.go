package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// clusterFlags are the flags of every `cluster` subcommand.
type clusterFlags struct {
	target *targetFlags
	isJSON bool
	// minFormatVersion is the version that the release of the addressed node must support.
	minFormatVersion clustermap.FormatVersion
}

func newClusterCommand() *cobra.Command {
	command := newGroupCommand("cluster", "Show and change the membership of a cluster")
	command.Long = `Show and change the membership of a cluster.

A change first prints its plan, and the command that applies exactly that plan.
That command fails if the map has changed in between. --yes does both steps.`
	command.Example = "  coralreel cluster show\n  coralreel cluster drain east-3"
	flags := &clusterFlags{target: addTargetFlags(command)}
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	command.AddCommand(
		flags.newShowCommand(), flags.newAddCommand(), flags.newRebuildRegionCommand(), flags.newRecoverCommand(), flags.newSetURLsCommand(),
		flags.newConfirmCopiesCommand(), flags.newUpgradeCommand(), flags.newSetCommand(), flags.newUnsetCommand(), flags.newSettingsCommand(),
		flags.newSetAddressCommand(), flags.newSetWeightCommand(), flags.newRebalanceCommand(),
		flags.newAddControllerCommand(), flags.newMoveControllerCommand(), flags.newRemoveControllerCommand(),
		flags.newChangeCommand(&cobra.Command{
			Use: "drain NODE...", Short: "Move all slots off nodes, which serve until they are empty", Args: cobra.MinimumNArgs(1),
			Example: "  coralreel cluster drain east-3\n  coralreel cluster drain east-3 --apply --epoch 17",
		}, func(names []string) (protocol.ChangeRequest, error) { return protocol.ChangeRequest{Drain: names}, nil }),
		flags.newRemovalCommand(&cobra.Command{
			Use: "remove NODE...", Short: "Remove drained or dead nodes permanently; repair rebuilds what they still hold",
			Args:    cobra.MinimumNArgs(1),
			Example: "  coralreel cluster remove east-3 --yes",
		}, func(names []string) (protocol.ChangeRequest, error) {
			return protocol.ChangeRequest{Remove: names}, nil
		}),
		flags.newFixedChangeCommand("grow", "Add the placement groups that the size of the cluster warrants", protocol.ChangeRequest{Grow: true}),
		flags.newFixedChangeCommand("pause-demotion", "Keep the replicas of all videos until resume-demotion",
			protocol.ChangeRequest{IsDemotionPaused: new(true)}),
		flags.newFixedChangeCommand("resume-demotion", "Let cooling videos be demoted again",
			protocol.ChangeRequest{IsDemotionPaused: new(false)}),
	)
	return command
}

func (flags *clusterFlags) connect(command *cobra.Command) (*membership.Client, error) {
	resolved, err := flags.target.resolveAdmin()
	if err != nil {
		return nil, err
	}
	return membership.ConnectToRelease(command.Context(), resolved.AdminEndpoints, resolved.Token, flags.minFormatVersion)
}

func printClusterJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (flags *clusterFlags) newFixedChangeCommand(name, short string, request protocol.ChangeRequest) *cobra.Command {
	return flags.newChangeCommand(&cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, Example: "  coralreel cluster " + name + " --yes"},
		func([]string) (protocol.ChangeRequest, error) { return request, nil })
}

const topologyFileHelp = `TOPOLOGY_FILE is the file of 'coralreel init'. Its nodes that the cluster map lacks
are the new ones. Afterwards, 'coralreel init TOPOLOGY_FILE --add' writes their
credentials and configuration.`

func (flags *clusterFlags) newAddCommand() *cobra.Command {
	var shouldGrow bool
	command := &cobra.Command{
		Use: "add TOPOLOGY_FILE", Short: "Add nodes and move slots to them", Args: cobra.ExactArgs(1),
		Long:    "Add nodes and move slots to them.\n\n" + topologyFileHelp,
		Example: "  coralreel cluster add topology.toml\n  coralreel cluster add topology.toml --grow --yes",
	}
	command.Flags().BoolVar(&shouldGrow, "grow", false, "also add placement groups; implied if a cell is full")
	shouldHold := command.Flags().Bool("hold", false, "move no data: the nodes are only gateways until enough are held to form a cell")
	cell := command.Flags().Int("cell", 0, "add all the nodes to the existing cell `N`, as for a wider stripe")
	return flags.newChangeCommand(command, func(arguments []string) (protocol.ChangeRequest, error) {
		nodes, err := flags.findNewNodes(command, arguments[0])
		request := protocol.ChangeRequest{Add: nodes, Grow: shouldGrow, Hold: *shouldHold}
		if command.Flags().Changed("cell") {
			request.Cell = cell
		}
		return request, err
	})
}

func (flags *clusterFlags) newRebuildRegionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rebuild-region REGION TOPOLOGY_FILE", Short: "Replace all nodes of a lost region", Args: cobra.ExactArgs(2),
		Long:    "Remove all nodes of a lost region, and give their slots to new nodes, which repair\nthen fills from the other two regions.\n\n" + topologyFileHelp,
		Example: "  coralreel cluster rebuild-region west topology.toml",
	}
	return flags.newRemovalCommand(command, func(arguments []string) (protocol.ChangeRequest, error) {
		nodes, err := flags.findNewNodes(command, arguments[1])
		return protocol.ChangeRequest{RebuildRegion: arguments[0], Add: nodes}, err
	})
}

func (flags *clusterFlags) loadTopologyAndMap(command *cobra.Command, topologyPath string) (provision.Topology, *clustermap.Map, error) {
	topology, err := provision.ReadTopology(topologyPath)
	if err != nil {
		return topology, nil, err
	}
	client, err := flags.connect(command)
	if err != nil {
		return topology, nil, err
	}
	clusterMap, err := client.FetchMap(command.Context())
	return topology, clusterMap, err
}

// findNewNodes returns the nodes of a topology file that the cluster map lacks, of which there must be one.
func (flags *clusterFlags) findNewNodes(command *cobra.Command, topologyPath string) ([]protocol.NewNode, error) {
	topology, clusterMap, err := flags.loadTopologyAndMap(command, topologyPath)
	if err != nil {
		return nil, err
	}
	nodes, err := provision.FindNewNodes(topology, clusterMap)
	if err == nil && len(nodes) == 0 {
		err = fmt.Errorf("every node of topology %q is already in the cluster map at epoch %d", topologyPath, clusterMap.Epoch)
	}
	return nodes, err
}
