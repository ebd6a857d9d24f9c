package membership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/settings"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// Neither timeout affects the result of a change, because heartbeats distribute the map too, and a process checks each
// value itself. They bound the delay that silent processes cause, before and after the commit.
const (
	proposalTimeout = time.Second
	rolloutTimeout  = 2 * time.Second
)

// TrackSettings applies the settings of the installed map, and makes the agent answer for them. The caller runs the result.
func (a *Agent) TrackSettings(options settings.Options) *settings.Tracker {
	tracker := settings.NewTracker(a.store, options)
	a.settings.Store(tracker)
	return tracker
}

// GetSettingsSummary may be called after TrackSettings.
func (a *Agent) GetSettingsSummary() protocol.SettingsSummary { return a.settings.Load().GetSummary() }

// submitSettings is submitChange for live keys. The controllers do not know the machines, so the nodes are asked first
// whether they can use the values. After the commit, each process is told to fetch the map, and confirms the change.
func (a *Agent) submitSettings(ctx context.Context, request protocol.ChangeRequest) (protocol.ChangePlan, error) {
	if err := a.checkCacheSize(ctx, request); err != nil {
		return protocol.ChangePlan{}, err
	}
	plan, err := a.submitChange(ctx, request)
	if err != nil || !plan.IsApplied {
		return plan, err
	}
	names := selectMembers(a.GetMap(), request.SettingsNodes)
	replies, failures := a.checkSettings(ctx, names, protocol.SettingsCheck{Epoch: plan.NextEpoch}, rolloutTimeout)
	rejected := selectRejections(replies, request.Settings)
	plan.Rollout = &protocol.Rollout{
		ConfirmedCount: len(replies) - len(rejected), Unconfirmed: slices.Sorted(maps.Keys(failures)), Rejected: rejected,
	}
	return plan, nil
}

// checkCacheSize proposes the only value whose validity depends on the machine to the nodes that would use it.
func (a *Agent) checkCacheSize(ctx context.Context, request protocol.ChangeRequest) error {
	if request.Settings[config.KeyCacheMemoryBytes] == "" {
		return nil
	}
	current := a.GetMap()
	names := slices.DeleteFunc(selectMembers(current, request.SettingsNodes), func(name string) bool {
		node, isNode := current.FindNode(name)
		return !isNode || len(request.SettingsNodes) == 0 && current.GetSettingValue(config.KeyCacheMemoryBytes, node) != ""
	})
	replies, _ := a.checkSettings(ctx, names, protocol.SettingsCheck{Proposed: request.Settings}, proposalTimeout)
	rejected := selectRejections(replies, request.Settings)
	if len(rejected) == 0 {
		return nil
	}
	firstName := slices.Min(slices.Collect(maps.Keys(rejected)))
	return newRefusal(http.StatusBadRequest, "nothing has changed, because the value is invalid on %s (%s: %s): "+
		"choose a smaller one, or first give these nodes their own with --node", formatMemberNames(rejected), firstName, rejected[firstName])
}

// selectMembers returns the members that have one of names, apart from spaces and letter case, or all if names is empty.
func selectMembers(current *clustermap.Map, names []string) []string {
	isSelected := map[string]bool{}
	for _, name := range names {
		isSelected[strings.ToLower(strings.TrimSpace(name))] = true
	}
	return slices.DeleteFunc(listMembers(current), func(name string) bool { return len(names) > 0 && !isSelected[strings.ToLower(name)] })
}

// selectRejections returns, by process, its reason for rejecting one of the keys of changed.
func selectRejections(replies map[string]protocol.Rejections, changed protocol.Settings) map[string]string {
	reasons := map[string]string{}
	for name, rejections := range replies {
		for key := range changed {
			if rejections[key] != "" {
				reasons[name] = rejections[key]
			}
		}
	}
	return reasons
}

func (a *Agent) checkSettings(ctx context.Context, names []string, check protocol.SettingsCheck,
	timeout time.Duration,
) (map[string]protocol.Rejections, map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return callMembers(names, func(name string) (protocol.Rejections, error) {
		tracker, caller, err := a.getTracker()
		if err != nil {
			return nil, err
		}
		if name != a.name {
			return protocol.Call[protocol.Rejections](ctx, caller, name, protocol.MethodCheckSettings, timeout, check)
		}
		if epoch := a.GetMap().Epoch; epoch < check.Epoch {
			return nil, fmt.Errorf("the map has epoch=%d, not expectedEpoch=%d", epoch, check.Epoch)
		}
		return tracker.CheckSettings(check), nil
	})
}

func (a *Agent) getTracker() (*settings.Tracker, rpc.Caller, error) {
	caller, err := a.getCaller()
	tracker := a.settings.Load()
	if tracker == nil {
		return nil, nil, errNotRunning
	}
	return tracker, caller, err
}

func (a *Agent) serveSettings(w http.ResponseWriter, request *http.Request) {
	name := cmp.Or(request.URL.Query().Get("name"), a.name)
	names := selectMembers(a.GetMap(), []string{name})
	if len(names) == 0 {
		httputil.WriteProblem(w, http.StatusBadRequest, fmt.Sprintf("name=%q is neither a node nor a controller of this cluster", name))
		return
	}
	report, err := a.fetchSettings(request.Context(), names[0])
	if err != nil {
		httputil.WriteProblem(w, http.StatusServiceUnavailable, fmt.Sprintf("%s is unreachable: %v", names[0], err))
		return
	}
	writeJSON(w, report)
}

func (a *Agent) fetchSettings(ctx context.Context, name string) (protocol.SettingsReport, error) {
	tracker, caller, err := a.getTracker()
	if err != nil {
		return protocol.SettingsReport{}, err
	}
	if name == a.name {
		return tracker.GetReport(), nil
	}
	return protocol.Call[protocol.SettingsReport](ctx, caller, name, protocol.MethodGetSettings, queryTimeout, struct{}{})
}

// FetchSettings returns the effective settings of the named node or controller, or of the client's node if name is empty.
func (c *Client) FetchSettings(ctx context.Context, name string) (report protocol.SettingsReport, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodGet, "settings?name="+url.QueryEscape(name), nil, &report)
	return report, err
}
