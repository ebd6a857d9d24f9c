package simulation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/replay"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// longHalfLife keeps the policy from releasing anything during a run.
	longHalfLife  = time.Hour
	scrubInterval = 40 * time.Second
	// shutdownTime exceeds every timeout and delay, so that all goroutines of a run end within it.
	shutdownTime = 5 * time.Minute
)

// settings describe a simulated cluster.
type settings struct {
	seed              uint64
	width             int
	machinesPerRegion int
	nodesPerMachine   int
	groupCount        int // Far below a real map's, so that a few videos and moves meet in one group.
	cellCount         int // If it is set, each region's machines are divided into this many cells. See divideIntoCells.
	halfLife          time.Duration
	maxStorageRatio   float64
	cacheBytes        int64
	schedulingDelay   time.Duration // How long each process seems to wait for a core.
	diskAccessTime    time.Duration // See hardDiskStore.
	skipsReadyWait    bool          // The scenario starts while some holders may still be catching up.

	headLayout    head.Layout
	formatVersion clustermap.FormatVersion // Of the first map; 0 means the newest. See finalizeUpgrade.
}

// cluster is the simulated nodes, network and history of one run.
type cluster struct {
	settings
	t         *testing.T
	startedAt time.Time
	ctx       context.Context
	signer    *videoid.Signer

	// mutex guards the fields below, and the mutable fields of every node, process and video. It is
	// never held while the clock must advance, nor across a call into the data path.
	mutex              sync.Mutex
	random             *rand.Rand // For latencies and losses. The schedule has its own generator.
	bootstrapMap       *clustermap.Map
	currentMap         *clustermap.Map
	publishedMaps      []*clustermap.Map
	isControllerDown   bool
	nodes              []*node // By clustermap.NodeIndex.
	caches             []*cache.Cache
	awaitsPersistedMap bool // As in the last placement.Plan.
	network
	interceptor func(step) error
	history

	// unfinishedDrops has the node of each *memorystore.Write that has dropped its records, and has not returned yet.
	unfinishedDrops sync.Map
}

// node is what outlives a process: an identity, a disk, and the map on that disk.
type node struct {
	index           clustermap.NodeIndex
	name            string
	region, machine int
	disk            *memorystore.Store
	storedMap       *clustermap.Map
	firstMap        *clustermap.Map // The map that has added the node.
	isNeverStarted  bool            // No selection includes the node.
	process         *process        // Nil while the node is stopped.
	isPoweredOff    bool            // Connections to the stopped node time out instead of being refused.
	isMapStale      bool            // The node misses the controllers' updates, and learns maps from peers only.
	isUnmounted     bool            // The node lacks some volumes until mountVolumes.
	wasRestored     bool            // The node has run on a snapshot, whose identity may be superseded.
	hasFailed       bool            // The node has been marked down, or has lost records.

	// former, unless it is nil, gets the calls from outdatedRegion. See replaceRunningNode.
	former         *process
	outdatedRegion int

	refusesValues    atomic.Bool  // SetValue fails with blobstore.ErrFull.
	clockOffset      atomic.Int64 // The time.Duration by which the wall clock is ahead.
	verificationTime atomic.Int64 // The time.Duration that reading a record back takes.
}

// process is one run of a node.
type process struct {
	*node
	cluster       *cluster
	ctx           context.Context
	cancel        context.CancelFunc
	maps          *mapSource
	dataPath      *datapath.Node // Nil until the process has opened its store.
	startedAt     time.Time
	isPaused      bool
	suspendedTime atomic.Int64 // By which the wall clock is ahead of the monotonic clock.
	peers         map[*node]*peerState
	moveEnds      []placement.MoveEnd
	metrics       *prometheus.Registry
}

// runSimulation runs scenario on a started cluster, in its own bubble.
func runSimulation(t *testing.T, settings settings, scenario func(*cluster)) {
	t.Helper()
	runSimulationWithSeed(t, max(*seedFlag, 1), settings, scenario)
}

// runSimulationWithSeed derives the latencies, the interleaving and the data path's random numbers from seed.
func runSimulationWithSeed(t *testing.T, seed uint64, settings settings, scenario func(*cluster)) {
	t.Helper()
	replayMessage := "replay: " + formatReplayCommand(t.Name(), seed)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(replayMessage)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		replay.SetSeed(seed, replayMessage)
		ctx, cancel := context.WithCancel(t.Context())
		cluster := &cluster{
			settings: settings, t: t, startedAt: time.Now(), ctx: ctx, signer: videotest.NewSigner(),
			random: rand.New(rand.NewPCG(seed, 1)), network: newNetwork(), history: newHistory(),
		}
		defer cluster.shutDown(cancel)
		cluster.bootstrapMap = createMap(t, settings)
		cluster.withLock(func() { cluster.publishMapLocked(cluster.bootstrapMap) })
		cluster.startNodes(cluster.listNodes()...)
		go cluster.runController()
		time.Sleep(time.Second)
		if !settings.skipsReadyWait {
			cluster.waitForInitialGaps()
			if !*skipReadyWaitFlag {
				cluster.waitUntilReady()
			}
		}
		scenario(cluster)
	})
}

