package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/controller"
)

func newControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "controller --config FILE [--initialize | --replace | --format-permit FILE] [--check]",
		Short: "Run a controller, which stores and changes the cluster map",
		Long: `Run a controller until SIGINT or SIGTERM. SIGHUP reloads its credentials.

Controllers store the cluster map in an embedded etcd, and reassign the slots of
failed nodes. Reads, uploads and deletes work without them.`,
		Example: `  coralreel controller --config east-0-controller/coralreel.toml --initialize   # first start
  coralreel controller --config east-0-controller/coralreel.toml                # every later start
  coralreel controller --config east-0-controller/coralreel.toml --replace      # after the loss of its disk`,
		Args: cobra.NoArgs,
	}
	flags := addProcessFlags(command,
		"first start of a new controller: format the empty data directory",
		"the disk was lost: format the data directory, rejoin the others and catch up")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, logger, err := flags.load()
		if err != nil {
			return err
		}
		defer flags.logOutput.Flush()
		flags.applyFormatPermit(logger)
		options := controller.RunOptions{
			Initialize: flags.format.Initialize, Replace: flags.format.Replace, FormatOnly: flags.format.FormatOnly,
			FormatEmpty: flags.format.FormatEmpty, FlushLog: flags.logOutput.Flush,
		}
		if flags.isCheck {
			return flags.reportCheck(controller.CheckConfiguration(configuration, options, logger))
		}
		return controller.Run(command.Context(), configuration, options, logger)
	}
	return command
}
