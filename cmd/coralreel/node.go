package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/node"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node --config FILE [--initialize | --replace | --format-permit FILE | --format-disk DIRECTORY] [--check]",
		Short: "Run a storage node, which is also a gateway for every video",
		Long: `Run a storage node until SIGINT or SIGTERM, after which it drains and stops.
SIGHUP reloads its certificates and tokens.

A node formats a directory only with --initialize, --replace, --format-permit or
--format-disk, because an empty one may be an unmounted disk.`,
		Example: `  coralreel node --config east-0/coralreel.toml --initialize   # first start
  coralreel node --config east-0/coralreel.toml                # every later start
  coralreel node --config east-0/coralreel.toml --replace      # after the loss of a disk`,
		Args: cobra.NoArgs,
	}
	flags := addProcessFlags(command,
		"first start of a new node: format its directories",
		"a disk was lost or restored from a copy: format the empty directories, and catch up")
	diskDirectory := command.Flags().String("format-disk", "", "format the replaced, empty disk at `DIRECTORY` and exit; the running node then uses it")
	for _, other := range []string{"initialize", "replace", "format-permit", "check"} {
		command.MarkFlagsMutuallyExclusive("format-disk", other)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, logger, err := flags.load()
		if err != nil {
			return err
		}
		defer flags.logOutput.Flush()
		if command.Flags().Changed("format-disk") {
			return node.FormatDisk(configuration, *diskDirectory)
		}
		flags.applyFormatPermit(logger)
		if flags.isCheck {
			return flags.reportCheck(node.CheckConfiguration(configuration, node.RunOptions(flags.format), logger))
		}
		return node.Run(command.Context(), configuration, node.RunOptions(flags.format), logger)
	}
	return command
}
