package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/provision"
)

func (flags *clusterFlags) newSetURLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-urls TOPOLOGY_FILE [NODE...]", Short: "Change the URLs that discovery reports for nodes", Args: cobra.MinimumNArgs(1),
		Long: `Give the named nodes, or all nodes, the url and admin_url that they have in TOPOLOGY_FILE.
Clients discover these URLs. No listener changes, and no data moves.`,
		Example: "  coralreel cluster set-urls topology.toml\n  coralreel cluster set-urls topology.toml east-3 --yes",
	}
	return flags.newChangeCommand(command, func(arguments []string) (protocol.ChangeRequest, error) {
		topology, err := provision.ReadTopology(arguments[0])
		if err != nil {
			return protocol.ChangeRequest{}, err
		}
		urls, err := provision.ListNodeURLs(topology, arguments[1:])
		return protocol.ChangeRequest{SetURLs: urls}, err
	})
}

func printChangedURLs(output io.Writer, nodes []protocol.NodeURLs) {
	fmt.Fprintf(output, "  The URLs of %d nodes change. No data moves.\n", len(nodes))
	for _, node := range nodes[:min(len(nodes), maxListedNodeCount)] {
		fmt.Fprintf(output, "  %s: url=%s admin_url=%s\n", node.Name, node.URL, node.AdminURL)
	}
	if len(nodes) > maxListedNodeCount {
		fmt.Fprintf(output, "  and %d more nodes; --json lists all\n", len(nodes)-maxListedNodeCount)
	}
}
