package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/durability"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	queryTimeout     = 4 * time.Second
	queryConcurrency = 512
	// maxQueryRoundCount bounds the rounds of epoch queries in one recovery. A newer map can list more nodes, which
	// must be asked too.
	maxQueryRoundCount = 4
	maxStatusCount     = 5
	recoveryTimeout    = 90 * time.Second
	// electionPeriod is the time within which a majority elects a leader, and a leader without one steps down.
	// Each takes up to twice Raft's election timeout.
	electionPeriod = 2*protocol.RaftElectionTimeout + 500*time.Millisecond
)

// RecoveryRequest is the body of POST /v1/cluster/recover.
type RecoveryRequest struct {
	// Apply performs the recovery. Without it the request only returns the plan.
	Apply bool `json:"apply,omitempty"`
	// Epoch, if set, must be the epoch of the newest map.
	Epoch *clustermap.Epoch `json:"epoch,omitempty"`
	// AcceptsMinority states that the nodes that do not answer are stopped or lost, and not cut off.
	AcceptsMinority bool `json:"accept_minority,omitempty"`
}

// RecoveryPlan describes a recovery from a lost controller quorum.
type RecoveryPlan struct {
	Epoch     clustermap.Epoch `json:"epoch"`                // of the newest map that any reachable process holds
	NextEpoch clustermap.Epoch `json:"next_epoch,omitempty"` // set once applied
	IsApplied bool             `json:"is_applied"`
	// Founder starts the new etcd cluster alone. The other controllers join it.
	Founder            string   `json:"founder"`
	ReachableNodeCount int      `json:"reachable_node_count"`
	UnreachableNodes   []string `json:"unreachable_nodes"`
	// highestGeneration is the highest that a reachable process has or has reserved.
	highestGeneration uint64
	// mayMissQuorum means that the unreachable controllers are a majority.
	mayMissQuorum bool
}

func (a *Agent) recoverControllers(ctx context.Context, request RecoveryRequest) (RecoveryPlan, error) {
	auditRequest(ctx, request, request.Apply)
	caller, err := a.getCaller()
	if err != nil {
		return RecoveryPlan{}, err
	}
	a.locateControllers(ctx, caller)
	plan, err := a.planRecovery(ctx, caller, request.AcceptsMinority)
	if err != nil {
		return RecoveryPlan{}, err
	}
	if request.Epoch != nil && *request.Epoch != plan.Epoch {
		return RecoveryPlan{}, newRefusal(http.StatusConflict, "the newest map has epoch=%d, not expectedEpoch=%d: plan the recovery again", plan.Epoch, *request.Epoch)
	}
	if !request.Apply {
		return plan, nil
	}
	base := a.GetMap()
	recovery := protocol.Recovery{EncodedMap: base.Encode(), Caller: audit.GetOperation(ctx).Caller}
	recovery.Generation, err = a.reserveGeneration(ctx, caller, base, plan, request.AcceptsMinority)
	if err != nil {
		return RecoveryPlan{}, err
	}
	reply, err := protocol.Call[protocol.EpochMessage](ctx, caller, plan.Founder, protocol.MethodRecover, recoveryTimeout, recovery)
	if err != nil {
		return RecoveryPlan{}, fmt.Errorf("recover on controller=%s: %w", plan.Founder, err)
	}
	plan.NextEpoch, plan.IsApplied = reply.Epoch, true
	return plan, a.CatchUp(ctx, plan.Founder, reply.Epoch)
}

// locateControllers ends the connections to former controllers. A replacement calls only other controllers, which may all be lost.
func (a *Agent) locateControllers(ctx context.Context, transport Transport) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for _, controller := range a.GetMap().Controllers {
		dials.Go(func() { transport.LocatePeer(ctx, controller.Name) })
	}
	dials.Wait()
}

