package membership

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// An upgrade raises the map's format version in four steps. Each may be repeated, by any node.
//
//  1. Check: every member says which version its release supports. This changes nothing.
//  2. Prepare: every member records the version on its disks, on which no older release starts from then on.
//  3. Commit: a controller raises the map's version, unless a node was added since step 1.
//  4. Wait until the members have that map, so that the next command finds the new protocols enabled.
//
// Without step 2, a member could be rolled back between steps 1 and 3. Its peers would then refuse it, and it would
// serve its records like any isolated node, without learning of deletions. With it, that rollback fails either step 2
// or the start. Peers refuse a release only from step 3 on, so a cluster that is partly prepared still works.

const (
	// prepareTimeout covers a few fsyncs on each disk of a busy node.
	prepareTimeout = time.Minute
	// propagationTimeout bounds step 4, which takes about one protocol.HeartbeatInterval.
	propagationTimeout = 15 * time.Second
	// maxNamedMemberCount bounds the names per cause in a refusal.
	maxNamedMemberCount = 40
)

// UpgradeRequest is the body of POST /v1/cluster/upgrade.
type UpgradeRequest struct {
	// Apply performs the upgrade. Without it the request only checks the members, and returns the plan.
	Apply bool `json:"apply,omitempty"`
	// Epoch, if set, must be the epoch of the map, unless its version is already raised.
	Epoch *clustermap.Epoch `json:"epoch,omitempty"`
}

// UpgradePlan describes the raise of the map's format version.
type UpgradePlan struct {
	Epoch     clustermap.Epoch `json:"epoch"`
	NextEpoch clustermap.Epoch `json:"next_epoch,omitempty"` // set once applied
	IsApplied bool             `json:"is_applied"`
	// NextFormatVersion equals FormatVersion if there is nothing to do. No member is asked then.
	FormatVersion     clustermap.FormatVersion `json:"format_version"`
	NextFormatVersion clustermap.FormatVersion `json:"next_format_version"`
	NodeCount         int                      `json:"node_count"` // without the removed nodes
	ControllerCount   int                      `json:"controller_count"`
	// LaggingMembers have not confirmed the raised map in time. They fetch it like any other.
	LaggingMembers []string `json:"lagging_members,omitempty"`
}

func (a *Agent) upgradeCluster(ctx context.Context, request UpgradeRequest) (UpgradePlan, error) {
	const version = clustermap.NewestFormatVersion
	auditRequest(ctx, request, request.Apply)
	caller, err := a.getCaller()
	if err != nil {
		return UpgradePlan{}, err
	}
	current := a.fetchControllersMap(ctx)
	members := listMembers(current)
	plan := UpgradePlan{
		Epoch: current.Epoch, FormatVersion: current.FormatVersion, NextFormatVersion: version,
		NodeCount: len(members) - len(current.Controllers), ControllerCount: len(current.Controllers),
	}
	if current.AllowsFormat(version) {
		return plan, nil
	}
	if request.Epoch != nil && *request.Epoch != current.Epoch {
		return plan, newRefusal(http.StatusConflict, "the map is at epoch=%d, not at expectedEpoch=%d: plan the upgrade again",
			current.Epoch, *request.Epoch)
	}
	if err := a.checkMembers(ctx, caller, members, version); err != nil {
		return plan, err
	}
	// A missing quorum must not cost the rollback.
	if _, err := a.waitForController(ctx, false); err != nil || !request.Apply {
		return plan, err
	}
	plan.NextEpoch, err = a.prepareAndCommit(ctx, caller, members, protocol.Upgrade{FormatVersion: version, NodeCount: len(current.Nodes)})
	if err != nil {
		return plan, fmt.Errorf("%w; the cluster keeps working, but some members can no longer be rolled back: "+
			"remove the cause, and repeat `coralreel cluster upgrade`", err)
	}
	plan.IsApplied = true
	plan.LaggingMembers = a.waitForFormatVersion(ctx, caller, members, version)
	return plan, nil
}

