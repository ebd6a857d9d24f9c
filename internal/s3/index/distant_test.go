package index

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// distantDatabase adds a round trip to each statement, and to the start and the end of a transaction.
type distantDatabase struct {
	distantQuerier
	database sqldb.Database
}

type distantQuerier struct{ sqldb.Querier }

const regionRoundTrip = 80 * time.Millisecond

func (q distantQuerier) Execute(ctx context.Context, statement string, arguments ...any) (int64, error) {
	time.Sleep(regionRoundTrip)
	return q.Querier.Execute(ctx, statement, arguments...)
}

func (q distantQuerier) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	time.Sleep(regionRoundTrip)
	return q.Querier.Query(ctx, statement, arguments, visit)
}

func (d distantDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	time.Sleep(2 * regionRoundTrip)
	return d.database.RunTransaction(ctx, func(q sqldb.Querier) error { return body(distantQuerier{q}) })
}

func (d distantDatabase) Close() error { return d.database.Close() }

// The former writer claims the lease on the new primary at once, also if that is in another region.
func TestDistantGatewayTakesOverWithinTheFailoverTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const expectedDuration = 5 * time.Second
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		backup := dumpTables(t, f.database)
		requireSuccess(t, f.Close())
		measureTakeover := func(database sqldb.Database) time.Duration {
			startTime := time.Now()
			gateway := f.openReader(database)
			requireSuccess(t, gateway.pollHead(t.Context()))
			w := newWriter(gateway.Index)
			isElected, err := w.claimLease(t.Context(), gateway.getHead().lease)
			requireSuccess(t, err)
			requireEqual(t, "isElected", isElected, true)
			requireSuccess(t, w.recoverPendingBatch(t.Context()))
			requireEqual(t, "isOwner", w.state.isOwnedBy(w.serverID), true)
			return time.Since(startTime)
		}
		_, near := f.restoreCopy(backup)
		requireEqual(t, "the control is in time", measureTakeover(near) <= expectedDuration, true)
		_, distant := f.restoreCopy(dumpTables(t, near))
		var violation error
		if elapsed := measureTakeover(distantDatabase{distantQuerier{distant}, distant}); elapsed > expectedDuration {
			violation = fmt.Errorf("elapsed=%s expectedDuration=%s", elapsed, expectedDuration)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
