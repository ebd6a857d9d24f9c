package index

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// journalInventory has the journal videos of a listing of the store.
type journalInventory struct {
	videos []journal.Video
	// foreignCount counts the videos of the journal's media type that names.key does not authenticate.
	foreignCount int
	// markerErr is the error of one of the markers that are unreadable, and therefore not in videos.
	markerErr error
}

// readInventory lists the store, and reads the header of each journal video. It passes every video to visit.
func (s *storage) readInventory(ctx context.Context, visit func(client.Video) error) (journalInventory, error) {
	var inventory journalInventory
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	addJournalVideo := func(listed client.Video) error {
		video, err := s.describeJournalVideo(ctx, listed)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case err == nil:
			inventory.videos = append(inventory.videos, video)
		case errors.Is(err, journal.ErrForeign):
			inventory.foreignCount++
		case errors.Is(err, client.ErrDeleted):
		case listed.SizeBytes == int64(journal.MarkerBytes) && errors.Is(err, client.ErrUnavailable):
			inventory.markerErr = fmt.Errorf("%w: id=%s: %w", errUnreadableMarker, listed.ID, err)
		default:
			return fmt.Errorf("read journal video: id=%s: %w", listed.ID, err)
		}
		return nil
	}
	reads.SetLimit(storeConcurrency + 1)
	reads.Go(func() error {
		for listed, err := range s.store.List(ctx) {
			if err == nil {
				err = visit(listed)
			}
			if err != nil {
				return err
			}
			if listed.ContentType == videoid.ContentTypeS3Journal {
				reads.Go(func() error { return addJournalVideo(listed) })
			}
		}
		return nil
	})
	err := reads.Wait()
	return inventory, err
}

func (s *storage) describeJournalVideo(ctx context.Context, listed client.Video) (journal.Video, error) {
	prefix, err := s.store.ReadPrefix(ctx, listed.ID, int64(journal.PrefixBytes))
	if err != nil {
		return journal.Video{}, err
	}
	video := journal.Video{ID: listed.ID, SizeBytes: listed.SizeBytes}
	video.Header, err = s.key.DecodeHeader(prefix)
	if err != nil || video.Kind != journal.KindCheckpoint {
		return video, err
	}
	var record checkpointRecord
	err = s.downloadPayload(ctx, listed.ID, &record)
	video.StartSequence = record.StartSequence
	video.PageIDs = record.PageIDs
	return video, err
}
