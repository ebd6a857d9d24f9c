package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// maxRemovalAttemptCount bounds the checks of a removal that conflicts with concurrent ones.
const maxRemovalAttemptCount = 16

// ErrUnfinishedUploads is the error of a RemovalCheck that has found every stored video safe.
var ErrUnfinishedUploads = errors.New("the removal would discard resumable uploads or their callbacks")

// RemovalCheck returns an error if a video may depend on the records of the named nodes, or ErrUnfinishedUploads.
type RemovalCheck func(ctx context.Context, names []string) error

// submitCheckedChange is submitChange, after checkRemoval has accepted the nodes that the plan of request removes.
// The controllers cannot run that check, because they do not know the nodes' records.
func (a *Agent) submitCheckedChange(ctx context.Context, request protocol.ChangeRequest, checkRemoval RemovalCheck) (protocol.ChangePlan, error) {
	if !request.HasRemovals() || request.AcceptDataLoss {
		return a.submitChange(ctx, request)
	}
	for attemptCount := 1; ; attemptCount++ {
		plan, err := a.attemptRemoval(ctx, request, checkRemoval)
		refusal, isRefusal := errors.AsType[*refusalError](err)
		if !isRefusal || refusal.status != http.StatusConflict || request.Epoch != nil || attemptCount == maxRemovalAttemptCount {
			return plan, err
		}
	}
}

func (a *Agent) attemptRemoval(ctx context.Context, request protocol.ChangeRequest, checkRemoval RemovalCheck) (protocol.ChangePlan, error) {
	planRequest := request
	planRequest.Apply = false
	plan, err := a.submitChange(ctx, planRequest)
	if err != nil {
		return plan, err
	}
	var names []string
	for _, node := range plan.Nodes {
		if node.NewState == clustermap.StateRemoved.String() && node.OldState != node.NewState {
			names = append(names, node.Name)
		}
	}
	request.RemovedNodeCount = new(protocol.CountRemovedNodes(a.GetMap()))
	if err := checkRemoval(ctx, names); errors.Is(err, ErrUnfinishedUploads) {
		return protocol.ChangePlan{}, newRefusal(http.StatusBadRequest,
			"%v: drain the node and wait until they end, or stop it first to discard them", err)
	} else if err != nil {
		return protocol.ChangePlan{}, newRefusal(http.StatusBadRequest, "the removal could lose videos: %v: bring back or replace the unreachable nodes "+
			"and wait for repair, or pass --accept-data-loss if the disks of the removed nodes are permanently lost", err)
	}
	if !request.Apply {
		return plan, nil
	}
	return a.submitChange(ctx, request)
}

// waitForControllerRemoval returns once the quorum no longer counts the controller that the map at epoch has removed.
// Until then it is one of the voters of which a majority must run, although it has stopped voting.
func (a *Agent) waitForControllerRemoval(ctx context.Context, epoch clustermap.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	hasCompletedRemoval := func(report ControllerReport) bool {
		return report.Role == protocol.RoleLeader && report.Epoch >= epoch && report.Problem == ""
	}
	for !slices.ContainsFunc(a.GetControllerStatus(ctx).Controllers, hasCompletedRemoval) {
		if !wait.Sleep(ctx, retryInterval) {
			return fmt.Errorf("the map at epoch=%d has removed or moved the controller, but no leader has confirmed the smaller quorum: "+
				"stop no other controller until `coralreel cluster show` lists no problem", epoch)
		}
	}
	return nil
}
