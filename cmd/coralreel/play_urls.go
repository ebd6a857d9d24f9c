package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/config"
)

func newPlayURLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "play-urls ID|URL|-...",
		Short: "Print the URLs from which a viewer should read videos",
		Long: `Print one line per video, in argument order, with three URLs on different
machines, the best first. It needs the upload token. The argument - reads one ID
or URL per line from stdin.

An ID that the cluster never issued leaves an empty line, and the exit code is 1.
The URLs of a deleted video answer 410.`,
		Example: `  ffplay "$(coralreel play-urls "$ID" | cut -d ' ' -f 1)"
  coralreel play-urls --json --region west --expires-in 1h - < feed.txt`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	var options client.PlayOptions
	command.Flags().StringVar(&options.Region, "region", "", "the viewer's `REGION` (default: that of the node which answers)")
	command.Flags().StringVar(&options.Viewer, "viewer", "", "stable `NAME` of the viewer, whose popular videos then come from the same nodes")
	command.Flags().Var((*config.DurationFlag)(&options.Lifetime), "expires-in", "make the URLs private, with a lifetime from 1s to 7d")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("expires-in") && options.Lifetime <= 0 { // The client would return public URLs.
			return newUsageError("--expires-in=%v must be from 1s to 7d", options.Lifetime)
		}
		ids, err := collectVideoIDs(arguments, command.InOrStdin(), "stdin has no ID")
		if err != nil {
			return err
		}
		return printPlayURLs(command, flags, ids, options)
	}
	return command
}

func printPlayURLs(command *cobra.Command, flags *clientFlags, ids []string, options client.PlayOptions) error {
	cluster, err := flags.newClient(true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	videos, err := cluster.CreatePlayURLs(command.Context(), ids, options)
	if err != nil {
		return err
	}
	var firstErr error
	for index, video := range videos {
		if video.Error != "" && firstErr == nil {
			firstErr = fmt.Errorf("video %d of %d: %s", index+1, len(videos), video.Error)
		}
		if err := flags.printLine(command.OutOrStdout(), video, strings.Join(video.URLs, " ")); err != nil {
			return err
		}
	}
	return firstErr
}
