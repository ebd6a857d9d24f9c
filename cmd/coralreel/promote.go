package main

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/config"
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
	command.Flags().Var((*config.DurationFlag)(&duration), "for", "how long to keep the replicas (default: heat.half_life)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		durationText := ""
		if command.Flags().Changed("for") {
			if duration <= 0 || duration > admin.MaxPinDuration {
				return newUsageError("--for=%v must be positive and at most %v", duration, admin.MaxPinDuration)
			}
			durationText = duration.String()
		}
		ids, err := parseVideoIDs(arguments)
		if err != nil {
			return err
		}
		batches := planPromotionBatches(ids, admin.PromotionRequest{Regions: regions, Duration: durationText})
		return runTierChanges(command, flags, ids, "promotions", func(ctx context.Context, nodes *admin.Failover, id videoid.ID) error {
			return batches[id].promoteVideo(ctx, nodes, id)
		})
	}
	return command
}

// A request costs about 25 calls and nine fsyncs, however few videos it has. A node copies only maxPromotionBatchBytes
// of a request at a time, so larger videos are faster in separate ones.
const (
	maxPromotionBatchCount = 16
	maxPromotionBatchBytes = 32 << 20
)

// promotionBatch is one request for several videos, which the first of them sends.
type promotionBatch struct {
	request   admin.PromotionRequest
	sizeBytes int64

	sendOnce sync.Once
	response admin.PromotionResponse
	err      error
}

// planPromotionBatches groups consecutive videos into requests like template, and returns the batch of each.
func planPromotionBatches(ids []videoid.ID, template admin.PromotionRequest) map[videoid.ID]*promotionBatch {
	batches := make(map[videoid.ID]*promotionBatch, len(ids))
	batch := &promotionBatch{request: template}
	for _, id := range ids {
		if len(batch.request.IDs) == maxPromotionBatchCount || batch.sizeBytes+id.GetSizeBytes() > maxPromotionBatchBytes {
			batch = &promotionBatch{request: template}
		}
		batch.request.IDs = append(batch.request.IDs, id.String())
		batch.sizeBytes += id.GetSizeBytes()
		batches[id] = batch
	}
	return batches
}

func (batch *promotionBatch) promoteVideo(ctx context.Context, nodes *admin.Failover, id videoid.ID) error {
	batch.sendOnce.Do(func() { batch.response, batch.err = sendPromotion(ctx, nodes, batch.request) })
	response, err := batch.response, batch.err
	// One ID of another cluster makes a node refuse the whole request.
	statusError, isAnswered := errors.AsType[*client.StatusError](err)
	if isAnswered && statusError.StatusCode == http.StatusBadRequest && len(batch.request.IDs) > 1 {
		request := batch.request
		request.IDs = []string{id.String()}
		response, err = sendPromotion(ctx, nodes, request)
	}
	if cause, hasFailed := response.Failures[id.String()]; hasFailed {
		return errors.New(cause)
	}
	return err
}

func sendPromotion(ctx context.Context, nodes *admin.Failover, request admin.PromotionRequest) (response admin.PromotionResponse, err error) {
	err = nodes.Call(ctx, func(node *admin.Client) (err error) {
		response, err = node.Promote(ctx, request)
		return err
	})
	return response, err
}
