package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	controllerInterval = 500 * time.Millisecond
	// methodFetchMap is the step.method of a process that is about to install a newer map.
	methodFetchMap = 100
)

// mapSource implements peer.MapSource. It waits on a sync.Cond, which lets the fake clock advance.
type mapSource struct {
	process *process
	current atomic.Pointer[clustermap.Map]

	mutex     sync.Mutex
	idle      *sync.Cond
	userCount int
}

func newMapSource(owner *process, stored *clustermap.Map) *mapSource {
	source := &mapSource{process: owner}
	source.idle = sync.NewCond(&source.mutex)
	source.current.Store(stored)
	return source
}

func (source *mapSource) GetMap() *clustermap.Map { return source.current.Load() }

func (source *mapSource) WithMap(action func(*clustermap.Map) error) error {
	source.addUsers(1)
	defer source.addUsers(-1)
	return action(source.GetMap())
}

func (source *mapSource) addUsers(count int) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.userCount += count
	source.idle.Broadcast()
}

func (source *mapSource) CatchUp(_ context.Context, name string, epoch clustermap.Epoch) error {
	if epoch <= source.GetMap().Epoch {
		return nil
	}
	owner, cluster := source.process, source.process.cluster
	time.Sleep(owner.GetPeer(name).GetRoundTrip() + cluster.drawDiskLatency())
	var fetched *clustermap.Map
	cluster.withLock(func() {
		if supplier := owner.findNodeLocked(name); cluster.isReachableLocked(owner.node, supplier) {
			fetched = supplier.storedMap
		}
	})
	if fetched != nil {
		source.install(fetched)
	}
	if actualEpoch := source.GetMap().Epoch; actualEpoch < epoch {
		return fmt.Errorf("fetch map: peer=%s actualEpoch=%d expectedEpoch=%d", name, actualEpoch, epoch)
	}
	return nil
}

func (source *mapSource) install(next *clustermap.Map) {
	owner, cluster := source.process, source.process.cluster
	if cluster.intercept(step{process: owner, method: methodFetchMap}) != nil || !cluster.waitUntilRunning(owner) {
		return
	}
	source.mutex.Lock()
	defer source.mutex.Unlock()
	for source.userCount > 0 {
		source.idle.Wait()
	}
	previous, isNewer := source.GetMap(), false
	cluster.withLock(func() {
		if isNewer = next.Epoch > previous.Epoch && owner.ctx.Err() == nil; isNewer {
			owner.storedMap = next
		}
	})
	if isNewer {
		source.current.Store(next)
		owner.dataPath.HandleMapChange(previous)
	}
}

// runController does what the elected controller does on its own: it commits identities, registers nodes, ends finished
// moves, advances a rebalance, starts deferred moves, and distributes the map.
func (cluster *cluster) runController() {
	var idleEpoch clustermap.Epoch
	wait.RunOnTicks(cluster.ctx, controllerInterval, func() {
		cluster.restartSupersededNodes()
		diskIDs, proposals := cluster.collectDiskIDs(), cluster.collectProposals()
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		cluster.checkRestartedNodesLocked()
		if cluster.isControllerDown {
			return
		}
		if next := cluster.currentMap.CommitIdentities(proposals); next != nil {
			cluster.traceLocked(nil, "commit identities: %v", proposals)
			cluster.counts["identity commits"]++
			cluster.publishMapLocked(next)
		} else if len(diskIDs) > 0 {
			cluster.counts["registrations"]++
			if err := cluster.changeMapLocked(placement.Change{DiskIDs: diskIDs}); err != nil {
				cluster.failLocked(nil, "register nodes: %v", err)
			}
		} else if next, hasChanged := placement.EndMoves(cluster.currentMap, cluster.collectMoveEndsLocked()); hasChanged {
			cluster.publishMapLocked(next)
		} else if next, _ := placement.AdvanceExchange(cluster.currentMap, placement.Change{PersistedEpochs: cluster.collectPersistedEpochsLocked()}); next != nil {
			cluster.counts["end of the exchange phase "+cluster.currentMap.Exchanges[0].Phase.String()]++
			cluster.publishMapLocked(next)
		} else if epoch := cluster.currentMap.Epoch; epoch != idleEpoch || cluster.awaitsPersistedMap {
			idleEpoch = epoch
			if err := cluster.changeMapLocked(placement.Change{}); err != nil {
				cluster.failLocked(nil, "start deferred moves: %v", err)
			}
		}
		for _, target := range cluster.nodes {
			running, current := target.process, cluster.currentMap
			if running != nil && running.isRunningLocked() && !target.isMapStale && target.storedMap != current {
				time.AfterFunc(cluster.drawDurationLocked(controllerInterval), func() { running.maps.install(current) })
			}
		}
	})
}

// collectDiskIDs returns what the heartbeats of the running, unregistered nodes carry.
func (cluster *cluster) collectDiskIDs() map[clustermap.NodeIndex]uint64 {
	diskIDs := map[clustermap.NodeIndex]uint64{}
	for _, member := range cluster.selectNodes(func(member *node) bool { return cluster.currentMap.Nodes[member.index].IsJoining }) {
		if running := cluster.getProcess(member); running != nil {
			diskIDs[member.index] = running.dataPath.Network.GetIdentity().ID
		}
	}
	return diskIDs
}

