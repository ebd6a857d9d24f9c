package deletion

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ConfirmNotDeleted returns nil only if no delete of the video was acknowledged before the call, and
// videoid.ErrDeleted if a candidate has its tombstone, or videoid.ErrRetained if it can be restored. Unlike a read, it always
// asks a read quorum, so it fails in an isolated region. It checks neither that the video is stored, nor whether it is blocked.
func (lookups *Lookups) ConfirmNotDeleted(ctx context.Context, id videoid.ID) error {
	for view := lookups.Feed.Network.GetView(); ; {
		var status wire.Status
		var record visibility.Record
		view = view.TrackEpochs()
		lookups.askCandidates(ctx, view, []videoid.ID{id}, freshness.ScopeQuorum, func(_ int, receivedStatus wire.Status, receivedRecord visibility.Record) {
			status, record = receivedStatus, receivedRecord
		})
		switch status {
		case wire.StatusOK:
			if record.IsDeleted() {
				return videoid.ErrRetained
			}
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
