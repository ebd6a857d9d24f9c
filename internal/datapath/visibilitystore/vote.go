package visibilitystore

import (
	"cmp"
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (store *Store) handlePrepare(ctx context.Context, origin peer.Origin, request *wire.VisibilityRecords) (*wire.VisibilityVotes, error) {
	promises := make([]visibility.Record, len(request.Records))
	for index, record := range request.Records {
		promises[index] = visibility.Record{ID: record.ID, PromisedBallot: record.PromisedBallot} // Guard: PrepareStoresPromise.
	}
	return store.storeVotes(ctx, origin.Epoch, promises, func(stored visibility.Record, ballot visibility.Ballot) error {
		if !stored.CanPromise(ballot) {
			return wire.ErrBallotRefused
		}
		if stored.PromisedBallot == 0 && store.table.recordCount >= MaxRecordCount {
			return wire.ErrTooManyRecords
		}
		return nil
	}), nil
}

func (store *Store) handleAccept(ctx context.Context, origin peer.Origin, request *wire.VisibilityRecords) (*wire.VisibilityVotes, error) {
	response := store.storeVotes(ctx, origin.Epoch, request.Records, func(stored visibility.Record, ballot visibility.Ballot) error {
		if !stored.CanAccept(ballot) {
			return wire.ErrBallotRefused
		}
		return nil
	})
	for index, vote := range response.Votes {
		if vote.Status == wire.StatusOK {
			response.Votes[index].Record = nil // The coordinator has it.
		}
	}
	return response, nil
}

// storeVotes merges each of records that checkBallot permits, and votes for it once that is fsynced. checkBallot runs under the mutex.
func (store *Store) storeVotes(ctx context.Context, epoch clustermap.Epoch, records []visibility.Record,
	checkBallot func(stored visibility.Record, ballot visibility.Ballot) error,
) *wire.VisibilityVotes {
	votes, errs := make([]wire.VisibilityVote, len(records)), make([]error, len(records))
	var hidden []visibility.Record
	for index, record := range records {
		if errs[index] = store.checkVoter(record.ID, epoch); errs[index] != nil {
			continue
		}
		store.mutex.Lock()
		if errs[index] = checkBallot(store.table.getRecord(record.ID), record.PromisedBallot); errs[index] == nil {
			hidden = store.mergeRecordLocked(record, hidden)
		}
		votes[index].Record = new(store.table.getRecord(record.ID))
		store.mutex.Unlock()
	}
	store.PublishRecords(hidden)
	var saveErr error
	if slices.Contains(errs, nil) {
		saveErr = store.SaveRecords(ctx) // Guard: VoteFollowsFsync.
	}
	if saveErr != nil {
		store.saveTrigger.Fire()
	}
	for index, record := range records {
		if errs[index] == nil {
			errs[index] = cmp.Or(saveErr, store.checkVoter(record.ID, epoch))
		}
		votes[index].Status = wire.GetStatus(errs[index])
	}
	return &wire.VisibilityVotes{Votes: votes, ClockUnixMillis: store.getUnixMillis()}
}

// checkVoter returns nil if this node's vote on a video counts for a caller whose map had epoch.
func (store *Store) checkVoter(id videoid.ID, epoch clustermap.Epoch) error {
	if err := store.checkReader(id, epoch); err != nil {
		return err
	}
	if !store.isGateOpen(id.GetGroup()) {
		return wire.ErrNotReady
	}
	return nil
}

// checkReader returns nil if this node's record of a video counts toward the read quorum of a caller whose map had epoch.
func (store *Store) checkReader(id videoid.ID, epoch clustermap.Epoch) error {
	if store.Local.HasTombstone(id) { // Guard: TombstoneRefusesVotes.
		return videoid.ErrDeleted
	}
	if groups := store.Local.Groups; !groups.IsReady(id.GetGroup()) || !groups.IsSynced(id.GetGroup()) { // Guard: UnsyncedDoesNotVote.
		return wire.ErrNotReady
	}
	return store.Local.CheckVersion(id, epoch) // Guard: VoteChecksGroupVersion.
}

func (store *Store) handleRead(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.VisibilityVotes, error) {
	votes := make([]wire.VisibilityVote, len(request.IDs))
	for index, id := range request.IDs {
		earlierErr := store.checkReader(id, origin.Epoch)
		votes[index].Record = store.GetRecord(id).GetAccepted()
		votes[index].Status = wire.GetStatus(cmp.Or(earlierErr, store.checkReader(id, origin.Epoch)))
	}
	return &wire.VisibilityVotes{Votes: votes}, nil
}
