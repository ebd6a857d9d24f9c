package controller

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

// startOperation records that node has forwarded a request of caller. request may be nil.
func (c *controller) startOperation(action, node string, caller audit.Caller, request any) *audit.Operation {
	operation := c.audit.NewOperation(action, caller)
	operation.AddField("node", node)
	if request != nil {
		operation.AddRequest(request)
	}
	operation.RecordStart()
	return operation
}

func recordReply(operation *audit.Operation, reply protocol.ChangeReply) {
	switch reply.Refusal {
	case "":
		operation.AddField("epoch", fmt.Sprint(reply.Plan.NextEpoch))
		operation.RecordOutcome(audit.OutcomeSucceeded, "")
	case protocol.RefusalUnavailable, protocol.RefusalElection:
		operation.RecordOutcome(audit.OutcomeFailed, reply.Detail)
	default:
		operation.RecordOutcome(audit.OutcomeRefused, reply.Detail)
	}
}

func (c *controller) handleAuditedChange(ctx context.Context, node string, message protocol.ChangeMessage) protocol.ChangeReply {
	if !message.Apply {
		return c.handleChange(ctx, message)
	}
	operation := c.startOperation(protocol.ActionChange, node, message.Caller, message.ChangeRequest)
	reply := c.handleChange(ctx, message)
	recordReply(operation, reply)
	return reply
}

func (c *controller) handleAuditedUpgrade(ctx context.Context, node string, upgrade protocol.Upgrade) protocol.ChangeReply {
	operation := c.startOperation(protocol.ActionUpgrade, node, upgrade.Caller, nil)
	reply := c.handleUpgrade(ctx, upgrade)
	recordReply(operation, reply)
	return reply
}

func (c *controller) handleAuditedRecovery(ctx context.Context, node string, recovery protocol.Recovery) (protocol.EpochMessage, error) {
	operation := c.startOperation(protocol.ActionRecover, node, recovery.Caller, nil)
	reply, err := c.handleRecovery(ctx, recovery)
	if err != nil {
		operation.RecordOutcome(audit.OutcomeFailed, err.Error())
		return reply, err
	}
	recordReply(operation, protocol.ChangeReply{Plan: protocol.ChangePlan{NextEpoch: reply.Epoch}})
	return reply, nil
}
