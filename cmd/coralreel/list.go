package main

import (
	"bufio"
	"errors"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/config"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the ID of every durable video",
		Long: `Print the ID of every durable video that is not deleted, one per line; --json adds
its size, content type and creation time. It needs a list or admin token. The
list is complete only if the exit code is 0.

--blocked, --deleted and --deleted-since list hidden videos instead, and --json
then adds their states.`,
		Example: `  coralreel list | wc -l
  coralreel list --json | jq -r 'select(.size_bytes > 50e6).id'
  coralreel list --deleted-since 2027-01-10T14:30:00Z > mistaken.txt`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	part := addPartFlag(command)
	listsBlocked := command.Flags().Bool("blocked", false, "list the blocked videos")
	listsRetained := command.Flags().Bool("deleted", false, "list the deleted videos that 'coralreel restore' can bring back")
	sinceText := command.Flags().String("deleted-since", "",
		"like --deleted, for deletions since `TIME`: a duration such as 2h, or a time such as 2027-01-10T14:30:00Z")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var deletedSince time.Time
		if command.Flags().Changed("deleted-since") {
			*listsRetained = true
			if deletedSince, err = parseDeletedSince(*sinceText, time.Now()); err != nil {
				return err
			}
		}
		if *listsBlocked && *listsRetained {
			return newUsageError("--blocked excludes --deleted and --deleted-since; with --json, each listing shows both states")
		}
		cluster, err := flags.newClient(true)
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, output, getHiddenID := command.Context(), command.OutOrStdout(), func(video client.HiddenVideo) string { return video.ID }
		switch {
		case *listsBlocked:
			return printListing(output, flags, cluster.ListBlocked(ctx, *part), getHiddenID)
		case *listsRetained:
			return printListing(output, flags, cluster.ListRetained(ctx, *part, deletedSince), getHiddenID)
		}
		return printListing(output, flags, cluster.ListPart(ctx, *part), func(video client.Video) string { return video.ID })
	}
	return command
}

func addPartFlag(command *cobra.Command) *client.Part {
	part := new(client.Part)
	command.Flags().TextVar(part, "part", client.Part{}, "handle only part `INDEX/COUNT` of the library; INDEX starts at 0")
	return part
}

// parseDeletedSince refuses a time without a zone, because a guess would select hours of other deletions for a restore.
func parseDeletedSince(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if age, err := config.ParseDuration(text); err == nil && age > 0 {
		return now.Add(-age), nil
	}
	since, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return since, newUsageError("--deleted-since=%q must be a positive duration such as 2h, "+
			"or a time with seconds and a zone such as 2027-01-10T14:30:00Z or 2027-01-10T15:30:00+01:00", text)
	}
	if since.After(now) {
		return since, newUsageError("--deleted-since=%q is in the future: it is now %s", text, now.UTC().Format(time.RFC3339))
	}
	return since, nil
}

func printListing[Video any](output io.Writer, flags *clientFlags, videos iter.Seq2[Video, error], getID func(Video) string) error {
	buffered := bufio.NewWriter(output)
	for video, err := range videos {
		if err != nil {
			return errors.Join(err, buffered.Flush())
		}
		if err := flags.printLine(buffered, video, getID(video)); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