// listMembers returns the controllers, then the nodes. It includes the drained and the down ones, which may start again.
func listMembers(current *clustermap.Map) (names []string) {
	for _, controller := range current.Controllers {
		names = append(names, controller.Name)
	}
	for _, node := range current.Nodes {
		if node.State != clustermap.StateRemoved {
			names = append(names, node.Name)
		}
	}
	return names
}

func (a *Agent) checkMembers(ctx context.Context, caller rpc.Caller, members []string, version clustermap.FormatVersion) error {
	states, failures := a.queryMembers(ctx, caller, members)
	maps.DeleteFunc(states, func(_ string, state protocol.MapState) bool { return state.NewestFormatVersion >= version })
	var causes []string
	if len(states) > 0 {
		causes = append(causes, "an older release runs on "+formatMemberNames(states)+": upgrade each")
	}
	if len(failures) > 0 {
		causes = append(causes, "no answer from "+formatMemberNames(failures)+
			": start each with the new release, or remove a lost node with `coralreel cluster remove`")
	}
	if causes == nil {
		return nil
	}
	return newRefusal(http.StatusBadRequest, "not every member is known to support formatVersion=%d, so nothing has changed: %s",
		version, strings.Join(causes, "; "))
}

func (a *Agent) prepareAndCommit(ctx context.Context, caller rpc.Caller, members []string, upgrade protocol.Upgrade) (clustermap.Epoch, error) {
	preparation := protocol.Preparation{FormatVersion: upgrade.FormatVersion}
	_, failures := callMembers(members, func(name string) (protocol.MapState, error) {
		if name == a.name {
			return a.store.PrepareUpgrade(preparation)
		}
		return protocol.Call[protocol.MapState](ctx, caller, name, protocol.MethodPrepareUpgrade, prepareTimeout, preparation)
	})
	if len(failures) > 0 {
		firstName := slices.Min(slices.Collect(maps.Keys(failures)))
		return 0, fmt.Errorf("cannot record formatVersion=%d on the disks of %s (%s: %w)",
			upgrade.FormatVersion, formatMemberNames(failures), firstName, failures[firstName])
	}
	upgrade.Caller = audit.GetOperation(ctx).Caller
	committed, err := a.callController(ctx, protocol.MethodUpgrade, func(ControllerReport) any { return upgrade }, false)
	return committed.NextEpoch, err
}

// waitForFormatVersion returns those of members whose maps are not known to have version after propagationTimeout.
func (a *Agent) waitForFormatVersion(ctx context.Context, caller rpc.Caller, members []string, version clustermap.FormatVersion) []string {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	lagging := slices.Clone(members)
	for len(lagging) > 0 && wait.Sleep(ctx, retryInterval) {
		states, _ := a.queryMembers(ctx, caller, lagging)
		lagging = slices.DeleteFunc(lagging, func(name string) bool { return states[name].FormatVersion >= version })
	}
	return lagging
}

// queryMembers returns, by name, the state of each of members or the error of its call.
func (a *Agent) queryMembers(ctx context.Context, caller rpc.Caller, members []string) (map[string]protocol.MapState, map[string]error) {
	return callMembers(members, func(name string) (protocol.MapState, error) {
		if name == a.name {
			return a.store.GetState(), nil
		}
		return protocol.Call[protocol.MapState](ctx, caller, name, protocol.MethodGetEpoch, queryTimeout, struct{}{})
	})
}

func callMembers[State any](members []string, call func(name string) (State, error)) (map[string]State, map[string]error) {
	states, failures := map[string]State{}, map[string]error{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(queryConcurrency)
	for _, name := range members {
		calls.Go(func() error {
			state, err := call(name)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[name] = err
			} else {
				states[name] = state
			}
			return nil
		})
	}
	_ = calls.Wait() // Each error is in failures.
	return states, failures
}

func formatMemberNames[Value any](valuesByName map[string]Value) string {
	names := slices.Sorted(maps.Keys(valuesByName))
	if len(names) > maxNamedMemberCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedMemberCount], ", "), len(names)-maxNamedMemberCount)
	}
	return strings.Join(names, ", ")
}
