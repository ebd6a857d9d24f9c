package controller

import (
	"context"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// With RunOptions.FormatEmpty, nobody tells a controller whether its directory is empty because the cluster is new or
// because its disk was lost. It assumes the loss, and waits for a leader. A new cluster has none, so the first controller
// of the map starts etcd alone once the others prove that the cluster has no history. They then join it as learners.

var errNotFounded = errors.New("a new cluster starts once every controller and a third of the nodes, in two regions, are running")

// joinOrFoundSession starts a member on a directory that has no usable log of generation.
func (c *controller) joinOrFoundSession(ctx context.Context, generation uint64) error {
	// This is read before the poll, whose replies then include the epochs of the sampled nodes.
	isSampleSufficient := c.lastRound.Load().isSampleSufficient
	replies := c.pollControllers(ctx, pollRequest{Generation: generation})
	current := c.store.GetMap()
	if hasHistory(replies) {
		return c.joinSession(ctx, generation, replies)
	}
	if !isSampleSufficient || len(replies) < len(current.Controllers) || current.Controllers[0].Name != c.configuration.Name {
		return errNotFounded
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
