package index

import (
	"context"
	"errors"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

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
	if isElected, err := w.claimLease(ctx, lease{}); err != nil || !isElected {
		return err
	}
	if err := w.takeOverIndex(ctx); err != nil {
		return err
	}
	// An empty batch starts the journal.
	x.queue.pushBack(encodeValue(&submission{Request: Request{Barrier: &Barrier{}}}))
	if err := w.commitNextBatch(ctx); err != nil {
		return err
	}
	return w.resignLease(ctx)
}

func (s *storage) initializeDatabase(ctx context.Context) error {
	requireNoIndex := func(q sqldb.Querier) error {
		switch _, err := readVerifiedHead(ctx, q, s.key); {
		case err == nil:
			return ErrInitialized
		case errors.Is(err, ErrNotInitialized):
			return nil
		default:
			return err
		}
	}
	if err := requireNoIndex(s.database); err != nil {
		return err
	}
	for video, err := range s.store.List(ctx) {
		if err != nil {
			return err
		}
		if video.ContentType == videoid.ContentTypeS3Journal {
			return ErrJournalExists
		}
	}
	return s.database.RunTransaction(ctx, func(q sqldb.Querier) error {
		if err := requireNoIndex(q); err != nil {
			return err
		}
		if err := replaceSchema(ctx, q, s.key); err != nil {
			return err
		}
		return insertHead(ctx, q, headState{IndexID: generateID()})
	})
}
