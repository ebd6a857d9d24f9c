package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// Every node fetches and fsyncs every map, so move ends are batched for longer in a larger cluster.
const (
	baseBatchInterval    = 500 * time.Millisecond
	batchIntervalPerNode = time.Millisecond
	// The gateway weights of 2,400 nodes change at most every 2 minutes.
	gatewayIntervalPerNode = 50 * time.Millisecond
)

var (
	errBehind     = errors.New("the nodes hold a newer map than the controllers; run `coralreel cluster recover`")
	errUnverified = errors.New(protocol.ProblemUnverified)
)

// leaderRound is a pollRound that this controller made as the leader.
type leaderRound struct {
	*pollRound
	startedAt   time.Time
	reports     []moveReport
	repairDelay time.Duration
}

func (round leaderRound) hasFreeSpaceReports() bool {
	reportCount := 0
	for _, reply := range round.replies {
		reportCount += len(reply.FreeBytes)
	}
	return reportCount > 0
}

// addObservations returns change with the free space, the liveness and the persisted epochs that round has observed.
func (round *pollRound) addObservations(current *clustermap.Map, change placement.Change) placement.Change {
	change.FreeBytes, change.StoredBytes, change.MassFailureRegions = round.freeBytes, round.storedBytes, round.verdict.MassFailureRegions
	change.IsSilent, change.PersistedEpochs = round.findSilentNodes(current), round.mergePersistedEpochs(current)
	return change
}

// leader is the state of runLeader.
type leader struct {
	*controller
	// idleEpoch is the last epoch at which no deferred move could start.
	idleEpoch clustermap.Epoch
	// hasFullNodes and awaitsPersistedMap are those of the plan at idleEpoch.
	hasFullNodes, awaitsPersistedMap bool
	// massFailureRegions, isSilent and persistedEpochs are those of the plan at idleEpoch.
	persistedEpochs         map[clustermap.NodeIndex]clustermap.Epoch
	massFailureRegions      []string
	isSilent                map[clustermap.NodeIndex]bool
	lastBatchAt             time.Time
	gatewayMeter            placement.GatewayMeter
	gatewayWeightsChangedAt time.Time
	// growthWaitStartedAt is when selectJoiners first held back a started node, or zero.
	growthWaitStartedAt time.Time
}

