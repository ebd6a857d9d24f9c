// Package node runs one storage node: it connects the data path to real disks, sockets and signals.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/logging"
	"github.com/coralreel/coralreel/internal/platform/scheduling"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/platform/tlscipher"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// mapDirectoryName is the directory of each volume that holds a copy of the cluster map.
const mapDirectoryName = "map"

// RunOptions say what to do with empty storage directories. By default one is a failed volume.
type RunOptions struct {
	// Initialize formats the directories of a node that has never run.
	Initialize bool
	// Replace formats the empty directories of a node that has lost disks, which then catches up.
	Replace bool
	// FormatEmpty is Replace if a directory is empty, and otherwise has no effect. So it suits every start, also the first.
	FormatEmpty bool
	// FormatOnly returns after formatting.
	FormatOnly bool
}

// process holds the parts of a running node.
type process struct {
	configuration config.Config
	logger        *slog.Logger
	logLevel      slog.LevelVar
	store         *diskstore.DiskStore
	scheduling    scheduling.Monitor
	metrics       *prometheus.Registry
	credentials   *secrets.Credentials
	signer        *videoid.Signer
	agent         *membership.Agent
	loops         *eventloop.Group
	transport     *rpc.Transport
	hangups       chan os.Signal
	// gatewayMetrics is the part of metrics that status.RequestWindow samples.
	gatewayMetrics *prometheus.Registry
	// dataPath is nil until the node is assembled, which the store's callback may precede.
	dataPath    atomic.Pointer[datapath.Node]
	storeEvents storeEventQueue
}

