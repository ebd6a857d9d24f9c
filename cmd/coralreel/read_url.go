package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/config"
)

func newReadURLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read-url ID|URL",
		Short: "Print an expiring URL that does not reveal a video's ID",
		Long: `Print the path of a URL that reads one video through any node or proxy until it
expires. Neither it nor its responses reveal the ID. It needs the upload token.`,
		Example: `  echo "https://videos.example.com$(coralreel read-url --expires-in 1h "$ID")"`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	lifetime := 15 * time.Minute
	command.Flags().Var((*config.DurationFlag)(&lifetime), "expires-in", "lifetime of the URL, from 1s to 7d")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		video, err := parseVideoArgument(arguments[0])
		if err != nil {
			return err
		}
		cluster, err := flags.newClient(true)
		if err != nil {
			return err
		}
		defer cluster.Close()
		created, err := cluster.CreateReadURL(command.Context(), video.ID, lifetime)
		if err != nil {
			return err
		}
		return flags.printLine(command.OutOrStdout(), created, created.Path)
	}
	return command
}
