package promotion

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// PinError reports the regions in which a video did not get its replicas, and those in which it did.
type PinError struct {
	PromotedRegions []string
	// Causes has one element per failed region, and each names its region.
	Causes []error
}

func (pinError *PinError) Error() string {
	var clauses []string
	if len(pinError.PromotedRegions) > 0 {
		clauses = append(clauses, "promoted in "+strings.Join(pinError.PromotedRegions, " and "))
	}
	for _, cause := range pinError.Causes {
		clauses = append(clauses, cause.Error())
	}
	return strings.Join(clauses, "; ")
}

func (pinError *PinError) Unwrap() []error { return pinError.Causes }

// Pin promotes videos in the given regions ahead of demand, and keeps their replicas for duration. It returns nil for
// each video whose pin is durable, and which has two replicas in every one of the regions. If only replicas are missing,
// the error is a *PinError.
func (promoter *Promoter) Pin(ctx context.Context, ids []videoid.ID, regions []int, duration time.Duration) (errs []error) {
	writes := promoter.Pins.WriteRequest(ctx, pinstore.Request{
		IDs: ids, Regions: regions, Duration: duration, CheckVideo: func(int) error { return ctx.Err() },
	})
	for len(errs) < len(ids) && ctx.Err() == nil {
		batch, _ := replicate.CutBatch(ids[len(errs):], func(id videoid.ID) videoid.ID { return id })
		errs = append(errs, promoter.createReplicas(ctx, batch, regions, writes[len(errs):])...)
	}
	for _, write := range writes[len(errs):] {
		errs = append(errs, cmp.Or(write.Err, ctx.Err()))
	}
	return errs
}

// createReplicas has the primaries of regions fetch each video whose write has succeeded.
func (promoter *Promoter) createReplicas(ctx context.Context, ids []videoid.ID, regions []int, writes []pinstore.Outcome) []error {
	view := promoter.Network.GetView()
	batch := peer.Batch[wire.PinRequest, wire.StatusList, wire.Status]{
		Method: wire.Pin, IDs: ids, GetResults: peer.GetStatuses,
		GetSlots: func(index int) (slots clustermap.SlotSet) {
			if writes[index].Err != nil {
				return 0
			}
			for _, region := range regions {
				slots |= selectPrimaries(view, ids[index].GetGroup(), region)
			}
			return slots
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.PinRequest {
			return &wire.PinRequest{IDs: ids, List: pinstore.EncodeOutcomes(writes, targets)}
		},
	}
	outcomes := make([][clustermap.RegionCount]regionOutcome, len(ids))
	options := replicate.GetBulkOptions()
	options.WaitsUntilDown = true // Every answer is needed, and the promotion itself can make a node unresponsive.
	for target, status := range batch.Scatter(ctx, view, options) {
		if outcome := &outcomes[target.Index][view.GetSlotRegion(ids[target.Index].GetGroup(), target.Slot)]; status == wire.StatusOK {
			outcome.replicaCount++
		} else {
			outcome.err = status.GetError()
		}
	}
	errs := make([]error, len(ids))
	for index := range ids {
		errs[index] = cmp.Or(writes[index].Err, combineOutcomes(view.Map, regions, outcomes[index]))
	}
	return errs
}

// regionOutcome is the result of pinning one video in one region.
type regionOutcome struct {
	replicaCount int
	err          error // The last refusal of a holder.
}

// combineOutcomes returns nil if each of regions has both replicas, and otherwise a *PinError.
func combineOutcomes(clusterMap *clustermap.Map, regions []int, outcomes [clustermap.RegionCount]regionOutcome) error {
	var pinError PinError
	for _, region := range regions {
		if name, outcome := clusterMap.Regions[region], outcomes[region]; outcome.replicaCount >= clustermap.PrimaryCount {
			pinError.PromotedRegions = append(pinError.PromotedRegions, name)
		} else {
			pinError.Causes = append(pinError.Causes, fmt.Errorf("%s confirmed %d of %d replicas: %w",
				name, outcome.replicaCount, clustermap.PrimaryCount, cmp.Or(outcome.err, wire.ErrFailed)))
		}
	}
	if len(pinError.Causes) == 0 {
		return nil
	}
	return &pinError
}

func (promoter *Promoter) handlePin(ctx context.Context, origin peer.Origin, request *wire.PinRequest) (*wire.StatusList, error) {
	errs := promoter.Pins.ApplyPins(ctx, request)
	// A release that has checked for the pins before their arrival must end before the replicas count as present.
	unlock, err := promoter.Heat.LockVideos(ctx, request.IDs)
	if err != nil {
		return nil, err
	}
	unlock()
	promoter.restoreReplicas(ctx, request.IDs, errs)
	return promoter.Local.AcknowledgeWrites(request.IDs, errs, origin.Epoch), nil
}

// restoreReplicas gives this node a replica of each video whose element of errs is nil, unless a demotion has superseded
// its pin. It sets that element to the outcome, and records the failures.
func (promoter *Promoter) restoreReplicas(ctx context.Context, ids []videoid.ID, errs []error) {
	request := &wire.RestoreRequest{Source: clustermap.NoNode, IsPromotion: true}
	var indexes []int
	for index, id := range ids {
		switch {
		case errs[index] != nil:
			promoter.Failures.RecordFailure(failurelog.Promotion, errs[index])
		case promoter.Pins.IsDemoted(id):
			errs[index] = wire.ErrSuperseded
		default:
			request.IDs = append(request.IDs, id)
			indexes = append(indexes, index)
		}
	}
	for position, err := range promoter.Replicator.RestoreReplicas(ctx, request) {
		promoter.Failures.RecordFailure(failurelog.Promotion, err)
		promoter.Heat.RepeatDemotion(request.IDs[position]) // One may have overtaken the copy.
		errs[indexes[position]] = err
	}
}