// reserveGeneration returns a generation that enough nodes have reserved while none had a newer map than base.
func (a *Agent) reserveGeneration(
	ctx context.Context, caller rpc.Caller, base *clustermap.Map, plan RecoveryPlan, acceptsMinority bool,
) (uint64, error) {
	founderIndex, isController := protocol.FindController(base, plan.Founder)
	if !isController {
		return 0, fmt.Errorf("founder=%s is no controller of the newest map: repeat the command", plan.Founder)
	}
	highestGeneration := max(plan.highestGeneration, base.Epoch.GetGeneration())
	reservation := protocol.Reservation{
		Generation: protocol.ChooseGeneration(highestGeneration, founderIndex, len(base.Controllers)), BaseEpoch: base.Epoch,
	}
	states, failures := callMembers(listMembers(base)[len(base.Controllers):], func(name string) (protocol.MapState, error) {
		if name == a.name {
			return a.store.ReserveGeneration(reservation)
		}
		return protocol.Call[protocol.MapState](ctx, caller, name, protocol.MethodReserveGeneration, queryTimeout, reservation)
	})
	if _, err := planRecoveryFromEpochs(base, listNodeEpochs(base, states), plan.Founder, plan.mayMissQuorum, acceptsMinority); err != nil {
		name := slices.Min(slices.Collect(maps.Keys(failures)))
		return 0, fmt.Errorf("too few nodes have reserved generation=%d, so repeat the command: failedNodeCount=%d node=%s: %w",
			reservation.Generation, len(failures), name, failures[name])
	}
	return reservation.Generation, nil
}

// planRecovery installs the newest map that any reachable process holds, and selects the founder.
func (a *Agent) planRecovery(ctx context.Context, caller rpc.Caller, acceptsMinority bool) (RecoveryPlan, error) {
	status, err := a.waitForStableStatus(ctx)
	if err != nil {
		return RecoveryPlan{}, err
	}
	if status.HasQuorum {
		return RecoveryPlan{}, newRefusal(http.StatusBadRequest, "the controllers have a quorum (leader=%s), so there is nothing to recover", status.Leader)
	}
	var founder *ControllerReport
	for index := range status.Controllers {
		if report := &status.Controllers[index]; report.IsReachable && (founder == nil || isBetterFounder(report, founder)) {
			founder = report
		}
	}
	if founder == nil {
		return RecoveryPlan{}, errors.New("no controller is reachable: start at least one, with --replace if its disk is lost")
	}
	for _, report := range status.Controllers {
		if err := a.store.FetchRecoveryBase(ctx, caller, report.Name, report.Epoch); err != nil {
			return RecoveryPlan{}, err
		}
	}
	for range maxQueryRoundCount {
		current := a.GetMap()
		states, _ := a.queryMembers(ctx, caller, listMembers(current)[len(current.Controllers):])
		epochs := listNodeEpochs(current, states)
		for index, epoch := range epochs {
			if err := a.store.FetchRecoveryBase(ctx, caller, current.Nodes[index].Name, epoch); err != nil {
				return RecoveryPlan{}, err
			}
		}
		if a.GetMap() == current {
			plan, err := planRecoveryFromEpochs(current, epochs, founder.Name, 2*status.ReachableCount < len(status.Controllers), acceptsMinority)
			for _, state := range states {
				plan.highestGeneration = max(plan.highestGeneration, state.GetHighestGeneration())
			}
			return plan, err
		}
	}
	return RecoveryPlan{}, fmt.Errorf("the map changed during each of roundCount=%d rounds of queries, so a controller quorum is still at work", maxQueryRoundCount)
}

// isBetterFounder prefers a working disk to a newer map, which the recovery request carries.
func isBetterFounder(candidate, founder *ControllerReport) bool {
	if isStalled := candidate.Problem == protocol.ProblemStalled; isStalled != (founder.Problem == protocol.ProblemStalled) {
		return !isStalled
	}
	return candidate.Epoch > founder.Epoch
}

