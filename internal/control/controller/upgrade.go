package controller

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// handleUpgrade commits the raise of the map's format version, for which the sending node has prepared every member.
func (c *controller) handleUpgrade(ctx context.Context, upgrade protocol.Upgrade) protocol.ChangeReply {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	active, current, err := c.beginChange(ctx)
	if err != nil {
		return refuseChange(protocol.RefusalUnavailable, err)
	}
	plan := protocol.ChangePlan{Epoch: current.Epoch, NextEpoch: current.Epoch, IsApplied: true}
	if current.AllowsFormat(upgrade.FormatVersion) {
		return protocol.ChangeReply{Plan: plan}
	}
	if len(current.Nodes) != upgrade.NodeCount {
		return refuseChange(protocol.RefusalConflict,
			fmt.Errorf("the map has nodeCount=%d, expected %d: plan the upgrade again", len(current.Nodes), upgrade.NodeCount))
	}
	next := current.RaiseFormatVersion(upgrade.FormatVersion)
	plan.NextEpoch = next.Epoch
	return c.commitChange(ctx, active, current, next, plan)
}

// recordFormatVersion notes that some process has a map of version, which proves that its raise was committed.
func (t *heartbeatTable) recordFormatVersion(version clustermap.FormatVersion) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.highestFormatVersion = max(t.highestFormatVersion, version)
}

// getHighestFormatVersion exceeds the version of the committed map only if a recovery has reached no process that
// knew of the raise. The leader then repeats the raise, because those that know of it reject every map without it.
func (t *heartbeatTable) getHighestFormatVersion() clustermap.FormatVersion {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highestFormatVersion
}