// runLeader acts on each leaderRound. It runs apart from polling, because planning can take seconds.
func (c *controller) runLeader(ctx context.Context) {
	l := leader{controller: c}
	for {
		select {
		case round := <-c.rounds:
			err := l.actOnRound(ctx, round)
			if err != nil && ctx.Err() == nil && !errors.Is(err, errUnverified) && !errors.Is(err, errBehind) && !errors.Is(err, etcdmember.ErrConflict) {
				c.logger.Warn("the leader's work failed and will be retried", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (l *leader) actOnRound(ctx context.Context, round leaderRound) error {
	etcdContext, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	if err := errors.Join(
		round.session.PromoteLearners(etcdContext, func(name string) bool { return round.replies[name].IsMember }),
		round.session.CompactHistory(etcdContext),
		round.session.ClearSpaceAlarms(etcdContext),
	); err != nil {
		return err
	}
	l.changeMutex.Lock()
	defer l.changeMutex.Unlock()
	current, err := l.readVerifiedMap(ctx, round.session)
	if err != nil {
		return err
	}
	if err := l.reconcileMembers(ctx, round.session, current); err != nil {
		return err
	}
	if time.Since(round.startedAt) > liveness.MaxObservationGap {
		return nil // The verdict is outdated; the next round repeats it if it still holds.
	}
	next, err := l.planNextMap(current, round)
	if err != nil || next == nil {
		return err
	}
	return l.commitMap(ctx, round.session, current, next)
}

// planNextMap returns the most urgent change, or nil: a raise of the format version that a recovery has lost, then identities,
// joins, state changes, upload and gateway weights, move ends, the next step of a rebalance, and deferred moves.
func (l *leader) planNextMap(current *clustermap.Map, round leaderRound) (*clustermap.Map, error) {
	if version := l.heartbeats.getHighestFormatVersion(); !current.AllowsFormat(version) {
		l.logger.Warn("repeating the raise of the format version, which a recovery has lost", "format_version", version)
		return current.RaiseFormatVersion(version), nil
	}
	if next := l.planIdentities(current, round); next != nil {
		return next, nil
	}
	if diskIDs := l.selectJoiners(current, round); len(diskIDs) > 0 {
		change := round.addObservations(current, placement.Change{DiskIDs: diskIDs})
		change.MassFailureRegions = nil // A join completes an operator's change, which no mass failure restricts.
		plan, err := placement.PlanChange(current, change)
		if err == nil {
			l.logger.Info("added nodes are joining", "node_count", len(diskIDs), "move_count", len(plan.Moves), "group_count", plan.AddedGroupCount)
		}
		return plan.Map, err
	}
	if change := selectStateChanges(current, round.verdict); len(change.MarkDown)+len(change.MarkUp) > 0 {
		plan, err := placement.PlanChange(current, round.addObservations(current, change))
		if err == nil {
			l.logger.Warn("changing node states", "down", change.MarkDown, "up", change.MarkUp, "move_count", len(plan.Moves))
		}
		return plan.Map, err
	}
	if next := l.planUploadWeights(current, round); next != nil {
		return next, nil
	}
	if next := l.planGatewayWeights(current, round); next != nil {
		return next, nil
	}
	if time.Since(l.lastBatchAt) >= baseBatchInterval+time.Duration(len(current.Nodes))*batchIntervalPerNode {
		if next, hasChanged := placement.EndMoves(current, selectMoveEnds(current, round.reports)); hasChanged {
			l.lastBatchAt = time.Now()
			return next, nil
		}
	}
	if next := l.planExchange(current, round); next != nil {
		return next, nil
	}
	change := round.addObservations(current, placement.Change{})
	mayStartMoves := l.idleEpoch != current.Epoch || l.hasFullNodes && round.hasFreeSpaceReports() || !maps.Equal(l.isSilent, change.IsSilent) ||
		l.awaitsPersistedMap && !maps.Equal(l.persistedEpochs, change.PersistedEpochs)
	if !mayStartMoves && slices.Equal(l.massFailureRegions, round.verdict.MassFailureRegions) {
		return nil, nil
	}
	plan, err := placement.PlanChange(current, change)
	if err != nil || plan.IsEmpty() {
		l.idleEpoch, l.hasFullNodes, l.massFailureRegions = current.Epoch, plan.HasFullNodes, round.verdict.MassFailureRegions
		l.isSilent, l.awaitsPersistedMap, l.persistedEpochs = change.IsSilent, plan.AwaitsPersistedMap, change.PersistedEpochs
		return nil, err
	}
	l.logger.Info("starting deferred moves", "move_count", len(plan.Moves))
	return plan.Map, nil
}

// planIdentities returns nil unless round has proposals that current accepts.
func (l *leader) planIdentities(current *clustermap.Map, round leaderRound) *clustermap.Map {
	proposals := map[clustermap.NodeIndex]clustermap.IdentityProposal{}
	for _, reply := range round.replies {
		for node, proposal := range reply.Proposals {
			// A replacement and its former process may report to different controllers.
			if current.AcceptsProposal(node, proposal) && !proposals[node].IsReplacement {
				proposals[node] = proposal
			}
		}
	}
	for node, proposal := range proposals {
		if proposal.IsReplacement {
			l.logger.Warn("committing the disks of a replaced node", "node", current.Nodes[node].Name, "disk_id", proposal.DiskID)
		}
	}
	return current.CommitIdentities(proposals)
}

// planUploadWeights returns nil unless round has collected free space that calls for other weights.
func (l *leader) planUploadWeights(current *clustermap.Map, round leaderRound) *clustermap.Map {
	if !round.hasFreeSpaceReports() {
		return nil
	}
	next, hasChanged := placement.FollowFreeSpace(current, round.freeBytes)
	if !hasChanged {
		return nil
	}
	l.logger.Info("adjusting the upload weights to the free space")
	return next
}

// planGatewayWeights returns nil unless round shows that uploads enter at other cells than current expects.
func (l *leader) planGatewayWeights(current *clustermap.Map, round leaderRound) *clustermap.Map {
	if !round.hasFreeSpaceReports() || time.Since(l.gatewayWeightsChangedAt) < time.Duration(len(current.Nodes))*gatewayIntervalPerNode {
		return nil
	}
	uploadCounts := map[clustermap.NodeIndex]int64{}
	for _, reply := range round.replies {
		maps.Copy(uploadCounts, reply.UploadCounts)
	}
	next, hasChanged := l.gatewayMeter.FollowUploads(current, uploadCounts)
	if !hasChanged {
		return nil
	}
	l.gatewayWeightsChangedAt = time.Now()
	l.logger.Info("adjusting the gateway weights to the cells at which uploads enter")
	return next
}

// selectStateChanges returns the part of verdict that current does not reflect yet.
func selectStateChanges(current *clustermap.Map, verdict liveness.Verdict) placement.Change {
	var change placement.Change
	for _, name := range verdict.MarkDown {
		index, ok := current.FindNode(name)
		if !ok {
			continue
		}
		// A drained node may be switched off, and has no slots to reassign.
		if current.Nodes[index].State.IsServing() && !liveness.IsDrained(current, index) {
			change.MarkDown = append(change.MarkDown, name)
		}
	}
	for _, name := range verdict.MarkUp {
		if index, ok := current.FindNode(name); ok && current.Nodes[index].State == clustermap.StateDown {
			change.MarkUp = append(change.MarkUp, name)
		}
	}
	return change
}

// selectMoveEnds returns the reports that are valid under current, which may be newer than the map of their collection.
func selectMoveEnds(current *clustermap.Map, reports []moveReport) []placement.MoveEnd {
	var ends []placement.MoveEnd
	for _, report := range reports {
		if protocol.IsMoveEndValid(current, report.Reporter, report.End) {
			ends = append(ends, report.End)
		}
	}
	return ends
}

// readVerifiedMap returns the last committed map if a change may be based on it. It also returns that map with errUnverified.
func (c *controller) readVerifiedMap(ctx context.Context, active *session) (*clustermap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	// These are read before etcd, so a map that this etcd cluster committed never looks newer than etcd.
	isSampleSufficient, highestEpoch := c.lastRound.Load().isSampleSufficient, c.getHighestEpoch()
	committedEpoch, err := active.ReadEpoch(ctx)
	if err == nil && committedEpoch == 0 {
		committedEpoch, err = c.seedMap(ctx, active)
	}
	if err != nil {
		return nil, err
	}
	isBehind := highestEpoch > committedEpoch
	if wasBehind := active.isBehind.Swap(isBehind); isBehind {
		if !wasBehind {
			c.logger.Error(errBehind.Error(), "committed_epoch", committedEpoch, "highest_epoch", highestEpoch)
		}
		return nil, errBehind
	}
	if err := c.publishLocalMap(ctx, active); err != nil {
		return nil, err
	}
	if !isSampleSufficient {
		return c.store.GetMap(), errUnverified
	}
	return c.store.GetMap(), nil
}

// seedMap commits the bootstrap map to the empty etcd of a new cluster.
func (c *controller) seedMap(ctx context.Context, active *session) (clustermap.Epoch, error) {
	bootstrap, err := mapstore.ReadMapFile(c.configuration.MapFile)
	if err != nil {
		return 0, err
	}
	if err := active.SwapMap(ctx, 0, bootstrap); err != nil && !errors.Is(err, etcdmember.ErrConflict) {
		return 0, err
	}
	return active.ReadEpoch(ctx)
}

// commitMap replaces current with next by compare-and-swap, and publishes next.
func (c *controller) commitMap(ctx context.Context, active *session, current, next *clustermap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	if err := active.SwapMap(ctx, current.Epoch, next); err != nil {
		return err
	}
	c.logger.Info("committed a cluster map", "epoch", next.Epoch)
	return c.store.Install(next)
}
