package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/platform/commandline"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "coralreel",
		Short: "Video storage with replicated hot and erasure-coded cold tiers across three regions",
		Example: `  coralreel demo
  coralreel dev up --detach
  coralreel upload clip.mp4`,
		Version:       status.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetUsageTemplate(root.UsageTemplate() + commandline.ExitCodeHelp)
	addHelpSection(root, "Videos", newUploadCommand(), newDownloadCommand(), newDeleteCommand(), newRestoreCommand(), newBlockCommand(),
		newUnblockCommand(), newListCommand(), newUploadURLCommand(), newReadURLCommand(), newPlayURLsCommand(), newExportCommand(), newImportCommand())
	addHelpSection(root, "Operations", newStatusCommand(), newExplainCommand(), newPromoteCommand(), newDemoteCommand(), newClusterCommand(),
		newRoutesCommand())
	addHelpSection(root, "Deployment", newInitCommand(), newSecretsCommand(), newNodeCommand(), newControllerCommand())
	addHelpSection(root, "Evaluation", newDemoCommand(), newDevCommand(), newBenchCommand(), newCheckCommand(), newSimulateCommand())
	addCompletions(root)
	return root
}

// addHelpSection adds commands to root, which lists them under title.
func addHelpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}
