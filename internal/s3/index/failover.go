package index

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// After a failover, the primary may be a promoted standby that lacks commits. Its sequence shows that only to a
// process that saw the lost batch, and the one that acknowledged it may have failed together with the primary.
// So a gateway accepts no poll and no row from a new server until two conditions hold:
//
//  1. The markers exist. The database then has at least step 1 of every acknowledged batch.
//  2. The batch that was pending is applied, because the lost commit may be its step 3.

// pendingBatchTimeout covers an election and the completion of a batch. After it, reads resume without that
// batch, because the store may refuse uploads for much longer.
const pendingBatchTimeout = 10 * time.Second

var errPendingBatch = errors.New("the writer has yet to apply the batch that was pending on a new server")

// rowVersionColumns selects the fields of a rowVersion from s3_head.
const rowVersionColumns = sqldb.ServerID + ", database_id, sequence"

// rowVersion is the state of the database from which a row was read.
type rowVersion struct {
	serverID   int64
	databaseID int64
	sequence   int64
}

// checkSuccessor returns an error unless actual is from the same server and database as v, and is no older.
func (v rowVersion) checkSuccessor(actual rowVersion) error {
	if actual.serverID != v.serverID || actual.databaseID != v.databaseID || actual.sequence < v.sequence {
		return fmt.Errorf("the database has changed since its verification: actual=%+v verified=%+v", actual, v)
	}
	return nil
}

// verifiedServer is the last server that has met condition 1.
type verifiedServer struct {
	id              int64
	pendingSequence int64
	verifiedAt      time.Time
}

// verifyServer returns an error while current may lack a batch that another process has acknowledged.
func (x *Index) verifyServer(ctx context.Context, current head) error {
	if current.serverID != x.server.id {
		if x.server.id != 0 {
			x.primaryLosses.Fire()
		}
		if err := x.verifyMarkers(ctx, current.listMarkerIDs()); err != nil {
			return err
		}
		x.server = verifiedServer{current.serverID, current.Pending.Sequence, time.Now()}
	}
	// A command does not wait, because no gateway may be running to apply the batch.
	isPending := x.options.IsGateway && current.Applied.Sequence < x.server.pendingSequence
	if isPending && time.Since(x.server.verifiedAt) < pendingBatchTimeout {
		return errPendingBatch
	}
	return nil
}
