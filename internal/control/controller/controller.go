// Package controller is the control-plane process. It embeds an etcd member that
// stores the cluster map, collects heartbeats, and, as the leader, changes the map
// when moves end and when nodes fail or return.
//
// Invariants:
//   - The map changes only by compare-and-swap on its epoch, and only committed maps are published.
//   - The published map never goes back: it is the newest that etcd or any peer has supplied.
//   - No change is committed before enough nodes have reported their epochs, or while
//     any process is known to hold a newer map than etcd. So controllers that lost
//     their state cannot start a second history under the same epochs.
//   - Each generation of epochs belongs to one etcd cluster. A controller that learns
//     of a higher generation stops its member and joins that generation's cluster.
//   - A member whose log is empty or known to be outdated never votes: it rejoins as a learner.
//   - A log is resumed only by the process that a majority of the controllers reaches at that controller's address.
//   - A process stops its member once it is not the one at that address. A move also removes the member from etcd.
package controller

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/settings"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// maxElectionTime covers the start of etcd and a few election timeouts.
const maxElectionTime = 8 * time.Second

const (
	// retryInterval separates the attempts to start a member or to fetch a map.
	retryInterval = 200 * time.Millisecond
	// etcdTimeout bounds one etcd request. It covers an election.
	etcdTimeout = 8 * time.Second
	// maxCallerSilence is less than the replacement of a machine takes, and more than an overload delays a heartbeat.
	maxCallerSilence = 10 * time.Second
)

// RunOptions say how to treat an empty data directory. By default it is an error.
type RunOptions struct {
	// Initialize is for the first start of a controller. The directory must be empty.
	Initialize bool
	// Replace is for a lost disk, or a block-level copy of one: the controller rejoins the others and catches up.
	Replace bool
	// FormatEmpty suits every start. It is Replace, unless the other processes show that the cluster is new.
	FormatEmpty bool
	// FormatOnly returns after formatting. The next start, which needs no option, completes the operation.
	FormatOnly bool
	// FlushLog, if set, waits until the logger has written its lines. It is called before etcd ends the process.
	FlushLog func()
}

type controller struct {
	configuration config.Config
	flushLog      func() // may be nil
	incarnation   uint64 // random and not 0; identifies this run of the process
	startedAt     time.Time
	credentials   *secrets.Credentials
	etcdFiles     *secrets.MemoryFiles // the credentials, as etcd reads them
	directory     *dataDirectory
	store         *mapstore.Store
	transport     *rpc.Transport
	logger        *slog.Logger
	audit         *audit.Log
	logLevel      slog.LevelVar
	settings      *settings.Tracker

	heartbeats heartbeatTable
	witness    witness
	recoveries chan recoveryRequest // to the member's lifecycle
	rounds     chan leaderRound     // from polling to the leader's work
	mapChanges wait.Trigger         // etcd or the store may have a newer map

	session   atomic.Pointer[session]   // nil while etcd is not running
	lastRound atomic.Pointer[pollRound] // never nil
	diskSpace atomic.Pointer[protocol.DiskSpace]
	// refuser is the last peer that has refused a call since the last check of this process's address, or nil.
	refuser atomic.Pointer[string]
	// isSuperseded is true if a majority of the controllers answered the last poll with rpc.ErrSuperseded.
	isSuperseded atomic.Bool
	// waitReason says why session is nil.
	waitReason atomic.Pointer[string]
	// rebalanceWaitReason is the last one of placement.AdvanceExchange, or nil.
	rebalanceWaitReason atomic.Pointer[string]
	// changeMutex serializes this process's map changes, which would otherwise conflict.
	changeMutex sync.Mutex
}

// session is one run of the etcd member.
type session struct {
	*etcdmember.Member
	generation uint64
	// isBehind is true if the last check found a newer map in the cluster than in etcd.
	isBehind atomic.Bool
}

