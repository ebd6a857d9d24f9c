package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete ID|URL|-...",
		Short: "Delete videos",
		Long: `Delete videos. The command succeeds once every deletion is durable; connected
nodes stop serving the videos within 5 s. Deleting a video again also succeeds.
It needs a delete or admin token, whose name the nodes' audit lines record.

A deletion is permanent, unless the cluster has a delete.retention. Within that
time 'coralreel restore' undoes it, except after --purge.

` + idListHelp + ` The same holds
if one belongs to the S3 gateway: delete its object through S3 instead.`,
		Example: `  coralreel delete "$ID"
  coralreel delete --purge --json - < takedowns.txt`,
	}
	change := newVideoChange(command, "deleted", "deletions")
	change.addConcurrencyFlag()
	command.Flags().BoolVar(&change.flags.deletesS3Videos, "force-s3", false,
		"also delete videos of the S3 gateway, although objects or the index may need them")
	isPurge := command.Flags().Bool("purge", false, "delete permanently, whatever delete.retention is")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ids, err := change.collectIDs(arguments)
		if err == nil && !change.flags.deletesS3Videos {
			err = refuseS3Videos(ids)
		}
		if err != nil {
			return err
		}
		if *isPurge {
			return change.runInParallel(ids, (*client.Client).Purge)
		}
		return change.runInParallel(ids, (*client.Client).Delete)
	}
	return command
}

// refuseS3Videos precedes the first deletion. Nodes refuse these videos too, but only one at a time.
func refuseS3Videos(ids []string) error {
	for _, text := range ids {
		if id, err := videoid.Parse(text); err == nil && id.GetMediaType().IsS3() {
			return newUsageError("nothing was deleted, because video %s belongs to the S3 gateway: delete its object through S3, "+
				"or pass --force-s3 to destroy it although an object or the index may need it", id.GetLabel())
		}
	}
	return nil
}
