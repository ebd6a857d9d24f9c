package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote ID|URL...",
		Short: "Give videos replicas ahead of demand",
		Long: `Give videos two replicas in each of the regions, and keep them for the duration
whatever their heat. Afterwards the policy decides again, and 'coralreel demote'
ends it early. The command returns once the pin is durable and the replicas exist.
It needs the admin token.`,
		Example: `  coralreel promote "$ID"
  coralreel promote "$ID" --region east --region west --for 6h`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	var regions []string
	var duration time.Duration
	command.Flags().StringSliceVar(&regions, "region", nil, "`REGION` that gets replicas (repeatable or comma-separated; default: all)")
	command.Flags().DurationVar(&duration, "for", 0, "how long to keep the replicas (default: heat.half_life)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		durationText := ""
		if command.Flags().Changed("for") {
			if duration <= 0 || duration > admin.MaxPinDuration {
				return newUsageError("--for=%v must be positive and at most %v", duration, admin.MaxPinDuration)
			}
			durationText = duration.String()
		}
		return runTierChanges(command, flags, arguments, "promotions", func(cluster *admin.Client, ctx context.Context, id videoid.ID) error {
			response, err := cluster.Promote(ctx, admin.PromotionRequest{IDs: []string{id.String()}, Regions: regions, Duration: durationText})
			if cause, hasFailed := response.Failures[id.String()]; hasFailed {
				return errors.New(cause)
			}
			return err
		})
	}
	return command
}
