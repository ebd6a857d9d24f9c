package datapath

import (
	"context"
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
)

// ChangeVisibility is visibilitystore.Store.ChangeRecords.
func (node *Node) ChangeVisibility(ctx context.Context, ids []videoid.ID, changes ...visibility.Change) []visibilitystore.Outcome {
	if err := node.CheckMembership(); err != nil {
		return slices.Repeat([]visibilitystore.Outcome{{Err: err}}, len(ids))
	}
	operation := failurelog.Visibility
	if len(changes) > 0 && changes[0].Operation == visibility.Delete {
		operation = failurelog.Delete
	}
	outcomes := node.Visibility.ChangeRecords(ctx, ids, changes...)
	for _, outcome := range outcomes {
		if errors.Is(outcome.Err, visibilitystore.ErrNotDurable) {
			node.failures.RecordFailure(operation, outcome.Err)
		}
	}
	return outcomes
}

// ReadVisibility is visibilitystore.Store.ReadRecords.
func (node *Node) ReadVisibility(ctx context.Context, ids []videoid.ID) []visibilitystore.Outcome {
	if err := node.CheckMembership(); err != nil {
		return slices.Repeat([]visibilitystore.Outcome{{Err: err}}, len(ids))
	}
	return node.Visibility.ReadRecords(ctx, ids)
}

// Purge is Delete, after which no restore succeeds either. It needs more of the candidates to have caught up.
func (node *Node) Purge(ctx context.Context, id videoid.ID) error {
	if !node.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
		return node.Delete(ctx, id)
	}
	return node.runDelete(ctx, id, node.feed.DeleteRestorable)
}
