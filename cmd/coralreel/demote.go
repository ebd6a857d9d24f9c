package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// tierChangeResult is the JSON output of promote and demote for one video.
type tierChangeResult struct {
	ID          string `json:"id"`
	IsSucceeded bool   `json:"succeeded"`
	Error       string `json:"error,omitempty"`
}

func newDemoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demote ID|URL...",
		Short: "Move videos to the cold tier now, whatever their heat",
		Long: `Run the normal demotion now, and return once every video is cold. It ends a pin and
resets the heat; further reads may promote a video again. A demotion that is unsafe
at present fails and keeps the replicas. One that a fault interrupts may have ended
the pin and released some replicas: the error says so. It needs the admin token.`,
		Example: `  coralreel demote "$ID"
  coralreel list | xargs coralreel demote --keep-pins`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	keepsPins := command.Flags().Bool("keep-pins", false,
		"skip pinned and deleted videos, and keep the heat; this also works before an upgrade is finalized")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ids, err := parseVideoIDs(arguments)
		if err != nil {
			return err
		}
		demoteVideo := (*admin.Client).Demote
		if *keepsPins {
			demoteVideo = releaseVideo
		}
		return runTierChanges(command, flags, ids, "demotions", func(ctx context.Context, nodes *admin.Failover, id videoid.ID) error {
			return nodes.Call(ctx, func(node *admin.Client) error { return demoteVideo(node, ctx, id) })
		})
	}
	return command
}

// releaseVideo succeeds for a video that was deleted since it was listed, which needs no space either.
func releaseVideo(cluster *admin.Client, ctx context.Context, id videoid.ID) error { //nolint:revive // It has the type of a method expression.
	if err := cluster.Release(ctx, id); !errors.Is(err, client.ErrDeleted) {
		return err
	}
	return nil
}

// computeTierChangeConcurrency overlaps the round trips between regions, of which a change takes four to seven. It
// bounds the bytes in progress, because each request has a timeout.
func computeTierChangeConcurrency(largestBytes int64) int {
	const minConcurrency, maxConcurrency, maxBytesInProgress = 24, 128, 1 << 30
	return int(min(max(maxBytesInProgress/max(largestBytes, 1), minConcurrency), maxConcurrency))
}

// runTierChanges applies change to the videos in parallel, and prints the results in argument order.
func runTierChanges(command *cobra.Command, flags *clientFlags, ids []videoid.ID, noun string,
	change func(context.Context, *admin.Failover, videoid.ID) error) error {
	resolved, err := flags.resolveAdminTarget()
	if err != nil {
		return err
	}
	nodes, err := admin.NewFailover(command.Context(), resolved.AdminEndpoints, resolved.Token)
	if err != nil {
		return err
	}
	var totalBytes, largestBytes int64
	for _, id := range ids {
		totalBytes += id.GetSizeBytes()
		largestBytes = max(largestBytes, id.GetSizeBytes())
	}
	progress := newTransferProgress(command.ErrOrStderr(), flags.isJSON, command.Name(), totalBytes)
	defer progress.Close()
	return videoBatch{
		noun: noun, count: len(ids), concurrency: computeTierChangeConcurrency(largestBytes),
		execute: func(ctx context.Context, index int) error {
			defer progress.addBytes(ids[index].GetSizeBytes())
			if err := change(ctx, nodes, ids[index]); err != nil {
				return fmt.Errorf("%s video %s: %w", command.Name(), ids[index].GetLabel(), err)
			}
			return nil
		},
		printResult: func(index int, failure error) error {
			if !flags.isJSON {
				return nil
			}
			result := tierChangeResult{ID: ids[index].String(), IsSucceeded: failure == nil}
			if failure != nil {
				result.Error = failure.Error()
			}
			return flags.printLine(command.OutOrStdout(), result, "")
		},
		errorOutput: progress.wrapOutput(command.ErrOrStderr()),
	}.run(command.Context())
}