// Run runs a controller until ctx ends. SIGHUP reloads its credentials.
func Run(ctx context.Context, configuration config.Config, options RunOptions, logger *slog.Logger) error {
	// Until this call, SIGHUP would end the process.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	c, err := openController(configuration, options, logger)
	if err != nil {
		return err
	}
	defer c.directory.close()
	defer c.store.WaitForWrites(etcdTimeout)
	if err := membership.CheckRaisedMap(ctx, c.store.GetMap(), c.credentials, configuration.Network.SourceAddress); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", configuration.Network.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen: network.listen_address=%q: %w", configuration.Network.ListenAddress, err)
	}
	if err := c.directory.format(); err != nil || options.FormatOnly {
		_ = listener.Close()
		return err
	}
	c.transport, err = c.newTransport(c.store.GetMap)
	if err != nil {
		_ = listener.Close()
		return err
	}
	c.store.Subscribe(func(*clustermap.Map) { c.transport.DisconnectMovedPeers() })
	c.logger.Info("controller started", "address", listener.Addr().String(), "epoch", c.store.GetMap().Epoch)

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		if err := c.transport.Serve(listener); ctx.Err() == nil {
			return fmt.Errorf("serve RPC: %w", err)
		}
		return nil
	})
	tasks.Go(func() error { return c.runMember(ctx) })
	tasks.Go(func() error { return c.serveMetrics(ctx) })
	for _, run := range []func(context.Context){c.runPolling, c.runMapFetching, c.runLeader, c.runSpaceSampling, c.store.MaintainDiskVersion} {
		tasks.Go(func() error { run(ctx); return nil })
	}
	tasks.Go(func() error { c.settings.Run(ctx); return nil })
	tasks.Go(func() error { c.reloadCredentialsOnSignal(ctx, hangups); return nil })
	tasks.Go(func() error { <-ctx.Done(); return c.transport.Close() })
	return tasks.Wait()
}

// newTransport returns a transport that takes its peers' addresses from the result of getRouteMap.
func (c *controller) newTransport(getRouteMap func() *clustermap.Map) (*rpc.Transport, error) {
	return rpc.NewTransport(rpc.Options{
		Credentials:      c.credentials,
		SourceAddress:    c.configuration.Network.SourceAddress,
		Resolve:          func(peer string) (rpc.Route, bool) { return c.resolveRoute(getRouteMap(), peer) },
		GetEpoch:         func() uint64 { return uint64(c.store.GetMap().Epoch) },
		GetFormatVersion: func() clustermap.FormatVersion { return c.store.GetMap().FormatVersion },
		Handler:          c.handleRPC,
		OnRefusal:        func(peer string) { c.refuser.Store(&peer); c.mapChanges.Fire() },
		UnfencedMethods:  protocol.ListUnfencedMethods(),
		// A replacement calls only some controllers, so the others cannot wait for it to reveal its predecessor.
		MaxCallerSilence: maxCallerSilence,
		Logger:           c.logger,
	})
}

// resolveRoute returns the route to peer in routeMap. A removed controller has no region there, and uses external addresses.
func (c *controller) resolveRoute(routeMap *clustermap.Map, peer string) (rpc.Route, bool) {
	self, isController := findController(routeMap, c.configuration.Name)
	if !isController {
		self.Region = -1
	}
	return protocol.ResolveRoute(routeMap, self.Region, peer)
}

// isController reports whether the published map has a controller of that name.
func (c *controller) isController(name string) bool {
	_, isFound := protocol.FindController(c.store.GetMap(), name)
	return isFound
}

func openController(configuration config.Config, options RunOptions, logger *slog.Logger) (*controller, error) {
	c, err := loadController(configuration, logger)
	if err != nil {
		return nil, err
	}
	owner := identity{Format: c.store.GetMap().FormatVersion, ClusterID: c.store.GetMap().ClusterID, Name: configuration.Name}
	// Only the first map of a cluster has no etcd yet. A controller that was added later joins the others.
	owner.IsFounder = options.Initialize && c.store.GetMap().Epoch == clustermap.FirstEpoch
	owner.IsUnused = options.FormatEmpty
	if c.directory, err = openDataDirectory(configuration.Controller.DataDirectory, owner, options); err != nil {
		return nil, err
	}
	if c.etcdFiles, err = secrets.NewMemoryFiles(c.credentials); err != nil {
		return nil, err
	}
	c.incarnation, c.recoveries, c.rounds = rand.Uint64()|1, make(chan recoveryRequest), make(chan leaderRound, 1)
	c.startedAt, c.mapChanges, c.heartbeats.sources = time.Now(), wait.NewTrigger(), wait.NewTrigger()
	c.store.Subscribe(func(*clustermap.Map) { c.mapChanges.Fire() })
	c.flushLog = options.FlushLog
	c.audit = audit.NewLog(c.logger, nil)
	c.trackSettings()
	c.lastRound.Store(&pollRound{})
	c.waitReason.Store(new("starting"))
	return c, nil
}

