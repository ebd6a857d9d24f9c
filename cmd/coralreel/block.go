package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
)

func newBlockCommand() *cobra.Command {
	return setBlockAction(&cobra.Command{
		Use:   "block ID|URL|-...",
		Short: "Stop serving videos, but keep them",
		Long: `Stop serving videos until 'coralreel unblock'. The command succeeds once every
block is durable; connected nodes answer 451 within 5 s. The cluster keeps and
repairs a blocked video. It needs a delete or admin token.

` + idListHelp,
		Example: `  coralreel block "$ID"
  coralreel-s3 locate videos v/42/source.mp4 | coralreel block -`,
	}, "blocked", "blocks", (*client.Client).Block)
}

func newUnblockCommand() *cobra.Command {
	return setBlockAction(&cobra.Command{
		Use:   "unblock ID|URL|-...",
		Short: "Serve blocked videos again",
		Long: `End the block of videos. Connected nodes serve them again within 5 s, unless they
are also deleted. It needs a delete or admin token.

` + idListHelp,
		Example: `  coralreel unblock "$ID"
  coralreel unblock --json - < appeals.txt`,
	}, "unblocked", "unblocks", (*client.Client).Unblock)
}

func setBlockAction(command *cobra.Command, participle, noun string, changeVideo func(*client.Client, context.Context, string) error,
) *cobra.Command {
	change := newVideoChange(command, participle, noun)
	change.addConcurrencyFlag()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ids, err := change.collectIDs(arguments)
		if err != nil {
			return err
		}
		return change.runInParallel(ids, changeVideo)
	}
	return command
}
