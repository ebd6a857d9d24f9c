package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore ID|URL|-...",
		Short: "Undo deletions within delete.retention",
		Long: `Undo deletions whose delete.retention has not ended. Connected nodes serve the
videos again within 5 s, under the same IDs, unless they are also blocked. The
command fails for each video that is deleted permanently, and restores the
others. Running it again is safe. It needs a delete or admin token.

` + idListHelp,
		Example: `  coralreel restore "$ID"
  coralreel list --deleted-since 2h | coralreel restore -`,
	}
	change := newVideoChange(command, "restored", "restores")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ids, err := change.collectIDs(arguments)
		if err != nil {
			return err
		}
		var failures []error // The concurrency is 1, so the indexes ascend.
		return change.runBatch(ids, func(ctx context.Context, cluster *client.Client, index int) error {
			if index == len(failures) {
				failures = append(failures, cluster.RestoreVideos(ctx, ids[index:min(index+client.RestoreBatchCount, len(ids))])...)
			}
			return failures[index]
		})
	}
	return command
}