func (c *controller) reloadCredentialsOnSignal(ctx context.Context, signals <-chan os.Signal) {
	for {
		select {
		case <-signals:
			err := c.credentials.Reload()
			if err == nil {
				err = c.etcdFiles.UpdateContents()
			}
			if err != nil {
				c.logger.Error("cannot reload the credentials", "error", err)
			} else {
				c.logger.Info("reloaded certificates and tokens")
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *controller) handleRPC(ctx context.Context, incoming rpc.Incoming) ([]byte, error) {
	switch incoming.Method {
	case protocol.MethodHeartbeat:
		return protocol.Serve(incoming, func(heartbeat protocol.Heartbeat) (protocol.HeartbeatReply, error) {
			if heartbeat.WasRefused {
				c.transport.RefreshLocation(incoming.Peer)
			}
			return c.handleHeartbeat(incoming.Peer, heartbeat), nil
		})
	case protocol.MethodGetState:
		return protocol.Serve(incoming, func(struct{}) (protocol.StateReply, error) {
			return protocol.StateReply{
				ControllerState: c.getState(), Certificates: c.credentials.InspectCertificates(), IsStarting: time.Since(c.startedAt) < maxElectionTime,
				Disk: c.diskSpace.Load(), NewestFormatVersion: clustermap.NewestFormatVersion, Settings: c.settings.GetSummary(),
			}, nil
		})
	case protocol.MethodChange:
		return protocol.Serve(incoming, func(message protocol.ChangeMessage) (protocol.ChangeReply, error) {
			return c.handleAuditedChange(ctx, incoming.Peer, message), nil
		})
	case protocol.MethodUpgrade:
		return protocol.Serve(incoming, func(upgrade protocol.Upgrade) (protocol.ChangeReply, error) {
			return c.handleAuditedUpgrade(ctx, incoming.Peer, upgrade), nil
		})
	case protocol.MethodRecover:
		return protocol.Serve(incoming, func(request protocol.Recovery) (protocol.EpochMessage, error) {
			return c.handleAuditedRecovery(ctx, incoming.Peer, request)
		})
	case protocol.MethodPoll:
		return protocol.Serve(incoming, func(request pollRequest) (pollReply, error) { return c.handlePoll(incoming.Peer, request), nil })
	case protocol.MethodJoin:
		return protocol.Serve(incoming, func(request joinRequest) (etcdmember.Admission, error) {
			return c.handleJoin(ctx, incoming.Peer, request)
		})
	default:
		return c.settings.HandleRPC(ctx, c.transport, incoming)
	}
}

// getState describes this controller without using the network.
func (c *controller) getState() protocol.ControllerState {
	state := protocol.ControllerState{Epoch: c.store.GetMap().Epoch, IsExcluded: c.lastRound.Load().isExcluded()}
	active := c.getSession()
	if active == nil {
		state.Role, state.Problem = protocol.RoleWaiting, *c.waitReason.Load()
		return state
	}
	status, round := active.GetStatus(), c.lastRound.Load()
	state.RaftTerm, state.ClockMillis = status.Term, c.readClockMillis()
	state.Role, state.Leader, state.NeedsRecovery = protocol.RoleFollower, status.Leader, active.isBehind.Load()
	switch {
	case status.IsLeader:
		state.Role, state.SilentNodes, state.MassFailureRegions = protocol.RoleLeader, round.verdict.SilentNodes, round.verdict.MassFailureRegions
		if reason := c.rebalanceWaitReason.Load(); reason != nil {
			state.RebalanceWaitReason = *reason
		}
	case status.IsLearner:
		// A learner never campaigns, so it would name a leader long after the voters are lost.
		state.Role, state.Leader, state.Problem = protocol.RoleLearner, "", "catching up"
	}
	switch {
	case status.IsStalled:
		state.Problem = protocol.ProblemStalled
	case status.Leader == "":
		state.Problem = "no quorum"
	case state.NeedsRecovery:
		state.Problem = errBehind.Error()
	case !round.isSampleSufficient:
		state.Problem = errUnverified.Error()
	case active.HasFormerVoter(c.store.GetMap()):
		state.Problem = "the quorum still counts a removed or moved controller"
	}
	return state
}

// getSession returns nil unless etcd runs and belongs to the generation of the published map.
func (c *controller) getSession() *session {
	if active := c.session.Load(); active != nil && active.generation == c.store.GetMap().Epoch.GetGeneration() {
		return active
	}
	return nil
}
