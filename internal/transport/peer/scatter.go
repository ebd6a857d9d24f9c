package peer

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// scatter is one run of a Batch.
type scatter[Request, Response any, Result wire.Result[Result]] struct {
	Batch[Request, Response, Result]
	view View
	// targetsByNode holds the nodes whose results have not been yielded.
	targetsByNode         map[clustermap.NodeIndex][]Target
	skippedTargets        []Target
	acknowledged, pending []clustermap.SlotSet // by video
}

// Scatter runs the batch, and yields one result per target. A failed call yields its GetCallStatus.
//
// With IsSufficient it does not wait for the slowest node. Once every video can proceed, the other
// nodes get GetGracePeriod. They then yield wire.StatusStalled, or wire.StatusUnreachable if they are down, and later
// batches skip them wherever the others suffice.
func (batch Batch[Request, Response, Result]) Scatter(ctx context.Context, view View, options Options) iter.Seq2[Target, Result] {
	run := &scatter[Request, Response, Result]{
		Batch: batch, view: view, targetsByNode: map[clustermap.NodeIndex][]Target{},
		acknowledged: make([]clustermap.SlotSet, len(batch.IDs)), pending: make([]clustermap.SlotSet, len(batch.IDs)),
	}
	for index, id := range batch.IDs {
		if view.HasGroup(id.GetGroup()) {
			run.addVideo(index, id.GetGroup())
		}
	}
	return func(yield func(Target, Result) bool) {
		if batch.IsSufficient != nil {
			// The grace period decides when to stop waiting. The failure detector does not, because a busy node also
			// becomes unresponsive.
			options.WaitsUntilDown = true
			run.yieldUntilSufficient(Broadcast(ctx, view, batch.Method, run.buildRequests(), options), yield)
			return
		}
		for reply := range Broadcast(ctx, view, batch.Method, run.buildRequests(), options) {
			if !run.yieldReply(reply, yield) {
				return
			}
		}
	}
}

func (run *scatter[Request, Response, Result]) addVideo(index int, group uint32) {
	slots := run.GetSlots(index)
	if run.IsSufficient != nil {
		selected := slots
		slots = run.view.SkipStalled(group, selected, func(rest clustermap.SlotSet) bool { return run.IsSufficient(index, rest, selected&^rest) })
		for slot := range (selected &^ slots).All() {
			run.skippedTargets = append(run.skippedTargets, Target{Index: index, Slot: slot})
		}
	}
	run.pending[index] = slots
	for slot := range slots.All() {
		node := run.view.GetNode(group, slot)
		run.targetsByNode[node] = append(run.targetsByNode[node], Target{Index: index, Slot: slot})
	}
}

func (run *scatter[Request, Response, Result]) buildRequests() map[clustermap.NodeIndex]*Request {
	requests := make(map[clustermap.NodeIndex]*Request, len(run.targetsByNode))
	for node, targets := range run.targetsByNode {
		ids := make([]videoid.ID, len(targets))
		for position, target := range targets {
			ids[position] = run.IDs[target.Index]
		}
		requests[node] = run.BuildRequest(node, ids, targets)
	}
	return requests
}

func (run *scatter[Request, Response, Result]) yieldUntilSufficient(calls iter.Seq[Reply[Response]], yield func(Target, Result) bool) {
	startedAt, replies := time.Now(), make(chan Reply[Response], len(run.targetsByNode))
	go func() {
		for reply := range calls {
			replies <- reply
		}
	}()
	var graceEnded <-chan time.Time
	// Sufficiency only grows, so the videos below sufficientCount need no second check.
	for sufficientCount := 0; len(run.targetsByNode) > 0; {
		for sufficientCount < len(run.IDs) && run.canProceed(sufficientCount) {
			sufficientCount++
		}
		if sufficientCount == len(run.IDs) && run.arePendingNodesStalled() {
			run.skipPendingNodes(replies)
			break
		}
		if graceEnded == nil && sufficientCount == len(run.IDs) {
			graceEnded = time.After(GetGracePeriod(startedAt) + run.ExtraGracePeriod)
		}
		select {
		case reply := <-replies:
			if !run.yieldReply(reply, yield) {
				return
			}
		case <-graceEnded:
			for node := range run.targetsByNode {
				run.view.RecordStatus(node, wire.StatusStalled)
			}
			run.skipPendingNodes(replies)
		}
	}
	for _, target := range run.skippedTargets {
		status := wire.StatusStalled
		if run.view.GetHealth(run.view.GetNode(run.IDs[target.Index].GetGroup(), target.Slot)) == health.Down {
			status = wire.StatusUnreachable // As a call would have ended.
		}
		if !run.yieldResults([]Target{target}, nil, status, yield) {
			return
		}
	}
}

func (run *scatter[Request, Response, Result]) canProceed(index int) bool {
	return run.pending[index] == 0 || run.IsSufficient(index, run.acknowledged[index], run.pending[index])
}

func (run *scatter[Request, Response, Result]) arePendingNodesStalled() bool {
	for node := range run.targetsByNode {
		if !run.view.IsStalled(node) {
			return false
		}
	}
	return true
}

// skipPendingNodes stops waiting for the pending nodes. Their replies still show whether they have recovered.
func (run *scatter[Request, Response, Result]) skipPendingNodes(replies <-chan Reply[Response]) {
	view, nodeCount := run.view, len(run.targetsByNode)
	for _, targets := range run.targetsByNode {
		run.skippedTargets = append(run.skippedTargets, targets...)
	}
	clear(run.targetsByNode)
	go func() {
		for range nodeCount {
			if reply := <-replies; reply.Err == nil {
				view.RecordStatus(reply.Node, wire.StatusOK)
			}
		}
	}()
}

func (run *scatter[Request, Response, Result]) yieldReply(reply Reply[Response], yield func(Target, Result) bool) bool {
	targets := run.targetsByNode[reply.Node]
	delete(run.targetsByNode, reply.Node)
	if reply.Err != nil {
		return run.yieldResults(targets, nil, GetCallStatus(reply.Err), yield)
	}
	results := run.GetResults(reply.Node, reply.Response)
	run.recordResults(reply.Node, results)
	return run.yieldResults(targets, results, wire.StatusFailed, yield)
}

// recordResults ends a stall only in a batch with IsSufficient, because the others may not touch a disk.
func (run *scatter[Request, Response, Result]) recordResults(node clustermap.NodeIndex, results []Result) {
	if slices.ContainsFunc(results, func(result Result) bool { return result.GetStatus() == wire.StatusDiskStalled }) {
		run.view.RecordStatus(node, wire.StatusDiskStalled)
	} else if run.IsSufficient != nil && len(results) > 0 {
		run.view.RecordStatus(node, results[0].GetStatus())
	}
}

// yieldResults yields absentStatus for the targets beyond the end of results.
func (run *scatter[Request, Response, Result]) yieldResults(targets []Target, results []Result, absentStatus wire.Status,
	yield func(Target, Result) bool,
) bool {
	for position, target := range targets {
		var result Result
		if result = result.WithStatus(absentStatus); position < len(results) {
			result = results[position]
		}
		if run.pending[target.Index] = run.pending[target.Index].Without(target.Slot); result.GetStatus() == wire.StatusOK {
			run.acknowledged[target.Index] = run.acknowledged[target.Index].With(target.Slot)
		}
		if !yield(target, result) {
			return false
		}
	}
	return true
}
