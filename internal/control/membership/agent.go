// Package membership is the node side of the control plane: it keeps the node's
// cluster map current, sends heartbeats, and serves the admin API under /v1/cluster/.
//
// Invariants:
//   - A node needs no controller to start: it uses the newest persisted map.
//   - The map's epoch never decreases. A map is persisted before it is installed, unless no disk takes it: see GetDurableEpoch.
//   - Every installed map lists this node, at the same index.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/settings"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// The RPC methods FirstMethod to LastMethod belong to Agent.HandleRPC.
const (
	FirstMethod = protocol.FirstMethod
	LastMethod  = protocol.LastMethod
)

var errNotRunning = errors.New("the membership agent has not started")

// Transport is the part of rpc.Transport that a running Agent uses.
type Transport interface {
	rpc.Caller
	LocatePeer(ctx context.Context, peerName string)
}

// Options configures Open.
type Options struct {
	NodeName         string
	BootstrapMapPath string
	// ListDirectories returns the directories that each receive a copy of the map, and may return more later. The newest
	// valid copy is used at startup. A missing directory is created if its parent exists. It may be nil.
	ListDirectories    func() []string
	MeasureFreeBytes   func() int64 // of the capacity tier; may be nil
	CountUploads       func() int64 // as in protocol.Heartbeat; may be nil
	CanStore           func() bool  // whether the node has a working capacity volume; nil: it has
	MeasureStoredBytes func() int64 // as in mapstore.Options and protocol.Heartbeat
	// GetIdentity returns the identity of the node's disks, and what they propose under a map. If it is nil, they are the node's first.
	GetIdentity func(*clustermap.Map) (clustermap.DiskIdentity, *clustermap.IdentityProposal)
	// RaiseDiskVersion is as in mapstore.Options.
	RaiseDiskVersion func(clustermap.FormatVersion) error
	FileSystem       vfs.FS                // holds the directories; nil: the operating system's
	Logger           *slog.Logger          // nil discards
	Registerer       prometheus.Registerer // may be nil
}

// Agent is safe for concurrent use.
type Agent struct {
	name               string
	index              clustermap.NodeIndex
	region             int
	store              *mapstore.Store
	logger             *slog.Logger
	canStore           func() bool
	measureFreeBytes   func() int64
	measureStoredBytes func() int64
	countUploads       func() int64
	getIdentity        func(*clustermap.Map) (clustermap.DiskIdentity, *clustermap.IdentityProposal)

	caller         atomic.Pointer[Transport]        // nil before Run
	settings       atomic.Pointer[settings.Tracker] // nil before TrackSettings
	moveEnds       atomic.Pointer[[]placement.MoveEnd]
	freeBytes      atomic.Pointer[int64]
	storedBytes    atomic.Int64
	fence          fenceState
	isMeasuring    atomic.Bool
	confirmedEpoch atomic.Uint64
	isRelayed      prometheus.Gauge
}

// Open loads the newest valid map from disk. It uses no network and writes nothing.
func Open(options Options) (*Agent, error) {
	agent := &Agent{
		name: options.NodeName, canStore: options.CanStore, measureFreeBytes: options.MeasureFreeBytes,
		measureStoredBytes: options.MeasureStoredBytes, countUploads: options.CountUploads, getIdentity: options.GetIdentity, logger: options.Logger,
	}
	if agent.logger == nil {
		agent.logger = slog.New(slog.DiscardHandler)
	}
	if agent.getIdentity == nil {
		agent.getIdentity = func(*clustermap.Map) (clustermap.DiskIdentity, *clustermap.IdentityProposal) {
			return clustermap.DiskIdentity{Origin: clustermap.OriginFirst}, nil
		}
	}
	var directories []string
	if options.ListDirectories != nil {
		directories = options.ListDirectories()
	}
	store, err := mapstore.Open(mapstore.Options{
		BootstrapMapPath:      options.BootstrapMapPath,
		Directories:           directories,
		ListDirectories:       options.ListDirectories,
		FileSystem:            options.FileSystem,
		IsPersistenceOptional: func(*clustermap.Map) bool { return true },
		MeasureStoredBytes:    options.MeasureStoredBytes,
		RaiseDiskVersion:      options.RaiseDiskVersion,
		CheckMap:              agent.checkMap,
		Logger:                agent.logger,
	})
	if err != nil {
		return nil, err
	}
	current := store.GetMap()
	index, ok := current.FindNode(options.NodeName)
	if !ok {
		return nil, fmt.Errorf("node name=%q is not in the cluster map of epoch=%d: run `coralreel cluster add`, then replace map_file=%q with the output of `coralreel cluster show --output-map`",
			options.NodeName, current.Epoch, options.BootstrapMapPath)
	}
	agent.store, agent.index, agent.region = store, index, current.Nodes[index].Region
	agent.fence.trigger = wait.NewTrigger()
	agent.fence.confirmedAddress = cmp.Or(readConfiguredAddress(options), current.Nodes[index].Address)
	agent.registerMetrics(promauto.With(options.Registerer))
	return agent, nil
}

