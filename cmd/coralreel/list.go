package main

import (
	"bufio"
	"errors"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the ID of every durable video",
		Long: `Print the ID of every durable video, one per line; --json adds its size, content
type and creation time. It needs a list or admin token. The list is complete
only if the exit code is 0.`,
		Example: `  coralreel list | wc -l
  coralreel list --json | jq -r 'select(.size_bytes > 50e6).id'`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	part := addPartFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return runList(command, flags, *part) }
	return command
}

func addPartFlag(command *cobra.Command) *client.Part {
	part := new(client.Part)
	command.Flags().TextVar(part, "part", client.Part{}, "handle only part `INDEX/COUNT` of the library; INDEX starts at 0")
	return part
}

func runList(command *cobra.Command, flags *clientFlags, part client.Part) error {
	cluster, err := flags.newClient(true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	output := bufio.NewWriter(command.OutOrStdout())
	for video, err := range cluster.ListPart(command.Context(), part) {
		if err != nil {
			return errors.Join(err, output.Flush())
		}
		if err := flags.printLine(output, video, video.ID); err != nil {
			return err
		}
	}
	return output.Flush()
}
