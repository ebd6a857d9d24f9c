// Package settings applies the settings of the cluster map to one running node or controller.
//
// The map is the only store of these settings, so they are committed, distributed, persisted and recovered with it.
// The effective value of a key is a function of the installed map and the process's own configuration: the map's value
// for this node, else its value for all processes, else the own one. A value that the process cannot use is skipped and
// reported, so no setting of the cluster keeps a process from starting.
package settings

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// maxCachePercent is the share of a node's memory to which the cluster may raise its cache.
const maxCachePercent = 75

// Setter passes the value of one key to the running process. After an error the previous value is in use.
type Setter func(next *config.Config) error

// NewInfallibleSetter returns a Setter that calls setValue.
func NewInfallibleSetter(setValue func(next *config.Config)) Setter {
	return func(next *config.Config) error {
		setValue(next)
		return nil
	}
}

// Options configures NewTracker.
type Options struct {
	// Local is the configuration with which the process has started.
	Local config.Config
	// Setters has the live keys that the process does not read with GetConfig.
	Setters map[string]Setter
	// MemoryBytes is the memory that a node may use. It is 0 for a controller, which has no cache.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Tracker is safe for concurrent use.
type Tracker struct {
	options Options
	store   *mapstore.Store
	mutex   sync.Mutex // serializes applyMap
	current atomic.Pointer[state]
}

// state is immutable once it is published.
type state struct {
	epoch      clustermap.Epoch
	effective  *config.Config
	rejections protocol.Rejections
}

// NewTracker applies the settings of the map that store has installed.
func NewTracker(store *mapstore.Store, options Options) *Tracker {
	tracker := &Tracker{options: options, store: store}
	tracker.current.Store(&state{effective: &options.Local})
	tracker.applyMap()
	return tracker
}

// Run applies each later map until ctx ends. A Setter may take seconds, so none runs during the installation of a map.
func (tracker *Tracker) Run(ctx context.Context) {
	mapChanges := wait.NewTrigger()
	tracker.store.Subscribe(func(*clustermap.Map) { mapChanges.Fire() })
	for isActive := true; isActive; isActive = mapChanges.WaitForRequest(ctx) {
		tracker.applyMap()
	}
}

// GetConfig returns the effective configuration, which the caller must not modify.
func (tracker *Tracker) GetConfig() *config.Config { return tracker.current.Load().effective }

// applyMap returns once the settings of the installed map are in effect.
func (tracker *Tracker) applyMap() *state {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	installed, previous := tracker.store.GetMap(), tracker.current.Load()
	next := &state{epoch: installed.Epoch, effective: &tracker.options.Local, rejections: protocol.Rejections{}}
	overrides := listOverrides(installed, tracker.options.Local.Name)
	for key := range overrides {
		if !config.IsLiveKey(key) {
			next.rejections[key] = fmt.Sprintf("this release cannot change %s without a restart", key)
		}
	}
	for _, key := range config.ListLiveKeys() {
		tracker.applyKey(key, overrides[key], previous.effective, next)
	}
	for key, reason := range next.rejections {
		if reason != previous.rejections[key] {
			tracker.options.Logger.Error("cannot use a setting of the cluster", "key", key, "error", reason)
		}
	}
	tracker.current.Store(next)
	return next
}

// override is one value of the map for a key.
type override struct {
	value  string
	source config.Source
}

// listOverrides returns, by key, the values that installed has for a process, in descending order of precedence.
func listOverrides(installed *clustermap.Map, name string) map[string][]override {
	self, isNode := installed.FindNode(name)
	overrides := map[string][]override{}
	for _, setting := range installed.Settings {
		if setting.Node == clustermap.NoNode {
			overrides[setting.Key] = append(overrides[setting.Key], override{setting.Value, config.SourceCluster})
		} else if isNode && setting.Node == self {
			overrides[setting.Key] = append([]override{{setting.Value, config.SourceClusterNode}}, overrides[setting.Key]...)
		}
	}
	return overrides
}

// applyKey gives key the first usable value among overrides and the local one, and records the result in next.
func (tracker *Tracker) applyKey(key string, overrides []override, previous *config.Config, next *state) {
	for _, candidate := range overrides {
		proposed, err := tracker.proposeValue(next.effective, key, candidate)
		if err == nil {
			err = tracker.callSetter(key, previous, proposed)
		}
		if err == nil {
			next.effective = proposed
			return
		}
		next.rejections[key] = err.Error()
	}
	if err := tracker.callSetter(key, previous, next.effective); err != nil {
		next.rejections[key] = err.Error()
		next.effective, _ = next.effective.WithValue(key, previous.FormatValue(key), config.SourceCluster) // It was valid.
	}
}

// proposeValue returns base with a value for key, if this process can use it.
func (tracker *Tracker) proposeValue(base *config.Config, key string, candidate override) (*config.Config, error) {
	proposed, err := base.WithValue(key, candidate.value, candidate.source)
	if err != nil {
		return nil, err
	}
	memoryBytes := tracker.options.MemoryBytes
	maxCacheBytes := max(memoryBytes*maxCachePercent/100, tracker.options.Local.Cache.MemoryBytes)
	if memoryBytes > 0 && proposed.Cache.MemoryBytes > maxCacheBytes {
		return nil, fmt.Errorf("%s=%s exceeds %d%% of the node's memory of %dMiB", key, candidate.value, maxCachePercent, memoryBytes>>20)
	}
	return proposed, nil
}

func (tracker *Tracker) callSetter(key string, previous, next *config.Config) error {
	oldValue, newValue := previous.FormatValue(key), next.FormatValue(key)
	if oldValue == newValue {
		return nil
	}
	if setValue := tracker.options.Setters[key]; setValue != nil {
		if err := setValue(next); err != nil {
			return fmt.Errorf("set %s=%s: %w", key, newValue, err)
		}
	}
	tracker.options.Logger.Info("changed a setting", "key", key, "old_value", oldValue, "new_value", newValue)
	return nil
}

// CheckSettings serves protocol.MethodCheckSettings, once the map of check.Epoch is installed.
func (tracker *Tracker) CheckSettings(check protocol.SettingsCheck) protocol.Rejections {
	if len(check.Proposed) == 0 {
		return tracker.applyMap().rejections
	}
	rejections := protocol.Rejections{}
	for key, value := range check.Proposed {
		_, err := tracker.proposeValue(&tracker.options.Local, key, override{value, config.SourceCluster})
		if err != nil && value != "" {
			rejections[key] = err.Error()
		}
	}
	return rejections
}

// HandleRPC serves the methods that both nodes and controllers have: its own, and those of the map's store.
func (tracker *Tracker) HandleRPC(ctx context.Context, caller rpc.Caller, incoming rpc.Incoming) ([]byte, error) {
	switch incoming.Method {
	case protocol.MethodGetSettings:
		return protocol.Serve(incoming, func(struct{}) (protocol.SettingsReport, error) { return tracker.GetReport(), nil })
	case protocol.MethodCheckSettings:
		return protocol.Serve(incoming, func(check protocol.SettingsCheck) (protocol.Rejections, error) {
			if err := tracker.store.CatchUp(ctx, caller, incoming.Peer, check.Epoch); err != nil {
				return nil, err
			}
			return tracker.CheckSettings(check), nil
		})
	default:
		return tracker.store.HandleRPC(incoming)
	}
}
