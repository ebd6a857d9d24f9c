package membership

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	heartbeatTimeout = 1500 * time.Millisecond
	// proposalInterval replaces protocol.HeartbeatInterval while a replacement awaits its commit, because it counts as lost until then.
	proposalInterval = 200 * time.Millisecond
)

// Run sends heartbeats and installs the maps that their replies announce, until ctx ends.
func (a *Agent) Run(ctx context.Context, caller Transport) {
	a.caller.Store(&caller)
	// Fetches and measurements run apart from heartbeats, so a slow disk or a large map cannot make the node look dead.
	announcements := make(chan announcement, 1)
	var background sync.WaitGroup
	background.Go(func() { a.fetchAnnouncedMaps(ctx, announcements) })
	defer background.Wait()
	defer close(announcements)

	go a.store.MaintainDiskVersion(ctx) // A stalled disk must not delay the shutdown, so nothing waits for it.
	var measuredAt time.Time
	for isActive := true; isActive; isActive = wait.SleepUntilTick(ctx, a.getHeartbeatInterval()) {
		// A failed disk has no free space. That measurement would outlast the failure, and keep the slots from returning.
		if a.measureFreeBytes != nil && time.Since(measuredAt) >= protocol.FreeSpaceInterval && !a.cannotStore() && !a.isMeasuring.Swap(true) {
			measuredAt = time.Now()
			go a.measureSpace()
		}
		a.store.RepeatFailedWrites()
		a.sendHeartbeat(ctx, caller, announcements)
	}
}

func (a *Agent) getHeartbeatInterval() time.Duration {
	if _, proposal := a.getIdentity(a.GetMap()); proposal != nil && proposal.IsReplacement && a.fence.isHeartbeatAccepted.Load() {
		return proposalInterval
	}
	return protocol.HeartbeatInterval
}

func (a *Agent) measureSpace() {
	if a.measureStoredBytes != nil {
		a.storedBytes.Store(a.measureStoredBytes())
	}
	a.freeBytes.Store(new(a.measureFreeBytes()))
	a.isMeasuring.Store(false)
}

// announcement says that controller holds the map at epoch.
type announcement struct {
	controller string
	epoch      clustermap.Epoch
}

func (a *Agent) fetchAnnouncedMaps(ctx context.Context, announcements <-chan announcement) {
	for announced := range announcements {
		if err := a.CatchUp(ctx, announced.controller, announced.epoch); err != nil && ctx.Err() == nil {
			a.logger.Warn("cannot update the cluster map", "error", err)
		}
	}
}

// sendHeartbeat tries the controllers in order of preference, until one relays the heartbeat to the leader.
func (a *Agent) sendHeartbeat(ctx context.Context, caller rpc.Caller, announcements chan<- announcement) {
	current := a.GetMap()
	heartbeat := protocol.Heartbeat{Epoch: current.Epoch, CannotStore: a.cannotStore()}
	heartbeat.FormatVersion = current.FormatVersion
	heartbeat.ReservedGeneration = a.store.GetReservedGeneration()
	heartbeat.FreeBytes = a.freeBytes.Load()
	heartbeat.StoredBytes = a.storedBytes.Load()
	if a.countUploads != nil {
		heartbeat.UploadCount = a.countUploads()
	}
	identity, proposal := a.getIdentity(current)
	heartbeat.DiskID, heartbeat.Proposal = identity.ID, proposal // The controllers may await the ID under a newer map than current.
	// Other disks than the map's know nothing of the node's records.
	if current.GetIdentityStatus(a.index, identity) == clustermap.IdentityCurrent {
		heartbeat.MoveEnds, heartbeat.PersistedEpoch = a.selectMoveEnds(current), a.store.GetDurableEpoch()
	}
	isAccepted := false
	defer func() { a.fence.isHeartbeatAccepted.Store(isAccepted) }()
	for _, controller := range orderControllers(current, a.index) {
		heartbeat.WasRefused = a.fence.wasRefused.Swap(false) || heartbeat.WasRefused
		reply, err := protocol.Call[protocol.HeartbeatReply](ctx, caller, controller, protocol.MethodHeartbeat, heartbeatTimeout, heartbeat)
		if err != nil {
			a.logger.Debug("heartbeat failed", "controller", controller, "error", err)
			continue
		}
		if reply.Epoch > current.Epoch {
			select {
			case announcements <- announcement{controller: controller, epoch: reply.Epoch}:
			default: // A fetch is queued already; the next heartbeat announces again.
			}
		}
		// A former controller on this machine may answer too, but no leader collects its heartbeats.
		if isAccepted = reply.IsRelayed; isAccepted {
			a.confirmedEpoch.Store(uint64(reply.Epoch))
			a.isRelayed.Set(1)
			return
		}
	}
	a.isRelayed.Set(0)
}

// GetConfirmedEpoch returns the epoch that a controller which reaches the leader has last named to this process, or 0.
func (a *Agent) GetConfirmedEpoch() clustermap.Epoch {
	return clustermap.Epoch(a.confirmedEpoch.Load())
}

// selectMoveEnds returns the reported move ends that a controller would accept under current.
func (a *Agent) selectMoveEnds(current *clustermap.Map) []placement.MoveEnd {
	reported := a.moveEnds.Load()
	if reported == nil {
		return nil
	}
	var valid []placement.MoveEnd
	for _, end := range *reported {
		if protocol.IsMoveEndValid(current, a.index, end) {
			valid = append(valid, end)
		}
	}
	return valid
}

// orderControllers returns the controllers of the node's region, then the others.
// Both lists are rotated by the node's index, which spreads the nodes evenly.
func orderControllers(current *clustermap.Map, node clustermap.NodeIndex) []string {
	var local, remote []string
	for _, controller := range current.Controllers {
		if controller.Region == current.Nodes[node].Region {
			local = append(local, controller.Name)
		} else {
			remote = append(remote, controller.Name)
		}
	}
	ordered := make([]string, 0, len(current.Controllers))
	for _, names := range [][]string{local, remote} {
		for offset := range names {
			ordered = append(ordered, names[(int(node)+offset)%len(names)])
		}
	}
	return ordered
}
