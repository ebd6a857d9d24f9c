package index

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/clock"
)

// pendingBatchTimeout covers an election and the completion of a batch. After it, reads resume without that
// batch, because the store may refuse uploads for much longer.
const pendingBatchTimeout = 10 * time.Second

var errPendingBatch = errors.New("the writer has yet to apply the batch that was pending at the reconnection")

// reconnection protects a gateway that has not read the head for cacheValidity, or never.
//
// The next server to answer may be a promoted standby that lacks commits. Its sequence shows that only to a
// process that saw the lost batch, and the one that acknowledged it may have failed together with the primary.
// So no poll validates the memory until two conditions hold:
//
//  1. The markers exist. The database then has at least step 1 of every acknowledged batch.
//  2. The batch that was pending is applied, because the lost commit may be its step 3.
type reconnection struct {
	lastContactAt   clock.Instant
	pendingSequence int64
	deadline        time.Time
	isWaiting       bool
}

// verifyReconnection returns an error while current may lack a batch that another process has acknowledged.
func (x *Index) verifyReconnection(ctx context.Context, current head) error {
	r := &x.reconnection
	if x.options.IsGateway && (clock.Clock{}).GetElapsed(r.lastContactAt) >= cacheValidity {
		if err := x.verifyMarkers(ctx, current.listMarkerIDs()); err != nil {
			return err
		}
		// Repeated interruptions do not extend a wait, and do not repeat it for the same batch.
		if !r.isWaiting && r.pendingSequence != current.Pending.Sequence {
			r.deadline = time.Now().Add(pendingBatchTimeout)
		}
		r.pendingSequence = current.Pending.Sequence
	}
	r.lastContactAt = clock.Clock{}.GetInstant()
	r.isWaiting = current.Applied.Sequence < r.pendingSequence && time.Now().Before(r.deadline)
	if r.isWaiting {
		return errPendingBatch
	}
	return nil
}
