package localstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// servingTimeout outlasts the synchronization of a node that has just started or has just received a slot.
	servingTimeout      = 2 * time.Second
	servingPollInterval = 10 * time.Millisecond
	confirmationTimeout = 5 * time.Second
)

// WaitUntilServing returns wire.ErrNotReady unless this node serves the groups of ids within servingTimeout.
// It precedes the acknowledgement of a replica, because the video of an acknowledged upload must be readable.
func (local *Store) WaitUntilServing(ctx context.Context, ids ...videoid.ID) error {
	var waited time.Duration
	for _, id := range ids {
		for ; !local.Groups.IsServing(id.GetGroup()); waited += servingPollInterval {
			if waited >= servingTimeout || !wait.Sleep(ctx, servingPollInterval) {
				return fmt.Errorf("group=%d: %w", id.GetGroup(), wire.ErrNotReady)
			}
		}
	}
	return nil
}

// ConfirmCopies tells every node that its copied disks, if any, lack no write. It returns the names of those
// that did not answer, or whose identity is not committed yet.
func (local *Store) ConfirmCopies(ctx context.Context) (silentNames []string) {
	view, requests := local.Network.GetView(), map[clustermap.NodeIndex]*wire.Empty{}
	for index, node := range view.Nodes {
		if node.State != clustermap.StateRemoved {
			requests[clustermap.NodeIndex(index)] = &wire.Empty{}
		}
	}
	for reply := range peer.Broadcast(ctx, view, wire.ConfirmCopy, requests, peer.Options{Timeout: confirmationTimeout, WaitsUntilDown: true}) {
		if reply.Err != nil {
			silentNames = append(silentNames, view.Nodes[reply.Node].Name)
		}
	}
	slices.Sort(silentNames)
	return silentNames
}

// HandleConfirmCopy serves wire.ConfirmCopy.
func (local *Store) HandleConfirmCopy(ctx context.Context, origin peer.Origin, _ *wire.Empty) (*wire.Empty, error) {
	if local.Groups.IsUnconfirmedCopy() {
		if err := local.WaitForCommit(ctx); err != nil { // The commit would withdraw the confirmation.
			return nil, err
		}
		local.Logger.Warn("an operator has confirmed that the copied storage directories are current", "gateway", origin.Name)
		local.Groups.confirmCopy()
	}
	return &wire.Empty{}, nil
}
