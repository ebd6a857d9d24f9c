package promotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxRetryRoundCount bounds the rounds that repeat a call after a transient failure and pinRetryDelay. Later
	// rounds only replace the candidates that have failed.
	maxRetryRoundCount = 8
	maxPinRoundCount   = maxRetryRoundCount + clustermap.CandidateCount - 1
	pinRetryDelay      = 250 * time.Millisecond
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

// createReplicas has two candidates in each of regions fetch each video whose write has succeeded. Those are the primaries,
// unless one fails. It follows the changes of the map.
func (promoter *Promoter) createReplicas(ctx context.Context, ids []videoid.ID, regions []int, writes []pinstore.Outcome) []error {
	errs := make([]error, len(ids))
	answersByVideo := make([]pinAnswers, len(ids))
	for index := range ids {
		errs[index] = cmp.Or(writes[index].Err, wire.ErrFailed)
		answersByVideo[index] = pinAnswers{}
	}
	options := replicate.GetBulkOptions()
	options.WaitsUntilDown = true // Every answer is needed, and the promotion itself can make a node unresponsive.
	for round := range maxPinRoundCount {
		view := promoter.Network.GetView()
		slotsByVideo := make([]clustermap.SlotSet, len(ids))
		isPending := func(index int) bool { return writes[index].Err == nil && errs[index] != nil }
		for index, id := range ids {
			if isPending(index) {
				slotsByVideo[index] = answersByVideo[index].selectNextSlots(view, id.GetGroup(), regions, round < maxRetryRoundCount)
			}
		}
		batch := peer.Batch[wire.PinRequest, wire.StatusList, wire.Status]{
			Method: wire.Pin, IDs: ids, GetResults: peer.GetStatuses,
			GetSlots: func(index int) clustermap.SlotSet { return slotsByVideo[index] },
			BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.PinRequest {
				return &wire.PinRequest{IDs: ids, List: pinstore.EncodeOutcomes(writes, targets)}
			},
		}
		var hasFailed, needsDelay bool
		for target, status := range batch.Scatter(ctx, view, options) {
			answersByVideo[target.Index][view.GetNode(ids[target.Index].GetGroup(), target.Slot)] = status
			hasFailed = hasFailed || status != wire.StatusOK
			needsDelay = needsDelay || isTransient(status)
		}
		for index, id := range ids {
			if isPending(index) {
				errs[index] = combineOutcomes(view.Map, regions, answersByVideo[index].countReplicas(view, id.GetGroup()))
			}
		}
		if !hasFailed || ctx.Err() != nil || needsDelay && !wait.Sleep(ctx, pinRetryDelay) {
			break
		}
	}
	return errs
}

// pinAnswers holds the latest answer of each node to the wire.Pin calls for one video.
type pinAnswers map[clustermap.NodeIndex]wire.Status

// isTransient reports whether the same call can succeed once the nodes have installed the same map.
func isTransient(status wire.Status) bool {
	return status == wire.StatusStale || status == wire.StatusNotReady
}

// selectNextSlots returns the candidates to call for the replicas that regions still lack.
func (answers pinAnswers) selectNextSlots(view peer.View, group uint32, regions []int, retriesCalls bool) (slots clustermap.SlotSet) {
	for _, region := range regions {
		var eligible clustermap.SlotSet
		missingCount := clustermap.PrimaryCount
		for slot := range view.GetRegionCandidates(group, region).All() {
			switch status, hasAnswered := answers[view.GetNode(group, slot)]; {
			case !hasAnswered || retriesCalls && isTransient(status):
				eligible = eligible.With(slot)
			case status == wire.StatusOK:
				missingCount--
			case status == wire.StatusDeleted || status == wire.StatusSuperseded: // No other candidate may store it either.
				return 0
			}
		}
		slots |= selectHolders(view, group, eligible&view.GetRegionCandidates(group, region), max(missingCount, 0))
	}
	return slots
}

// countReplicas returns the outcome in each region, from the answers of the current candidates.
func (answers pinAnswers) countReplicas(view peer.View, group uint32) (outcomes [clustermap.RegionCount]regionOutcome) {
	for slot := range view.GetCandidateSlots(group).All() {
		outcome := &outcomes[view.GetSlotRegion(group, slot)]
		if status, hasAnswered := answers[view.GetNode(group, slot)]; status == wire.StatusOK {
			outcome.replicaCount++
		} else if hasAnswered {
			outcome.err = status.GetError()
		}
	}
	return outcomes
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
	errs := slices.Repeat([]error{promoter.Pins.MergeEncodedList(request.List)}, len(request.IDs)) // This node may have missed their write.
	if err := promoter.Local.RunUnlessStalled(func() error {
		// A release that has checked for the pins before their arrival must end before the replicas count as present.
		unlock, err := promoter.Heat.LockVideos(ctx, request.IDs)
		if err == nil {
			unlock()
			promoter.restoreReplicas(ctx, request.IDs, errs)
		}
		return err
	}); err != nil {
		return &wire.StatusList{Statuses: slices.Repeat([]wire.Status{wire.GetStatus(err)}, len(request.IDs))}, nil
	}
	return promoter.Local.AcknowledgeWrites(request.IDs, errs, origin.Epoch), nil
}

// restoreReplicas gives this node a replica of each video whose element of errs is nil, unless a demotion has superseded
// its pin. It sets that element to the outcome, and records the failures.
func (promoter *Promoter) restoreReplicas(ctx context.Context, ids []videoid.ID, errs []error) {
	request := &wire.RestoreRequest{Source: clustermap.NoNode, IsPromotion: true}
	var indexes []int
	for index, id := range ids {
		switch entry := promoter.Pins.GetEntry(pin.GetKey(id)); {
		case errs[index] != nil:
			promoter.Failures.RecordFailure(failurelog.Promotion, errs[index])
		case entry.IsDemotion():
			errs[index] = wire.ErrSuperseded
		default:
			request.IDs = append(request.IDs, id)
			request.DemotionVersions = append(request.DemotionVersions, entry.GetDemotionVersion())
			indexes = append(indexes, index)
		}
	}
	for position, err := range promoter.Replicator.RestoreReplicas(ctx, request) {
		if !errors.Is(err, wire.ErrSuperseded) {
			promoter.Failures.RecordFailure(failurelog.Promotion, err)
		}
		errs[indexes[position]] = err
	}
}
