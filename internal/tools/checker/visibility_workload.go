package checker

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// getRetention returns the cluster's delete.retention.
func (c *client) getRetention(ctx context.Context, node string) (time.Duration, error) {
	status, err := c.getStatus(ctx, node)
	if err != nil {
		return 0, err
	}
	for _, member := range status.Nodes {
		if text, isSet := member.Settings.Shared[config.KeyDeleteRetention]; isSet {
			retention, err := config.ParseDuration(text)
			if err != nil {
				return 0, fmt.Errorf("parse delete.retention: node=%s: %w", member.Name, err)
			}
			return retention, nil
		}
	}
	return 0, nil
}

// changeVisibility completes event, a block, an unblock, a delete with a retention or a restore. With
// event.HasPrecondition it first reads the ballot, and sends the request without a precondition if that fails.
func (c *client) changeVisibility(ctx context.Context, event Event, id string) Event {
	url := c.nodes.getNode(event.Node).URL + "/v1/videos/" + id
	if event.HasPrecondition {
		var state Event
		c.sendRequest(ctx, &state, http.MethodGet, url+"/state", nil)
		event.HasPrecondition, event.ETag = state.Status == http.StatusOK, state.ETag
	}
	route := map[Operation]struct{ method, suffix string }{
		OperationBlock: {http.MethodPut, "/block"}, OperationUnblock: {http.MethodDelete, "/block"},
		OperationRetain: {http.MethodDelete, ""}, OperationRestore: {http.MethodPost, "/restore"},
	}[event.Operation]
	c.sendRequest(ctx, &event, route.method, url+route.suffix, nil)
	return event
}

// drawChange mostly changes a recently changed video again, so that requests undo each other and race with expiries.
func (w *workload) drawChange(node string, videos []video) func(context.Context) Event {
	if len(w.changed) == 0 || w.random.IntN(4) == 0 {
		if w.random.IntN(8) == 0 {
			videos = w.hotSet
		}
		w.changed = append(w.changed, drawElement(w.random, videos))
	}
	target, operations := drawRecent(w.random, w.changed), []Operation{OperationBlock, OperationUnblock}
	if w.retention > 0 {
		operations = append(operations, OperationRetain, OperationRestore)
	}
	event := Event{Operation: drawElement(w.random, operations), Node: node, Video: target.index, HasPrecondition: w.random.IntN(4) > 0}
	return func(ctx context.Context) Event { return w.client.changeVisibility(ctx, event, target.id) }
}

// revealVideos unblocks and restores videos, so that the last audit reads the bytes of those that were hidden during the faults.
func (r *runner) revealVideos(ctx context.Context, videos []video) {
	var requests []auditRequest
	for _, target := range videos {
		for _, operation := range []Operation{OperationUnblock, OperationRestore} {
			requests = append(requests, func(node string) Event {
				return r.client.changeVisibility(ctx, Event{Operation: operation, Node: node, Video: target.index}, target.id)
			})
		}
	}
	r.runAudits(ctx, requests, r.listMembers())
}