// waitForStableStatus returns the controllers' status once an election in progress has had time to end.
// It asks again, up to maxStatusCount times, while no controller answers, and while a minority still
// names a leader: Raft counts ticks, so a controller that is short of CPU notices a lost quorum late.
func (a *Agent) waitForStableStatus(ctx context.Context) (ControllerStatus, error) {
	status := a.GetControllerStatus(ctx)
	mayChange := status.HasQuorum || isMajorityRunning(status)
	for statusCount := 1; statusCount < maxStatusCount && (mayChange || status.ReachableCount == 0); statusCount++ {
		if !wait.Sleep(ctx, electionPeriod) {
			return status, ctx.Err()
		}
		status = a.GetControllerStatus(ctx)
		mayChange = status.HasQuorum && !isMajorityRunning(status)
	}
	return status, nil
}

func isMajorityRunning(status ControllerStatus) bool {
	count := 0
	for _, report := range status.Controllers {
		if report.IsReachable && report.Role != protocol.RoleWaiting {
			count++
		}
	}
	return count*2 > len(status.Controllers)
}

// listNodeEpochs returns the map epoch of each node of current; 0 for a node without a state.
func listNodeEpochs(current *clustermap.Map, states map[string]protocol.MapState) []clustermap.Epoch {
	epochs := make([]clustermap.Epoch, len(current.Nodes))
	for index, node := range current.Nodes {
		epochs[index] = states[node.Name].Epoch
	}
	return epochs
}

// planRecoveryFromEpochs refuses a recovery that too few nodes answered: the others may hold a newer map, or may
// be recovering on the other side of a partition. Any two majorities of the serving nodes share one. Even a minority
// can change the map if it has a quorum of the controllers, and acknowledge uploads under that map if it exceeds the fault budget.
func planRecoveryFromEpochs(current *clustermap.Map, epochs []clustermap.Epoch, founder string, mayMissQuorum, acceptsMinority bool,
) (RecoveryPlan, error) {
	plan := RecoveryPlan{Epoch: current.Epoch, Founder: founder, UnreachableNodes: []string{}, mayMissQuorum: mayMissQuorum}
	var missing []durability.Holder
	servingCount := 0
	for index, node := range current.Nodes {
		// Nobody can remove an unstarted node without a quorum, so the operator's word must suffice.
		if acceptsMinority && epochs[index] == 0 && node.IsJoining && len(current.GetNodeGroups(clustermap.NodeIndex(index))) == 0 {
			continue
		}
		if node.State.IsServing() {
			servingCount++
		}
		if epochs[index] != 0 {
			plan.ReachableNodeCount++
		} else if node.State.IsServing() {
			plan.UnreachableNodes = append(plan.UnreachableNodes, node.Name)
			missing = append(missing, durability.Holder{Region: node.Region, Machine: node.Machine})
		}
	}
	counts := fmt.Sprintf("reachableNodeCount=%d against unreachableNodeCount=%d", servingCount-len(missing), len(missing))
	hasMajority, isWithinBudget := 2*len(missing) < servingCount, durability.IsWithinFaultBudget(missing)
	switch {
	case hasMajority && !isWithinBudget && mayMissQuorum && !acceptsMinority:
		return RecoveryPlan{}, fmt.Errorf("%s: if these and the unreachable controllers are cut off, they have a quorum, and a recovery "+
			"would discard their changes; heal the network first, or pass --accept-minority if they are stopped or lost", counts)
	case hasMajority:
		return plan, nil
	case !isWithinBudget:
		return RecoveryPlan{}, fmt.Errorf("%s: the unreachable nodes may hold a newer map; start them or heal the network first", counts)
	case !acceptsMinority:
		return RecoveryPlan{}, fmt.Errorf("%s: if the others are cut off, they can recover too; heal the network first, "+
			"or pass --accept-minority if they are stopped or lost", counts)
	default:
		return plan, nil
	}
}
