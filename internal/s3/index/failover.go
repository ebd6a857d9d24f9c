package index

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// A server that answers as the primary may lack acknowledged batches: it is a promoted standby or a backup that
// lacks commits, or a former primary that nobody has fenced. No database can tell, so the markers in the store
// decide. Reads follow three rules:
//
//  1. A poll needs a read lease, which starts before a quorum of the store confirms the markers of that server.
//     A takeover by another server deletes one of them, and waits until such leases have ended (takeover.go).
//  2. Until a new server has taken over, the former one may still acknowledge batches. Its leases therefore
//     cover only one poll, and each read waits for a poll that started after it.
//  3. The former server may have applied and acknowledged the batch that is pending on the new one. Reads of
//     that batch's rows wait until it is applied (inherited.go).

const (
	// readLeaseDuration is how long after the start of a read lease a poll may start.
	readLeaseDuration      = 2 * time.Second
	readLeaseRenewalPeriod = 500 * time.Millisecond
)

var errChangedDatabase = errors.New("the database has changed since its verification")

// rowVersionColumns selects the fields of a rowVersion from s3_head.
const rowVersionColumns = sqldb.ServerID + ", database_id, sequence"

// rowVersion is the state of the database from which a row was read.
type rowVersion struct {
	serverID   int64
	databaseID int64
	sequence   int64
}

func (v rowVersion) isSameDatabase(other rowVersion) bool {
	return other.serverID == v.serverID && other.databaseID == v.databaseID
}

// checkSuccessor returns an error unless actual is from the same server and database as v, and is no older.
func (v rowVersion) checkSuccessor(actual rowVersion) error {
	if !v.isSameDatabase(actual) || actual.sequence < v.sequence {
		return fmt.Errorf("%w: actual=%+v verified=%+v", errChangedDatabase, actual, v)
	}
	return nil
}

// readLease shows that the database of version had begun every batch that was acknowledged before startedAt.
type readLease struct {
	version   rowVersion
	startedAt clock.Instant
}

// requireReadLease returns nil once a lease covers the poll that began at startedAt, and has read current.
func (x *Index) requireReadLease(ctx context.Context, current head, startedAt clock.Instant) error {
	held := x.readLease.Load()
	isKnownOwner := !current.awaitsTakeover() && held.version.isSameDatabase(current.getVersion())
	isExpired := (clock.Clock{}).GetElapsed(held.startedAt) >= readLeaseDuration
	if x.gatewayLock != nil && isKnownOwner {
		return x.requireLeaseAfterSuspension(ctx, current, startedAt, isExpired)
	}
	if isExpired || !isKnownOwner {
		return x.acquireReadLease(ctx, current, startedAt)
	}
	return nil
}

// requireLeaseAfterSuspension is for the gateway of a SQLite database, which keeps serving in an isolated region. Its
// renewals detect a copy's takeover in time only while it runs. So after a gap in its polls, it asks the store first.
func (x *Index) requireLeaseAfterSuspension(ctx context.Context, current head, startedAt clock.Instant, isExpired bool) error {
	if isExpired && (clock.Clock{}).GetElapsed(x.leaseCheckedAt) > readLeaseDuration {
		err := runWithTimeout(ctx, readLeaseDuration, func(ctx context.Context) error { return x.acquireReadLease(ctx, current, startedAt) })
		// Another suspension would have ended the attempt much later.
		isIsolated := errors.Is(err, errUnreadableMarker) && (clock.Clock{}).GetElapsed(startedAt) < readLeaseDuration+cacheValidity
		if err != nil && (!isIsolated || errors.Is(err, ErrStaleDatabase)) {
			return err
		}
		startedAt = clock.Clock{}.GetInstant()
	}
	x.leaseCheckedAt = startedAt
	return nil
}

// acquireReadLease starts a lease at startedAt, which precedes the read of start. A busy writer retires markers
// faster than they can be confirmed. But it confirms them itself, so a batch that begins after start also counts.
func (x *Index) acquireReadLease(ctx context.Context, start head, startedAt clock.Instant) error {
	for current := start; current.Applied.Sequence <= start.getLastSequence(); {
		err := x.checkMarkers(ctx, current.listConfirmedIDs(), x.store.ConfirmNotDeleted)
		if err == nil {
			break
		}
		if !errors.Is(err, errRetiredMarker) {
			return err
		}
		current, err = readHead(ctx, x.database)
		if err != nil {
			return err
		}
		if err := start.getVersion().checkSuccessor(current.getVersion()); err != nil {
			return err
		}
	}
	x.readLease.Store(&readLease{start.getVersion(), startedAt})
	return nil
}

// renewReadLeaseRepeatedly keeps polls from waiting for the store.
func (x *Index) renewReadLeaseRepeatedly(ctx context.Context) {
	renewLease := func(ctx context.Context) error {
		startedAt := clock.Clock{}.GetInstant()
		current, err := readHead(ctx, x.database)
		if err != nil {
			return err
		}
		return x.acquireReadLease(ctx, current, startedAt)
	}
	for wait.Sleep(ctx, readLeaseRenewalPeriod) {
		// If the lease expires, a poll reports the same error.
		_ = runWithTimeout(ctx, readTimeout, renewLease)
	}
}
