package deletion

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ConfirmNotDeleted returns nil only if no delete of the video was acknowledged before the call, and
// videoid.ErrDeleted if a candidate has its tombstone. Unlike a read, it always asks a read quorum, so it
// fails in an isolated region. It does not check that the video is stored.
func (lookups *Lookups) ConfirmNotDeleted(ctx context.Context, id videoid.ID) error {
	for view := lookups.Feed.Network.GetView(); ; {
		var status wire.Status
		view = view.TrackEpochs()
		lookups.askCandidates(ctx, view, []videoid.ID{id}, freshness.ScopeQuorum, func(_ int, received wire.Status) { status = received })
		switch status {
		case wire.StatusOK:
			return nil
		case wire.StatusDeleted:
			return videoid.ErrDeleted
		case wire.StatusStale: // The candidates of the newer map may form a quorum.
			if newest, err := view.FetchNewestView(ctx); err == nil && newest.Epoch > view.Epoch {
				view = newest
				continue
			}
		}
		return fmt.Errorf("too few of the video's candidates have confirmed that it is not deleted: status=%s", status)
	}
}
