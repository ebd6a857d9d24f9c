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
func (lookups *Lookups) ConfirmNotDeleted(ctx context.Context, id videoid.ID) (err error) {
	receiveStatus := func(_ int, status wire.Status) {
		if status == wire.StatusDeleted {
			err = videoid.ErrDeleted
		} else if status != wire.StatusOK {
			err = fmt.Errorf("too few of the video's candidates have confirmed that it is not deleted: status=%s", status)
		}
	}
	lookups.askCandidates(ctx, lookups.Feed.Network.GetView(), []videoid.ID{id}, freshness.ScopeQuorum, receiveStatus)
	return err
}
