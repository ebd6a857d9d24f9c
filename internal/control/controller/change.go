package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// maxChangeAttemptCount bounds the compare-and-swap attempts of a change that names no epoch.
const maxChangeAttemptCount = 5

// handleChange plans an operator's change, and commits it if the request says so.
func (c *controller) handleChange(ctx context.Context, message protocol.ChangeMessage) protocol.ChangeReply {
	request := message.ChangeRequest
	if request.HasRemovals() || request.Settings.GetStripeWidth() != nil {
		if err := c.waitForHeartbeats(ctx); err != nil {
			return refuseChange(protocol.RefusalUnavailable, err)
		}
	}
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	reply := c.attemptChange(ctx, message)
	for attempt := 1; attempt < maxChangeAttemptCount && reply.Refusal == protocol.RefusalConflict && request.Epoch == nil; attempt++ {
		reply = c.attemptChange(ctx, message)
	}
	return reply
}

// waitForHeartbeats returns once no running node is silent merely because a controller has started or stopped.
func (c *controller) waitForHeartbeats(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 6*liveness.GracePeriod)
	defer cancel()
	for {
		if c.lastRound.Load().isSettled {
			return nil
		}
		if !wait.Sleep(ctx, retryInterval) {
			return errors.New("cannot tell which nodes are running, because a controller keeps restarting or losing its connection")
		}
	}
}

// beginChange returns the map on which a change may be based. The caller holds changeMutex.
func (c *controller) beginChange(ctx context.Context) (*session, *clustermap.Map, error) {
	active := c.getSession()
	if active == nil {
		return nil, nil, errors.New(*c.waitReason.Load())
	}
	current, err := c.readVerifiedMap(ctx, active)
	return active, current, err
}

func (c *controller) attemptChange(ctx context.Context, message protocol.ChangeMessage) protocol.ChangeReply {
	request, leadership := message.ChangeRequest, message.Leadership
	responsive := c.lastRound.Load().responsive // beginChange covers the epochs of these nodes.
	active, current, err := c.beginChange(ctx)
	isUnverified := errors.Is(err, errUnverified)
	if err != nil && (!isUnverified || !request.AcceptDataLoss) {
		return refuseChange(protocol.RefusalUnavailable, err)
	}
	if request.Epoch != nil && *request.Epoch != current.Epoch {
		return refuseChange(protocol.RefusalConflict, fmt.Errorf("the map is at epoch=%d, not at expectedEpoch=%d: plan the change again", current.Epoch, *request.Epoch))
	}
	if count := protocol.CountRemovedNodes(current); request.RemovedNodeCount != nil && *request.RemovedNodeCount != count {
		return refuseChange(protocol.RefusalConflict, fmt.Errorf("the map has removedNodeCount=%d, expected %d: plan the change again", count, *request.RemovedNodeCount))
	}
	next, plan, err := planChange(current, request, c.lastRound.Load())
	if err != nil {
		return refuseChange(protocol.RefusalInvalid, err)
	}
	// The operator gives up the removed nodes, such as those of a cell that never started, so the sample need not cover them.
	if isUnverified && !liveness.IsSampleSufficient(next, responsive) {
		return refuseChange(protocol.RefusalUnavailable, errUnverified)
	}
	if request.CountMemberChanges() > 0 {
		err := c.checkRunningMembers(ctx, active, current, next)
		if errors.Is(err, errStillRunning) && !request.Apply {
			plan.Warnings = append(plan.Warnings, err.Error())
		} else if err != nil {
			return refuseChange(protocol.RefusalInvalid, err)
		}
	}
	plan.IsApplied = request.Apply
	if !request.Apply || next == current {
		return protocol.ChangeReply{Plan: plan}
	}
	// The read of current has told this member of any election, and a change since that read fails the commit.
	if actual := (protocol.Leadership{Generation: active.generation, RaftTerm: active.GetStatus().Term}); leadership.RaftTerm != 0 && actual != leadership {
		return refuseChange(protocol.RefusalElection, errors.New("the controllers have elected a leader since the request, so nothing has changed: repeat it"))
	}
	if message.DeadlineMillis != 0 && c.readClockMillis() > message.DeadlineMillis {
		return refuseChange(protocol.RefusalElection, errors.New("the request has passed its deadline, so nothing has changed: repeat it"))
	}
	return c.commitChange(ctx, active, current, next, plan)
}

// readClockMillis returns protocol.ControllerState.ClockMillis.
func (c *controller) readClockMillis() int64 {
	return c.startedAt.UnixMilli() + time.Since(c.startedAt).Milliseconds()
}

// commitChange answers with plan once next has replaced current.
func (c *controller) commitChange(ctx context.Context, active *session, current, next *clustermap.Map,
	plan protocol.ChangePlan,
) protocol.ChangeReply {
	err := c.commitMap(ctx, active, current, next)
	if errors.Is(err, etcdmember.ErrConflict) {
		return refuseChange(protocol.RefusalConflict, err)
	}
	if err != nil && !c.isMapCommitted(ctx, active, next) {
		return refuseChange(protocol.RefusalUnavailable, fmt.Errorf("the change may still take effect; check `coralreel cluster show`: %w", err))
	}
	c.logger.Info("applied an operator's change", "epoch", next.Epoch, "move_count", plan.MoveCount)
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
