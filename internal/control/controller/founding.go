package controller

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// With RunOptions.FormatEmpty, nobody tells a controller whether its directory is empty because the cluster is new or
// because its disk was lost. It assumes the loss, and waits for a leader. A new cluster has none, so the first controller
// of the map starts etcd alone once no process knows of a history. The other controllers then join it as learners.
// Every process must answer: one that has lost its disks has only the first map too, so a sample proves nothing.

// joinOrFoundSession starts a member on a directory that has no usable log of generation.
func (c *controller) joinOrFoundSession(ctx context.Context, generation uint64) error {
	// This is read before the poll, whose replies then include the epochs of the nodes that are not silent.
	silentNodeCount := len(c.lastRound.Load().findSilentNodes(c.store.GetMap()))
	replies := c.pollControllers(ctx, pollRequest{Generation: generation})
	current := c.store.GetMap()
	if hasHistory(replies) {
		return c.joinSession(ctx, generation, replies)
	}
	silentControllerCount := len(current.Controllers) - len(replies)
	if silentNodeCount > 0 || silentControllerCount > 0 || current.Controllers[0].Name != c.configuration.Name {
		return fmt.Errorf("a new cluster starts once all its processes run: silentNodeCount=%d silentControllerCount=%d; "+
			"if the cluster has run before, start its nodes and run `coralreel cluster recover`", silentNodeCount, silentControllerCount)
	}
	if err := c.directory.deleteMember(); err != nil {
		return fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
	}
	return c.bootstrapSession(generation, current.Controllers[:1])
}

// hasHistory reports whether a controller has ever run etcd on its directory, or knows of a changed map.
func hasHistory(replies map[string]pollReply) bool {
	for _, reply := range replies {
		if !reply.IsUnused || reply.HighestEpoch > clustermap.FirstEpoch {
			return true
		}
	}
	return false
}