// collectPersistedEpochsLocked returns the protocol.Heartbeat.PersistedEpoch of each running node, or nil if no cells can merge.
func (cluster *cluster) collectPersistedEpochsLocked() map[clustermap.NodeIndex]clustermap.Epoch {
	if cluster.bootstrapMap.GetCellCount() == 1 {
		return nil
	}
	epochs := map[clustermap.NodeIndex]clustermap.Epoch{}
	for _, member := range cluster.nodes {
		if running := member.process; running != nil && running.dataPath != nil && running.dataPath.Network.GetView().CheckIdentity() == nil {
			epochs[member.index] = member.storedMap.Epoch
		}
	}
	return epochs
}

// collectProposals returns what the heartbeats of the running nodes propose.
func (cluster *cluster) collectProposals() map[clustermap.NodeIndex]clustermap.IdentityProposal {
	proposals := map[clustermap.NodeIndex]clustermap.IdentityProposal{}
	for _, member := range cluster.listNodes() {
		if running := cluster.getProcess(member); running != nil {
			if proposal := running.dataPath.Local.ProposeIdentity(running.maps.GetMap()); proposal != nil {
				proposals[member.index] = *proposal
			}
		}
	}
	return proposals
}

// restartSupersededNodes follows the advice of peer.ErrSuperseded for each node that runs on a snapshot of replaced disks.
func (cluster *cluster) restartSupersededNodes() {
	for _, member := range cluster.listNodes() {
		if running := cluster.getProcess(member); running != nil && errors.Is(running.dataPath.CheckMembership(), peer.ErrSuperseded) {
			cluster.crashNodes(member)
			cluster.withLock(func() {
				if member.disk = member.disk.Clone(memorystore.Options{}); !member.wasRestored {
					cluster.failLocked(nil, "node=%s is superseded on its own disks", member.name)
				}
			})
			cluster.requireSuccess(localstore.MarkReplaced(member.disk))
			cluster.startNodes(member)
		}
	}
}

func (cluster *cluster) collectMoveEndsLocked() (ends []placement.MoveEnd) {
	for _, reporter := range cluster.nodes {
		if reporter.process == nil || reporter.process.dataPath == nil || reporter.process.dataPath.Network.GetView().CheckIdentity() != nil {
			continue
		}
		for _, end := range reporter.process.moveEnds {
			if protocol.IsMoveEndValid(cluster.currentMap, reporter.index, end) {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

// changeMap applies a membership change unless the planner rejects it, and starts the added nodes.
func (cluster *cluster) changeMap(change placement.Change) (err error) {
	var addedNodes []*node
	cluster.withLock(func() {
		nodeCount := len(cluster.nodes)
		err = cluster.changeMapLocked(change)
		addedNodes = cluster.nodes[nodeCount:]
	})
	cluster.startNodes(addedNodes...)
	return err
}

func (cluster *cluster) changeMapLocked(change placement.Change) error {
	change.PersistedEpochs = cluster.collectPersistedEpochsLocked()
	plan, err := placement.PlanChange(cluster.currentMap, change)
	cluster.awaitsPersistedMap = err != nil && cluster.awaitsPersistedMap || plan.AwaitsPersistedMap
	if err == nil && !plan.IsEmpty() {
		cluster.traceLocked(nil, "change: added=%d drain=%v remove=%v down=%v up=%v rebuild=%q",
			len(change.Add), change.Drain, change.Remove, change.MarkDown, change.MarkUp, change.RebuildRegion)
		cluster.counts["slot moves"] += len(plan.Moves)
		cluster.publishMapLocked(plan.Map)
	}
	return err
}

// addUnmarkedNodesLocked publishes an addition as release 0.5.0 stores it, in which slots move to nodes before they start.
func (cluster *cluster) addUnmarkedNodesLocked(added ...placement.NodeSpec) error {
	plan, err := placement.PlanChange(cluster.currentMap, placement.Change{Add: added})
	if err != nil {
		return err
	}
	registration := placement.Change{DiskIDs: map[clustermap.NodeIndex]uint64{}}
	for index := len(cluster.currentMap.Nodes); index < len(plan.Map.Nodes); index++ {
		registration.DiskIDs[clustermap.NodeIndex(index)] = 0
	}
	if plan, err = placement.PlanChange(plan.Map, registration); err == nil {
		cluster.publishMapLocked(plan.Map)
	}
	return err
}

func (cluster *cluster) publishMapLocked(next *clustermap.Map) {
	cluster.currentMap, cluster.publishedMaps = next, append(cluster.publishedMaps, next)
	for index, member := range next.Nodes {
		if index == len(cluster.nodes) {
			cluster.addNodeLocked(clustermap.NodeIndex(index))
		}
		cluster.nodes[index].hasFailed = cluster.nodes[index].hasFailed || member.State == clustermap.StateDown
	}
	cluster.markUnmountedSourcesLocked()
	cluster.events = append(cluster.events, event{elapsed: time.Since(cluster.startedAt), publishedMap: next})
	cluster.checkAllVideosLocked()
}