// waitForInitialGaps returns once every node has confirmed its deletion log. The first confirmation can be a gap,
// and can follow the pull at 1 s. The timeout is no failure, because a mutant never confirms.
func (cluster *cluster) waitForInitialGaps() {
	const timeout = 4 * time.Second
	for _, member := range cluster.listNodes() {
		view := cluster.getProcess(member).dataPath.Network.GetView()
		for ; time.Since(cluster.startedAt) < timeout; time.Sleep(10 * time.Millisecond) {
			pulled, err := peer.Call(cluster.ctx, view, view.Self, wire.PullDeletions, &wire.PullDeletionsRequest{}, peer.Options{})
			cluster.requireSuccess(err)
			if pulled.UnconfirmedMillis < time.Since(cluster.startedAt).Milliseconds() {
				break
			}
		}
	}
}

// waitUntilReady returns once every node serves all its groups, and has no stale records.
func (cluster *cluster) waitUntilReady() {
	const timeout = 10 * time.Second
	for _, member := range cluster.listNodes() {
		for _, group := range cluster.getMap().GetNodeGroups(member.index) {
			dataPath := cluster.getProcess(member).dataPath
			for !dataPath.Local.Groups.IsReady(group) || !dataPath.Freshness.AreRecordsCurrent(group) {
				if time.Sleep(10 * time.Millisecond); time.Since(cluster.startedAt) > timeout {
					cluster.t.Fatalf("node=%s does not serve group=%d after timeout=%v", member.name, group, timeout)
				}
			}
		}
	}
}

func (cluster *cluster) shutDown(cancel context.CancelFunc) {
	cluster.withLock(cluster.checkAllVideosLocked)
	cluster.reportViolation()
	if replaySuite.PrintsDigests() {
		cluster.printDigest()
	}
	cancel()
	cluster.crashNodes(cluster.listNodes()...)
	time.Sleep(shutdownTime)
	for _, opened := range cluster.caches {
		opened.Close()
	}
}

func createMap(t *testing.T, settings settings) *clustermap.Map {
	spec := placement.ClusterSpec{ClusterID: "simulation", Width: settings.width, Regions: [...]string{"east", "central", "west"}}
	for _, region := range spec.Regions {
		for index := range settings.machinesPerRegion * settings.nodesPerMachine {
			spec.Nodes = append(spec.Nodes, describeNode(region, index, index/settings.nodesPerMachine))
		}
	}
	created, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	created = created.Clone()
	created.FormatVersion = cmp.Or(settings.formatVersion, created.FormatVersion)
	created.Groups = created.Groups[:settings.groupCount]
	if settings.cellCount > 0 {
		divideIntoCells(created, settings.cellCount)
	}
	return created
}

func describeNode(region string, index, machineIndex int) placement.NodeSpec {
	name := fmt.Sprintf("%s-%d", region, index)
	return placement.NodeSpec{
		Name: name, Region: region, Machine: fmt.Sprintf("%s-machine-%d", region, machineIndex),
		Endpoint: clustermap.Endpoint{Address: name + ":1"},
	}
}

func (cluster *cluster) withLock(action func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	action()
}

func (cluster *cluster) getMap() *clustermap.Map {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.currentMap
}

// selectNodes returns the nodes that have not been removed and satisfy isSelected, which runs under the mutex.
func (cluster *cluster) selectNodes(isSelected func(*node) bool) []*node {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(cluster.nodes), func(candidate *node) bool {
		return cluster.currentMap.Nodes[candidate.index].State == clustermap.StateRemoved || candidate.isNeverStarted || !isSelected(candidate)
	})
}

func (cluster *cluster) listNodes() []*node {
	return cluster.selectNodes(func(*node) bool { return true })
}

func (cluster *cluster) listRunningNodes() []*node {
	return cluster.selectNodes(func(candidate *node) bool { return candidate.process != nil })
}

func (cluster *cluster) listRegionNodes(region int) []*node {
	return cluster.selectNodes(func(candidate *node) bool { return candidate.region == region })
}

func (cluster *cluster) listMachineNodes(machine int) []*node {
	return cluster.selectNodes(func(candidate *node) bool { return candidate.machine == machine })
}

// getProcess returns the node's process, or nil unless it accepts requests.
func (cluster *cluster) getProcess(target *node) *process {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if target.process == nil || !target.process.isRunningLocked() {
		return nil
	}
	return target.process
}

func (process *process) isRunningLocked() bool {
	return process.ctx.Err() == nil && process.dataPath != nil && !process.isPaused
}

