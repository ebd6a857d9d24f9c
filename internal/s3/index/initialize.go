package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const withdrawalTimeout = 10 * time.Second

// Initialize creates an empty index. It returns ErrInitialized if the database has one, and otherwise
// ErrJournalExists if the store has a journal, because a cluster has only one index.
func Initialize(ctx context.Context, options Options) error {
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	if err != nil {
		return err
	}
	defer opened.database.Close()
	if err := opened.initializeDatabase(ctx); err != nil {
		return err
	}
	x := newIndex(opened, Options{Logger: options.Logger})
	w := newWriter(x)
	if isElected, err := w.claimLease(ctx, election.Lease{}); err != nil || !isElected {
		return err
	}
	// This takes over, and starts the journal with an empty batch.
	if err := w.recoverPendingBatch(ctx); err != nil {
		return err
	}
	return errors.Join(w.resignLease(ctx), w.withdrawIfNotAlone(ctx))
}

// withdrawIfNotAlone removes the new index if a concurrent Initialize has started another journal. Each
// looks only after it has started its own, so at most one remains.
func (w *writer) withdrawIfNotAlone(ctx context.Context) error {
	isOther := func(video journal.Video) bool { return video.IndexID != w.state.IndexID }
	hasPriority := func(video journal.Video) bool { return video.IndexID < w.state.IndexID }
	for deadline := time.Now().Add(withdrawalTimeout); ; {
		inventory, err := w.readInventory(ctx, nil)
		if err != nil || len(inventory.foreignIDs) == 0 && !slices.ContainsFunc(inventory.videos, isOther) {
			return err
		}
		// The index with the lowest ID waits for the others to withdraw, which they do if they have seen it.
		if len(inventory.foreignIDs) > 0 || slices.ContainsFunc(inventory.videos, hasPriority) || time.Now().After(deadline) || !wait.Sleep(ctx, time.Second) {
			break
		}
	}
	ownIDs := slices.Concat(w.state.listMarkerIDs(), slices.Concat(w.state.TiebreakerIDs...), []string{w.uploads.segment.ID})
	_, deletionErr := w.deleteVideos(ctx, ownIDs)
	_, dropErr := w.database.Execute(ctx, "DROP TABLE s3_schema")
	return errors.Join(fmt.Errorf("another init has run at the same time, so repeat one if both have failed: %w", ErrJournalExists),
		deletionErr, dropErr)
}

// CheckUninitialized returns the error with which Initialize would refuse the database or the store.
func CheckUninitialized(ctx context.Context, options Options) error {
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	if err != nil {
		return err
	}
	defer opened.database.Close()
	return opened.checkUninitialized(ctx)
}

func (s *storage) checkUninitialized(ctx context.Context) error {
	if err := s.requireNoIndex(ctx, s.database); err != nil {
		return err
	}
	for video, err := range s.store.List(ctx) {
		if err != nil {
			return err
		}
		if video.ContentType == videoid.ContentTypeS3Journal {
			// A concurrent Initialize of this database may have started that journal.
			return cmp.Or(s.requireNoIndex(ctx, s.database), ErrJournalExists)
		}
	}
	return nil
}

func (s *storage) requireNoIndex(ctx context.Context, q sqldb.Querier) error {
	switch _, err := readVerifiedHead(ctx, q, s.key); {
	case err == nil || errors.Is(err, errEarlierSchema):
		return ErrInitialized
	case errors.Is(err, ErrNotInitialized):
		return nil
	default:
		return err
	}
}

func (s *storage) initializeDatabase(ctx context.Context) error {
	if err := s.checkUninitialized(ctx); err != nil {
		return err
	}
	return s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		if err := lockSchema(ctx, q); err != nil {
			return err
		}
		if err := s.requireNoIndex(ctx, q); err != nil {
			return err
		}
		if err := replaceSchema(ctx, q, s.key); err != nil {
			return err
		}
		return insertHead(ctx, q, headState{IndexID: generateID(), OwnerID: noOwnerID})
	})
}
