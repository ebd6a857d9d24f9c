package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// recoveryQueueTimeout bounds the wait for runMember, which may be in an attempt to join.
	recoveryQueueTimeout = 30 * time.Second
	// bootstrapTimeout bounds the first commit of a single member, which only a slow disk can delay.
	bootstrapTimeout = 45 * time.Second
)

type recoveryRequest struct {
	// generation is as in protocol.Recovery.
	generation uint64
	result     chan recoveryResult
}

type recoveryResult struct {
	epoch clustermap.Epoch
	err   error
}

// handleRecovery bootstraps a new generation on the map of recovery, or on a newer one.
func (c *controller) handleRecovery(ctx context.Context, recovery protocol.Recovery) (protocol.EpochMessage, error) {
	base, err := clustermap.Decode(recovery.EncodedMap)
	if err == nil {
		base.FormatVersion = max(base.FormatVersion, c.store.GetMap().FormatVersion)
		err = c.store.Install(base)
	}
	if err != nil {
		return protocol.EpochMessage{}, err
	}
	request := recoveryRequest{generation: recovery.Generation, result: make(chan recoveryResult, 1)}
	select {
	case c.recoveries <- request:
		result := <-request.result
		return protocol.EpochMessage{Epoch: result.epoch}, result.err
	case <-time.After(recoveryQueueTimeout):
		return protocol.EpochMessage{}, fmt.Errorf("the controller stayed busy for timeout=%s", recoveryQueueTimeout)
	case <-ctx.Done():
		return protocol.EpochMessage{}, ctx.Err()
	}
}

// bootstrapGeneration replaces the member with a new etcd cluster that has no other voter, and
// publishes its first map. Until then nothing has left this process, so a failure can be retried.
func (c *controller) bootstrapGeneration(ctx context.Context, reservedGeneration uint64) (clustermap.Epoch, error) {
	if highest := c.getHighestEpoch(); reservedGeneration > 0 && highest > clustermap.NewEpoch(reservedGeneration, 0) {
		return 0, fmt.Errorf("a later recovery has superseded this one: generation=%d laterGeneration=%d", reservedGeneration, highest.GetGeneration())
	}
	// A follower has not compared etcd with the nodes' maps, so the check is made here.
	if active, status := c.getRaftStatus(); status.Leader != "" {
		if _, err := c.readVerifiedMap(ctx, active); err == nil || errors.Is(err, errUnverified) {
			return 0, fmt.Errorf("the controllers have a quorum (leader=%s), so there is nothing to recover", status.Leader)
		}
	}
	if err := errors.Join(c.stopSession(), c.directory.deleteMember()); err != nil {
		return 0, fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
	}
	base := c.store.GetMap()
	founderIndex, isController := protocol.FindController(base, c.configuration.Name)
	if !isController {
		return 0, errRemoved
	}
	generation := cmp.Or(reservedGeneration, protocol.ChooseGeneration(c.getHighestEpoch().GetGeneration(), founderIndex, len(base.Controllers)))
	next := createRecoveredMap(base, generation)
	if err := c.bootstrapSession(generation, []clustermap.Controller{base.Controllers[founderIndex]}); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	active := c.session.Load()
	for !active.GetStatus().IsLeader && wait.Sleep(ctx, mapRefreshInterval) {
	}
	if err := active.SwapMap(ctx, 0, next); err != nil {
		return 0, err
	}
	c.logger.Warn("recovered the controllers", "base_epoch", base.Epoch, "epoch", next.Epoch, "generation", generation)
	return next.Epoch, c.store.Install(next)
}

// createRecoveredMap returns base under the first epoch of generation. An unreachable node may hold
// a successor of base, so every group gets the new epoch as its version: no node sees a version
// decrease, and no acknowledgement from before the recovery authorizes a deletion after it.
// That successor may also have moved any slot, so a joining node with slots could no longer prove that it is their first holder.
func createRecoveredMap(base *clustermap.Map, generation uint64) *clustermap.Map {
	next := base.Clone()
	next.Epoch = clustermap.NewEpoch(generation, 1)
	for index := range next.Groups {
		next.Groups[index].Version, next.Groups[index].UnmovedSlots = next.Epoch, 0
	}
	for index := range next.Nodes {
		if len(base.GetNodeGroups(clustermap.NodeIndex(index))) > 0 {
			next.Nodes[index].IsJoining, next.Nodes[index].GrowsOnJoin = false, false
		}
	}
	return next
}