// readConfiguredAddress returns the node's address in the bootstrap map, or "". A move updates that map only for the new process.
func readConfiguredAddress(options Options) string {
	if bootstrap, err := mapstore.ReadMapFile(options.BootstrapMapPath); err == nil {
		if index, isListed := bootstrap.FindNode(options.NodeName); isListed {
			return bootstrap.Nodes[index].Address
		}
	}
	return ""
}

func (a *Agent) registerMetrics(factory promauto.Factory) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_map_epoch", Help: "Epoch of the installed cluster map."},
		func() float64 { return float64(a.GetMap().Epoch) })
	a.isRelayed = factory.NewGauge(prometheus.GaugeOpts{
		Name: "coralreel_controller_connected", Help: "1 if the last heartbeat reached a controller that is connected to the leader.",
	})
}

// checkMap rejects a map that lost this node's entry. That happens only if a
// recovery could not reach any process that knew of the node's addition.
func (a *Agent) checkMap(next *clustermap.Map) error {
	if index, ok := next.FindNode(a.name); !ok || index != a.index {
		return fmt.Errorf("node name=%q is no longer at index=%d: add it again and restart it with the new map as map_file", a.name, a.index)
	}
	return nil
}

func (a *Agent) cannotStore() bool { return a.canStore != nil && !a.canStore() }

// GetMap returns the installed map.
func (a *Agent) GetMap() *clustermap.Map { return a.store.GetMap() }

// GetDurableEpoch returns the epoch of the map that a restart would load.
func (a *Agent) GetDurableEpoch() clustermap.Epoch { return a.store.GetDurableEpoch() }

// WithMap runs action on the installed map; no newer map is installed until it returns.
// The action must not call WithMap or CatchUp.
func (a *Agent) WithMap(action func(*clustermap.Map) error) error { return a.store.WithMap(action) }

// CatchUp returns once the installed map is at epoch or later, fetching it from peer if necessary.
func (a *Agent) CatchUp(ctx context.Context, peer string, epoch clustermap.Epoch) error {
	if a.GetMap().Epoch >= epoch {
		return nil
	}
	caller, err := a.getCaller()
	if err != nil {
		return err
	}
	return a.store.CatchUp(ctx, caller, peer, epoch)
}

// Subscribe registers onChange, which is called after every later map change, in epoch order.
// It must not block or call Subscribe or CatchUp.
func (a *Agent) Subscribe(onChange func(*clustermap.Map)) { a.store.Subscribe(onChange) }

// ReportMoveEnds replaces the set of finished moves that heartbeats carry.
func (a *Agent) ReportMoveEnds(ends []placement.MoveEnd) {
	ends = slices.Clone(ends)
	a.moveEnds.Store(&ends)
}

// HandleRPC serves the methods FirstMethod to LastMethod.
func (a *Agent) HandleRPC(ctx context.Context, request rpc.Incoming) ([]byte, error) {
	tracker, caller, err := a.getTracker()
	if err != nil {
		return a.store.HandleRPC(request)
	}
	return tracker.HandleRPC(ctx, caller, request)
}

// Resolve returns the route to the node or controller named peer.
func (a *Agent) Resolve(peer string) (rpc.Route, bool) {
	current := a.GetMap()
	route, isKnown := protocol.ResolveRoute(current, a.region, peer)
	if index, isNode := current.FindNode(peer); isNode {
		route.HasIdentity = current.Nodes[index].HasIdentity()
	}
	return route, isKnown
}

func (a *Agent) getCaller() (Transport, error) {
	if caller := a.caller.Load(); caller != nil {
		return *caller, nil
	}
	return nil, errNotRunning
}