// Run serves until ctx ends, then drains and stops.
func Run(ctx context.Context, configuration config.Config, options RunOptions, logger *slog.Logger) (err error) {
	defer prepareHeap()()
	process := &process{configuration: configuration, metrics: prometheus.NewRegistry()}
	process.logLevel.Set(configuration.Log.Level)
	process.logger = logging.WithLevel(logger, &process.logLevel)
	process.gatewayMetrics = prometheus.NewRegistry()
	// Until this call, SIGHUP would end the process. One that arrives while the store opens is handled afterwards.
	process.hangups = make(chan os.Signal, 1)
	signal.Notify(process.hangups, syscall.SIGHUP)
	defer signal.Stop(process.hangups)
	process.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	process.metrics.MustRegister(process.gatewayMetrics)
	if libraryVersion, err := tlscipher.Install(); err != nil {
		return err
	} else if libraryVersion != "" {
		process.logger.Info("TLS records use libcrypto", "version", libraryVersion)
	}
	if err := process.loadCredentials(); err != nil {
		return err
	}
	process.metrics.MustRegister(process.credentials.NewExpiryCollector())
	process.signer = videoid.NewSigner(process.credentials.GetClusterKey())
	store, err := process.openStore(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if options.FormatOnly {
		return nil
	}
	process.store = store
	return process.run(ctx)
}

func (process *process) run(ctx context.Context) (err error) {
	configuration, store := process.configuration, process.store
	listMapDirectories := func() (mapDirectories []string) {
		for _, directory := range store.ListHealthyDirectories() {
			mapDirectories = append(mapDirectories, filepath.Join(directory, mapDirectoryName))
		}
		return mapDirectories
	}
	if process.agent, err = membership.Open(membership.Options{
		NodeName: configuration.Name, BootstrapMapPath: configuration.MapFile, ListDirectories: listMapDirectories,
		CanStore: store.CanStoreFragments, FileSystem: store.GetFileSystem(), Logger: process.logger, Registerer: process.metrics,
		RaiseDiskVersion:   store.RaiseFormatVersion,
		MeasureStoredBytes: func() int64 { return sumLiveBytes(store.GetUsage()) },
		CountUploads:       func() int64 { return process.dataPath.Load().GetUploadCount() },
		GetIdentity:        process.getIdentity,
		MeasureFreeBytes:   func() int64 { return store.GetUsage().Capacity.AvailableBytes },
	}); err != nil {
		return err
	}
	if err := membership.CheckRaisedMap(ctx, process.agent.GetMap(), process.credentials, configuration.Network.SourceAddress); err != nil {
		return err
	}
	gate := admission.NewGate()
	gate.WatchSaturation(process.scheduling.IsSaturated)
	process.loops, err = eventloop.NewGroup(eventloop.Options{
		MaxLoopCount: runtime.GOMAXPROCS(0), HasSockets: true, ObserveSample: gate.ObserveSample,
		GetPollInterval: process.scheduling.GetPollInterval,
	})
	if err != nil {
		return err
	}
	defer process.loops.Close()
	process.transport, err = rpc.NewTransport(rpc.Options{
		Loops: process.loops, Dispatcher: process.dispatchRPC,
		Credentials: process.credentials, SourceAddress: configuration.Network.SourceAddress,
		Resolve: process.agent.Resolve, GetEpoch: func() uint64 { return uint64(process.agent.GetMap().Epoch) },
		GetFormatVersion: func() clustermap.FormatVersion { return process.agent.GetMap().FormatVersion },
		Handler:          process.handleRPC, OnRecovery: func(peer string) { process.dataPath.Load().HandleRecovery(peer) },
		OnRefusal: process.agent.HandleRefusal, UnfencedMethods: protocol.ListUnfencedMethods(),
		Logger: process.logger, Registerer: process.metrics,
	})
	if err != nil {
		return err
	}

	// The data path outlives ctx, because requests are still served while the node drains.
	dataPathCtx, stopDataPath := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	defer func() {
		stopDataPath()
		err = errors.Join(err, process.transport.Close())
		background.Wait()
	}()
	// The first group's width never changes, so all nodes agree.
	halfLife := cmp.Or(configuration.Heat.HalfLife, policy.GetDefaultHalfLife(process.agent.GetMap().GetWidth(0)))
	process.configuration.Heat.HalfLife = halfLife
	dataPath, err := datapath.Open(dataPathCtx, datapath.Options{
		Name: configuration.Name, Store: store, Maps: process.agent, Caller: process.transport, Signer: process.signer,
		GetDurableEpoch: process.agent.GetDurableEpoch, GetConfirmedEpoch: process.agent.GetConfirmedEpoch,
		CheckFence:      process.agent.CheckFence,
		MaxStorageRatio: configuration.Heat.MaxStorageRatio,
		ReportMoveEnds:  process.agent.ReportMoveEnds, HalfLife: halfLife, CacheBytes: configuration.Cache.MemoryBytes,
		RepairBytesPerSecond: configuration.Repair.BytesPerSecond, ScrubInterval: configuration.Scrub.Interval,
		HeadLayout:         head.Layout{SizeBytes: configuration.Stripe.HeadBytes, RegionCount: configuration.Stripe.HeadRegionCount},
		GetSchedulingDelay: process.scheduling.GetDelay, Loops: process.loops, Gate: gate,
		Logger: process.logger, Registerer: process.metrics,
	})
	if err != nil {
		return err
	}
	requests := status.NewRequestWindow(process.gatewayMetrics)
	neighbors := status.RegisterHandler(dataPath, process.metrics, requests, process.credentials.InspectCertificates, process.agent.GetSettingsSummary)
	process.dataPath.Store(dataPath)
	process.storeEvents.setHandler(dataPath)
	listeners, err := process.bindListeners()
	if err != nil {
		return err
	}
	process.followMap(dataPath)
	background.Go(dataPath.Run)
	indexes := &indexEstimator{
		getLocatorBytes: store.EstimateLocatorBytes, getCacheHeapBytes: dataPath.Cache.EstimateHeapBytes, countReplicas: dataPath.Local.CountReplicas,
	}
	background.Go(func() { process.limitMemory(dataPathCtx, gate, indexes.estimateBytes) })
	background.Go(func() { requests.Run(dataPathCtx) })
	background.Go(func() { neighbors.Run(dataPathCtx) })
	background.Go(func() { status.RunGrowthSampler(dataPathCtx, dataPath, process.metrics) })
	background.Go(func() {
		process.scheduling.Run(dataPathCtx, func(err error) { process.logger.Warn("cannot measure the scheduling delay", "error", err) })
	})
	background.Go(func() { process.disconnectOnceSuperseded(dataPathCtx) })
	background.Go(func() { process.agent.Run(dataPathCtx, process.transport) })
	return process.serveListeners(ctx, listeners)
}

func (process *process) dispatchRPC(loop *eventloop.Loop, request rpc.Incoming, responder rpc.Responder) bool {
	return process.dataPath.Load().Network.DispatchRPC(loop, request, responder)
}

func (process *process) handleRPC(ctx context.Context, request rpc.Incoming) ([]byte, error) {
	if request.Method >= membership.FirstMethod {
		return process.agent.HandleRPC(ctx, request)
	}
	return process.dataPath.Load().Network.HandleRPC(ctx, request)
}

// followMap passes map changes to the data path, and keeps the connections inside the cell open,
// because a cross-region handshake would add two round trips to a cold read. As a gateway, the node also calls other cells.
func (process *process) followMap(dataPath *datapath.Node) {
	connectCell := func() {
		view := dataPath.Network.GetView()
		var names []string
		for region := range clustermap.RegionCount {
			for _, node := range view.GetCellPeers(region) {
				names = append(names, view.Nodes[node].Name)
			}
		}
		process.transport.KeepConnected(names)
		var gatewayPeerNames []string
		for _, node := range view.ListGatewayPeers() {
			gatewayPeerNames = append(gatewayPeerNames, view.Nodes[node].Name)
		}
		process.transport.Preconnect(gatewayPeerNames)
	}
	previous := process.agent.GetMap()
	process.agent.Subscribe(func(current *clustermap.Map) {
		process.transport.DisconnectMovedPeers()
		dataPath.HandleMapChange(previous)
		previous = current
		connectCell()
	})
	connectCell()
}
