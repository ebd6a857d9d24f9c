package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/membership"
)

func (flags *clusterFlags) newSettingsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "settings [NAME]",
		Short: "Show the effective settings of a node or controller, and their sources",
		Long: `Show the effective settings of a running node or controller, by default of the
node that answers. The sources are, from the lowest precedence: default, file,
environment, flag, cluster ('cluster set') and cluster_node ('cluster set --node').
'coralreel status' names the processes whose settings differ from the others.`,
		Example: "  coralreel cluster settings east-3\n  coralreel cluster settings east-3 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE:    flags.showSettings,
	}
}

func (flags *clusterFlags) showSettings(command *cobra.Command, arguments []string) error {
	client, err := flags.connect(command)
	if err != nil {
		return err
	}
	report, err := client.FetchSettings(command.Context(), strings.Join(arguments, ""))
	if err != nil {
		return err
	}
	if flags.isJSON {
		return printClusterJSON(command, report)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Settings of %s at epoch %d:\n\nKEY\tSOURCE\tCHANGED BY\tVALUE\n", report.Name, report.Epoch)
	for _, setting := range report.Settings {
		method := "restart"
		if setting.IsLive {
			method = "cluster set"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", setting.Key, setting.Source, method, cmp.Or(setting.Value, "-"))
	}
	for _, key := range slices.Sorted(maps.Keys(report.Rejections)) {
		fmt.Fprintf(table, "\nThe cluster's %s is rejected: %s.\n", key, report.Rejections[key])
	}
	return table.Flush()
}

// printClusterSettings adds the values of the cluster map to a table.
func printClusterSettings(table io.Writer, settings []membership.SettingOverview) {
	if len(settings) > 0 {
		fmt.Fprintln(table, "\nSETTING\tVALUE\tNODE")
	}
	for _, setting := range settings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", setting.Key, setting.Value, cmp.Or(setting.Node, "(all)"))
	}
}
