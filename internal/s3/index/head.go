package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

var (
	errUnreadableMarker = errors.New("a marker is unreadable")
	errRetiredMarker    = errors.New("a marker was retired during its check")
)

// head is the only row of s3_head.
type head struct {
	headState
	// databaseID is drawn by each Initialize and Rebuild.
	databaseID int64
	// serverID is that of the server from which the row was read.
	serverID int64
	lease    election.Lease
	// isStale is set once a gateway has found that the database lacks a batch of the journal.
	isStale bool
	// schema1PausedUntilMillis is a pause of schema 1, which the first takeover moves to headState.
	schema1PausedUntilMillis int64
	// expiredAtMillis is the midnight before the last complete lifecycle scan.
	expiredAtMillis int64
}

func (h head) getVersion() rowVersion {
	return rowVersion{h.serverID, h.databaseID, h.Applied.Sequence}
}

// awaitsTakeover reports whether another copy of the database may still acknowledge batches.
func (h head) awaitsTakeover() bool { return !h.isOwnedBy(h.serverID) }

// getPauseEnd returns the time before which no unreferenced video may be deleted.
func (h head) getPauseEnd() time.Time {
	if h.Lineage.Term == 0 {
		return time.UnixMilli(h.schema1PausedUntilMillis)
	}
	return time.UnixMilli(h.CollectionPausedUntilMillis)
}

// generateID returns a positive random number.
func generateID() int64 { return rand.Int64() | 1 }

func insertHead(ctx context.Context, q sqldb.Querier, state headState) error {
	_, err := q.Execute(ctx, "INSERT INTO s3_head (singleton, database_id, sequence, state) VALUES (1, ?, ?, ?)",
		generateID(), state.Applied.Sequence, format.EncodeStoredValue(&state))
	return err
}

func readHead(ctx context.Context, q sqldb.Querier) (head, error) {
	const statement = `SELECT state, database_id, writer_id, renewal_count, is_stale, collection_paused_until,
		expired_at, ` + sqldb.ServerID + " FROM s3_head"
	var h head
	var state []byte
	isFound, err := sqldb.QueryRow(ctx, q, statement, nil, &state, &h.databaseID, &h.lease.WriterID,
		&h.lease.RenewalCount, &h.isStale, &h.schema1PausedUntilMillis, &h.expiredAtMillis, &h.serverID)
	if err != nil {
		return head{}, err
	}
	if !isFound {
		return head{}, ErrNotInitialized
	}
	err = format.DecodeStoredValue("s3_head", state, &h.headState)
	return h, err
}

func writeHeadState(ctx context.Context, q sqldb.Querier, state headState) error {
	_, err := q.Execute(ctx, "UPDATE s3_head SET sequence = ?, state = ?", state.Applied.Sequence, format.EncodeStoredValue(&state))
	return err
}

// verifyMarkers is checkMarkers with both checks. A marker that is lost may have lost its tombstone too.
// It accepts a marker that the database has retired meanwhile.
func (s *storage) verifyMarkers(ctx context.Context, markerIDs []string) error {
	for _, checkVideo := range []videoCheck{s.store.ConfirmNotDeleted, s.store.Stat} {
		if err := s.checkMarkers(ctx, markerIDs, checkVideo); err != nil && !errors.Is(err, errRetiredMarker) {
			return err
		}
	}
	return nil
}

// videoCheck is Store.Stat or Store.ConfirmNotDeleted.
type videoCheck func(ctx context.Context, videoID string) error

// checkVideos returns the result of checkVideo for each of videoIDs.
func checkVideos(ctx context.Context, videoIDs []string, checkVideo videoCheck) []error {
	errs := make([]error, len(videoIDs))
	var checks errgroup.Group
	checks.SetLimit(storeConcurrency)
	for videoIndex, videoID := range videoIDs {
		checks.Go(func() error {
			errs[videoIndex] = checkVideo(ctx, videoID)
			return nil
		})
	}
	_ = checks.Wait()
	return errs
}

// checkMarkers returns nil if all of markerIDs pass checkVideo. For a deleted one, it returns ErrStaleDatabase
// if the database still names it, and otherwise errRetiredMarker.
func (s *storage) checkMarkers(ctx context.Context, markerIDs []string, checkVideo videoCheck) error {
	var deletedIDs []string
	var unreadableErr error
	for markerIndex, err := range checkVideos(ctx, markerIDs, checkVideo) {
		if errors.Is(err, client.ErrDeleted) {
			deletedIDs = append(deletedIDs, markerIDs[markerIndex])
		} else if err != nil {
			unreadableErr = fmt.Errorf("%w (if the cluster has lost it, run `coralreel-s3 replace-markers`): %w",
				errUnreadableMarker, err)
		}
	}
	if len(deletedIDs) == 0 {
		return unreadableErr
	}
	staleErr := s.markStaleIf(ctx, func(current head) bool { return slices.ContainsFunc(deletedIDs, current.hasMarker) })
	return cmp.Or(staleErr, unreadableErr, errRetiredMarker)
}

// staleMarkTimeout limits the wait for the mark, during which the gateway does not move to the next host. Without the
// mark, the other gateways refuse the database when their read leases end.
const staleMarkTimeout = time.Second

// markStaleIf makes every gateway refuse the database if isStale holds for its current head. The transaction
// keeps both statements on one server during a failover.
func (s *storage) markStaleIf(ctx context.Context, isStale func(head) bool) error {
	// A commit never ends on a former primary whose synchronous standby was promoted, and Open has no deadline.
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var staleErr error
	err := s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		current, err := readHead(ctx, q)
		if err != nil || !isStale(current) {
			return err
		}
		staleErr = ErrStaleDatabase
		time.AfterFunc(staleMarkTimeout, cancel)
		_, err = q.Execute(ctx, "UPDATE s3_head SET is_stale = TRUE WHERE database_id = ?", current.databaseID)
		return err
	})
	return errors.Join(staleErr, err)
}
