package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// relayWindow is how long after the leader's last poll a controller still claims to relay heartbeats.
const relayWindow = 2500 * time.Millisecond

// heartbeatTable holds the peers' latest reports. The zero value is empty.
type heartbeatTable struct {
	mutex    sync.Mutex
	nodes    map[clustermap.NodeIndex]heartbeatRecord
	polledAt time.Time // by the leader
	// highestEpoch is the highest that any peer has reported. It never decreases.
	highestEpoch clustermap.Epoch
	// highestFormatVersion is the same for the versions of the peers' maps.
	highestFormatVersion clustermap.FormatVersion
	// source is the last peer that reported a newer map than the published one.
	source      string
	sourceEpoch clustermap.Epoch
	sources     wait.Trigger // fires when source is set
}

type heartbeatRecord struct {
	receivedAt  time.Time
	moveEnds    []placement.MoveEnd
	freeBytes   *int64
	storedBytes int64
	uploadCount int64
	diskID      uint64
	proposal    *clustermap.IdentityProposal

	persistedEpoch clustermap.Epoch
}

// moveReport is a move end and the node that reported it.
type moveReport struct {
	Reporter clustermap.NodeIndex `json:"reporter"`
	End      placement.MoveEnd    `json:"end"`
}

func (c *controller) handleHeartbeat(peer string, heartbeat protocol.Heartbeat) protocol.HeartbeatReply {
	current, table := c.store.GetMap(), &c.heartbeats
	// The epoch is recorded first: whoever sees the node as responsive also sees its epoch.
	table.recordEpoch(peer, heartbeat.Epoch, current.Epoch)
	// That node refuses the maps of earlier generations, so their quorum must stop, and needs a recovery.
	table.recordEpoch("", clustermap.NewEpoch(heartbeat.ReservedGeneration, 0), current.Epoch)
	table.recordFormatVersion(heartbeat.FormatVersion)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if index, ok := current.FindNode(peer); ok && !heartbeat.CannotStore {
		if table.nodes == nil {
			table.nodes = map[clustermap.NodeIndex]heartbeatRecord{}
		}
		table.nodes[index] = heartbeatRecord{
			receivedAt: time.Now(), moveEnds: heartbeat.MoveEnds, uploadCount: heartbeat.UploadCount, persistedEpoch: heartbeat.PersistedEpoch,
			freeBytes: heartbeat.FreeBytes, storedBytes: heartbeat.StoredBytes, diskID: heartbeat.DiskID, proposal: heartbeat.Proposal,
		}
	}
	return protocol.HeartbeatReply{Epoch: current.Epoch, IsRelayed: time.Since(table.polledAt) < relayWindow}
}

// recordEpoch notes that the map at epoch exists, and that peer can supply it, unless peer is empty.
func (t *heartbeatTable) recordEpoch(peer string, epoch, publishedEpoch clustermap.Epoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.highestEpoch = max(t.highestEpoch, epoch)
	if peer != "" && epoch > publishedEpoch {
		t.source, t.sourceEpoch = peer, epoch
		t.sources.Fire()
	}
}

func (t *heartbeatTable) recordLeaderPoll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.polledAt = time.Now()
}

// collectReports returns the responsive nodes and those of their move ends that are valid under current.
func (t *heartbeatTable) collectReports(current *clustermap.Map) (responsive liveness.NodeSet, reports []moveReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for node, record := range t.nodes {
		if time.Since(record.receivedAt) > liveness.HeartbeatWindow {
			continue
		}
		responsive.Add(node)
		for _, end := range record.moveEnds {
			if protocol.IsMoveEndValid(current, node, end) {
				reports = append(reports, moveReport{Reporter: node, End: end})
			}
		}
	}
	return responsive, reports
}

// collectUsage returns the space and the count of uploads of the responsive nodes that have measured their space.
func (t *heartbeatTable) collectUsage() (freeBytes, storedBytes, uploadCounts map[clustermap.NodeIndex]int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	freeBytes = map[clustermap.NodeIndex]int64{}
	storedBytes = map[clustermap.NodeIndex]int64{}
	uploadCounts = map[clustermap.NodeIndex]int64{}
	for node, record := range t.nodes {
		if record.freeBytes != nil && time.Since(record.receivedAt) <= liveness.HeartbeatWindow {
			freeBytes[node] = *record.freeBytes
			storedBytes[node] = record.storedBytes
			uploadCounts[node] = record.uploadCount
		}
	}
	return freeBytes, storedBytes, uploadCounts
}

// collectDiskIDs returns the disk ID of each responsive node that is joining under current.
func (t *heartbeatTable) collectDiskIDs(current *clustermap.Map) map[clustermap.NodeIndex]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	diskIDs := map[clustermap.NodeIndex]uint64{}
	for index, node := range current.Nodes {
		if record := t.nodes[clustermap.NodeIndex(index)]; node.IsJoining && time.Since(record.receivedAt) <= liveness.HeartbeatWindow {
			diskIDs[clustermap.NodeIndex(index)] = record.diskID
		}
	}
	return diskIDs
}

// collectProposals returns those of the responsive nodes that current accepts.
func (t *heartbeatTable) collectProposals(current *clustermap.Map) map[clustermap.NodeIndex]clustermap.IdentityProposal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	proposals := map[clustermap.NodeIndex]clustermap.IdentityProposal{}
	for node, record := range t.nodes {
		if record.proposal != nil && time.Since(record.receivedAt) <= liveness.HeartbeatWindow && current.AcceptsProposal(node, *record.proposal) {
			proposals[node] = *record.proposal
		}
	}
	return proposals
}

// collectPersistedEpochs returns those of the responsive nodes, if the moves of a merged cell may wait for them under current.
func (t *heartbeatTable) collectPersistedEpochs(current *clustermap.Map) map[clustermap.NodeIndex]clustermap.Epoch {
	isDraining := func(node clustermap.Node) bool { return node.State == clustermap.StateDraining }
	if exchange := current.GetActiveExchange(); (exchange == nil || exchange.Phase != clustermap.ExchangeMerged) && !slices.ContainsFunc(current.Nodes, isDraining) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	epochs := map[clustermap.NodeIndex]clustermap.Epoch{}
	for node, record := range t.nodes {
		if time.Since(record.receivedAt) <= liveness.HeartbeatWindow {
			epochs[node] = record.persistedEpoch
		}
	}
	return epochs
}

// takeSource returns, once, a peer that reported a newer map.
func (t *heartbeatTable) takeSource() (string, clustermap.Epoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer, epoch := t.source, t.sourceEpoch
	t.source, t.sourceEpoch = "", 0
	return peer, epoch
}

// getHighestEpoch returns the epoch of the newest map that is known to exist.
func (c *controller) getHighestEpoch() clustermap.Epoch {
	c.heartbeats.mutex.Lock()
	defer c.heartbeats.mutex.Unlock()
	return max(c.heartbeats.highestEpoch, c.store.GetMap().Epoch)
}

// runMapFetching publishes newer maps that nodes or controllers hold. This is how a
// controller without a working member serves the map and learns of a new generation.
func (c *controller) runMapFetching(ctx context.Context) {
	for wait.Sleep(ctx, retryInterval) {
		select {
		case <-c.heartbeats.sources:
		case <-ctx.Done():
			return
		}
		peer, epoch := c.heartbeats.takeSource()
		if err := c.store.CatchUp(ctx, c.transport, peer, epoch); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot fetch a newer cluster map", "error", err)
		}
	}
}
