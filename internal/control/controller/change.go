package controller

import (
	"context"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxChangeAttemptCount bounds the compare-and-swap attempts of a change that names no epoch.
const maxChangeAttemptCount = 5

// handleChange plans an operator's change, and commits it if the request says so.
func (c *controller) handleChange(ctx context.Context, request protocol.ChangeRequest) protocol.ChangeReply {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	reply := c.attemptChange(ctx, request)
	for attempt := 1; attempt < maxChangeAttemptCount && reply.Refusal == protocol.RefusalConflict && request.Epoch == nil; attempt++ {
		reply = c.attemptChange(ctx, request)
	}
	return reply
}

func (c *controller) attemptChange(ctx context.Context, request protocol.ChangeRequest) protocol.ChangeReply {
	active := c.getSession()
	if active == nil {
		return refuseChange(protocol.RefusalUnavailable, errors.New(*c.waitReason.Load()))
	}
	current, err := c.readVerifiedMap(ctx, active)
	if err != nil {
		return refuseChange(protocol.RefusalUnavailable, err)
	}
	if request.Epoch != nil && *request.Epoch != current.Epoch {
		return refuseChange(protocol.RefusalConflict, fmt.Errorf("the map is at epoch=%d, not at expectedEpoch=%d: plan the change again", current.Epoch, *request.Epoch))
	}
	next, plan, err := planChange(current, request, c.lastRound.Load().freeBytes)
	if err != nil {
		return refuseChange(protocol.RefusalInvalid, err)
	}
	if request.Apply && next != current {
		err := c.commitMap(ctx, active, current, next)
		if errors.Is(err, etcdmember.ErrConflict) {
			return refuseChange(protocol.RefusalConflict, err)
		}
		if err != nil && !c.isMapCommitted(ctx, active, next) {
			return refuseChange(protocol.RefusalUnavailable, fmt.Errorf("the change may still take effect; check `coralreel cluster show`: %w", err))
		}
		c.logger.Info("applied an operator's change", "epoch", next.Epoch, "move_count", plan.MoveCount)
	}
	plan.IsApplied = request.Apply
	return protocol.ChangeReply{Plan: plan}
}

// isMapCommitted reads back the outcome of a commit that timed out.
func (c *controller) isMapCommitted(ctx context.Context, active *session, expected *clustermap.Map) bool {
	actual, err := c.readVerifiedMap(ctx, active)
	return err == nil && string(actual.Encode()) == string(expected.Encode())
}

func refuseChange(refusal protocol.Refusal, cause error) protocol.ChangeReply {
	return protocol.ChangeReply{Refusal: refusal, Detail: cause.Error()}
}
