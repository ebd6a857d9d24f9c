package peer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// epochTracker holds the newest map that the responses to one view's calls have named, and a node that has it.
type epochTracker struct {
	mutex    sync.Mutex
	epoch    clustermap.Epoch
	nodeName string
}

// TrackEpochs returns a view for an answer that a newer map would make wrong. See FetchNewestView.
func (view View) TrackEpochs() View {
	view.epochs = &epochTracker{}
	return view
}

func (view View) recordEpoch(nodeName string, epoch clustermap.Epoch) {
	if tracker := view.epochs; tracker != nil {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		if epoch > tracker.epoch {
			tracker.epoch, tracker.nodeName = epoch, nodeName
		}
	}
}

// HasSeenNewerMap reports whether a node with a newer map has answered since TrackEpochs.
func (view View) HasSeenNewerMap() bool {
	view.epochs.mutex.Lock()
	defer view.epochs.mutex.Unlock()
	return view.epochs.epoch > view.Epoch
}

// FetchNewestView returns a view whose map is at least as new as that of each node that has answered since TrackEpochs.
func (view View) FetchNewestView(ctx context.Context) (View, error) {
	view.epochs.mutex.Lock()
	epoch, nodeName := view.epochs.epoch, view.epochs.nodeName
	view.epochs.mutex.Unlock()
	if epoch > view.Epoch {
		if err := view.network.maps.CatchUp(ctx, nodeName, epoch); err != nil {
			return view, fmt.Errorf("node=%s has epoch=%d, and this node epoch=%d: %w", nodeName, epoch, view.Epoch, err)
		}
	}
	return view.network.GetView(), nil
}

// PingMembers returns once every member has answered, or is found silent.
func (view View) PingMembers(ctx context.Context, timeout time.Duration) {
	for range Broadcast(ctx, view, wire.Ping, BuildRequests(view.ListMembers(), &wire.PingRequest{}), Options{Timeout: timeout}) {
	}
}

// ListMembers returns the nodes that have not been removed.
func (view View) ListMembers() (members []clustermap.NodeIndex) {
	for index, node := range view.Nodes {
		if node.State != clustermap.StateRemoved {
			members = append(members, clustermap.NodeIndex(index))
		}
	}
	return members
}