// addNodeLocked creates the enrolled, empty disk of a node that has joined the map.
func (cluster *cluster) addNodeLocked(index clustermap.NodeIndex) {
	member := cluster.currentMap.Nodes[index]
	disk := memorystore.New(memorystore.Options{})
	if err := localstore.MarkNew(disk); err != nil {
		cluster.failLocked(nil, "enroll node=%s: %v", member.Name, err)
	}
	cluster.nodes = append(cluster.nodes, &node{
		index: index, name: member.Name, region: member.Region, machine: member.Machine, disk: disk, storedMap: cluster.currentMap,
		firstMap: cluster.currentMap,
	})
}

// startNodes starts those of targets that are stopped, wired as package node wires a real process.
func (cluster *cluster) startNodes(targets ...*node) {
	for _, target := range targets {
		if started, disk := cluster.createProcess(target); started != nil {
			started.open(disk)
		}
	}
}

func (cluster *cluster) createProcess(target *node) (*process, *memorystore.Store) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if target.process != nil || cluster.ctx.Err() != nil || cluster.currentMap.Nodes[target.index].State == clustermap.StateRemoved {
		return nil, nil
	}
	cluster.traceLocked(nil, "start %s at epoch %d", target.name, target.storedMap.Epoch)
	created := &process{node: target, cluster: cluster, startedAt: time.Now(), peers: map[*node]*peerState{}}
	created.ctx, created.cancel = context.WithCancel(cluster.ctx)
	created.maps = newMapSource(created, target.storedMap)
	target.disk = target.disk.Clone(memorystore.Options{
		OnWrite:        created.handleWrite,
		OnVerify:       func(blobstore.Key) { time.Sleep(time.Duration(target.verificationTime.Load())) },
		OnVolumeChange: func() { created.dataPath.HandleVolumeChange() },
		OnLoss:         func(keys []blobstore.Key) { created.dataPath.HandleLoss(keys) },
	})
	target.process = created
	return created, target.disk
}

func (process *process) open(disk *memorystore.Store) {
	cluster, metrics := process.cluster, prometheus.NewRegistry()
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1 + int(process.index)%3})
	cluster.requireSuccess(err)
	context.AfterFunc(process.ctx, loops.Close)
	dataPath, err := datapath.Open(process.ctx, datapath.Options{
		Loops:              loops,
		GetSchedulingDelay: func() time.Duration { return cluster.schedulingDelay },
		Name:               process.name, Store: cluster.wrapStore(disk), Maps: process.maps, Caller: process, Signer: cluster.signer,
		ReportMoveEnds: func(ends []placement.MoveEnd) { cluster.withLock(func() { process.moveEnds = ends }) },
		HalfLife:       cluster.halfLife, CacheBytes: cluster.cacheBytes, RepairBytesPerSecond: 4 << 20, ScrubInterval: scrubInterval,
		MaxStorageRatio: cluster.maxStorageRatio, HeadLayout: cluster.headLayout,
		Clock: clock.Clock{
			GetWallOffset: func() time.Duration { return time.Duration(process.suspendedTime.Load() + process.clockOffset.Load()) },
			AwaitResume:   func() { cluster.waitUntilRunning(process) },
		},
		Logger: slog.New(slog.DiscardHandler), Registerer: metrics,
	})
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if err != nil {
		if process.ctx.Err() == nil {
			cluster.failLocked(nil, "open node=%s: %v", process.name, err)
		}
		return
	}
	status.RegisterHandler(dataPath, metrics, status.NewRequestWindow(prometheus.NewRegistry()),
		func() []secrets.CertificateStatus { return nil }, func() protocol.SettingsSummary { return protocol.SettingsSummary{} })
	process.dataPath, process.metrics, process.isPoweredOff = dataPath, metrics, false
	cluster.caches = append(cluster.caches, dataPath.Cache)
	cluster.handleTopologyChangeLocked()
	go dataPath.Run()
}

// handleWrite runs before and after every write of the process's store.
func (process *process) handleWrite(write memorystore.Write) error {
	cluster := process.cluster
	// The other operations run under mutexes, and a goroutine that waits for a mutex stops the fake clock.
	canBlock := write.Operation == memorystore.OperationPut || write.Operation == memorystore.OperationDrop
	if canBlock && len(write.Keys) == 0 {
		return nil
	}
	if write.IsApplied {
		cluster.withLock(func() { cluster.observeWriteLocked(process.node, write) })
	}
	if write.Operation == memorystore.OperationSetValue && process.refusesValues.Load() {
		return blobstore.ErrFull
	}
	if !canBlock {
		return nil
	}
	if write.IsApplied && write.Operation == memorystore.OperationDrop {
		cluster.unfinishedDrops.Store(&write, process.index)
		defer cluster.unfinishedDrops.Delete(&write)
	}
	time.Sleep(cluster.drawDiskLatency())
	if err := cluster.intercept(step{process: process, write: &write}); err != nil {
		return err
	}
	cluster.waitUntil(func() bool { return !process.isPaused || process.ctx.Err() != nil })
	return nil
}
