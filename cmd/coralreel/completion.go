package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// addCompletions derives shell completion from the placeholders in the usage of command and of its
// subcommands. Names come from the local cluster's files, so completing never waits for the network.
func addCompletions(command *cobra.Command) {
	if _, arguments, _ := strings.Cut(command.Use, " "); command.ValidArgsFunction == nil && !command.HasSubCommands() {
		command.ValidArgsFunction = selectCompletion(arguments)
	}
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); placeholder != "" {
			// It fails only for a flag that has its own completion, which is kept.
			_ = command.RegisterFlagCompletionFunc(flag.Name, selectCompletion(placeholder))
		}
	})
	for _, subcommand := range command.Commands() {
		addCompletions(subcommand)
	}
}

func selectCompletion(placeholders string) cobra.CompletionFunc {
	hasPlaceholder := func(name string) bool { return strings.Contains(placeholders, name) }
	switch {
	case hasPlaceholder("FILE"):
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	case hasPlaceholder("DIR"):
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	case !slices.ContainsFunc([]string{"TARGET", "REGION", "NODE"}, hasPlaceholder):
		return cobra.NoFileCompletions
	}
	return func(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		directory, _ := command.Flags().GetString("dir")
		state, _ := devcluster.ReadState(resolveDirectory(directory)) // Without a local cluster there are no names.
		if !hasPlaceholder("NODE") {
			names = append(names, state.Regions...)
		}
		if !hasPlaceholder("REGION") {
			for _, node := range state.Nodes {
				names = append(names, node.Name)
			}
		}
		if hasPlaceholder("TARGET") {
			for _, controller := range state.Controllers {
				names = append(names, controller.Name)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
