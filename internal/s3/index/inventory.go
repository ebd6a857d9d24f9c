package index

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// journalInventory describes journal videos. It omits those that are deleted.
type journalInventory struct {
	videos []journal.Video
	// foreignIDs has the videos of the journal's media type that names.key does not authenticate.
	foreignIDs videoIDSet
	// unreadableErrors has the error of each video that is unreadable, and therefore not in videos.
	unreadableErrors map[string]error
}

// readInventory lists the store, and reads the header of each journal video. It passes each extent to
// visitExtent, unless that is nil.
func (s *storage) readInventory(ctx context.Context, visitExtent func(client.Video) error) (journalInventory, error) {
	return s.describeJournalVideos(ctx, func(yield func(string, error) bool) {
		for listed, err := range s.store.List(ctx) {
			if err == nil && listed.ContentType == videoid.ContentTypeS3Extent && visitExtent != nil {
				err = visitExtent(listed)
			}
			if (err != nil || listed.ContentType == videoid.ContentTypeS3Journal) && !yield(listed.ID, err) {
				return
			}
		}
	})
}

// readRegisteredJournal returns the head, and the videos of s3_journal from minSequence. It takes their
// descriptions from known where it can.
func (s *storage) readRegisteredJournal(
	ctx context.Context, database verifiedDatabase, minSequence int64, known []journal.Video,
) (current head, videos []journal.Video, err error) {
	videoIDs := videoIDSet{}
	err = database.readWithHead(ctx, func(q sqldb.Querier, h head) error {
		current = h
		return q.Query(ctx, "SELECT video_id FROM s3_journal WHERE sequence >= ?", []any{minSequence}, videoIDs.addRow)
	})
	if err != nil {
		return head{}, nil, err
	}
	for _, video := range known {
		if videoIDs[video.ID] {
			videos = append(videos, video)
			delete(videoIDs, video.ID)
		}
	}
	inventory, err := s.describeJournalVideos(ctx, func(yield func(string, error) bool) {
		for _, videoID := range slices.Sorted(maps.Keys(videoIDs)) {
			if !yield(videoID, nil) {
				return
			}
		}
	})
	return current, append(videos, inventory.videos...), err
}

func (s *storage) describeJournalVideos(ctx context.Context, videoIDs iter.Seq2[string, error]) (journalInventory, error) {
	inventory := journalInventory{foreignIDs: videoIDSet{}, unreadableErrors: map[string]error{}}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	addJournalVideo := func(videoID string) error {
		video, err := s.describeJournalVideo(ctx, videoID)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case err == nil:
			inventory.videos = append(inventory.videos, video)
		case errors.Is(err, journal.ErrForeign):
			inventory.foreignIDs[videoID] = true
		case errors.Is(err, client.ErrDeleted):
		case isUnreadable(err):
			inventory.unreadableErrors[videoID] = err
		default:
			return err
		}
		return nil
	}
	reads.SetLimit(storeConcurrency + 1)
	reads.Go(func() error {
		for videoID, err := range videoIDs {
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			reads.Go(func() error { return addJournalVideo(videoID) })
		}
		return nil
	})
	err := reads.Wait()
	return inventory, err
}

// isUnreadable reports whether the store has answered that it cannot deliver a video.
func isUnreadable(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDeleted)
}

func (s *storage) describeJournalVideo(ctx context.Context, videoID string) (journal.Video, error) {
	video := journal.Video{ID: videoID, SizeBytes: parseVideoID(videoID).GetSizeBytes()}
	prefix, err := s.store.ReadPrefix(ctx, videoID, int64(journal.PrefixBytes))
	if err == nil {
		video.Header, err = s.key.DecodeHeader(prefix)
	}
	if err != nil {
		return video, fmt.Errorf("read journal video: id=%s: %w", videoID, err)
	}
	if video.Kind != journal.KindCheckpoint {
		return video, nil
	}
	var record format.CheckpointRecord
	err = s.downloadPayload(ctx, videoID, &record)
	video.StartSequence = record.StartSequence
	video.PageIDs = record.PageIDs
	return video, err
}

func hasMarkerSize(videoID string) bool {
	return parseVideoID(videoID).GetSizeBytes() == int64(journal.MarkerBytes)
}

// requireReadable fails for an unreadable video that may be a segment, unless options excludes it.
func (inventory journalInventory) requireReadable(options RebuildOptions) error {
	for _, videoID := range slices.Sorted(maps.Keys(inventory.unreadableErrors)) {
		if !hasMarkerSize(videoID) && !options.excludesID(videoID) {
			return inventory.unreadableErrors[videoID]
		}
	}
	return nil
}

// collectVideoIDs includes the unreadable videos.
func (inventory journalInventory) collectVideoIDs() videoIDSet {
	videoIDs := videoIDSet{}
	for _, video := range inventory.videos {
		videoIDs[video.ID] = true
	}
	for videoID := range inventory.unreadableErrors {
		videoIDs[videoID] = true
	}
	return videoIDs
}

// extentListing has a hash of the ID of each extent of a listing.
type extentListing struct {
	seed     maphash.Seed
	hashes   []uint64
	isSorted bool
}

func newExtentListing() *extentListing { return &extentListing{seed: maphash.MakeSeed()} }

func (l *extentListing) addExtent(extent client.Video) error {
	l.hashes = append(l.hashes, maphash.String(l.seed, extent.ID))
	l.isSorted = false
	return nil
}

// hasExtent asks the store for a video that is not listed, because it may be newer than the listing.
func (s *storage) hasExtent(ctx context.Context, l *extentListing, videoID string) (bool, error) {
	if !l.isSorted {
		slices.Sort(l.hashes)
		l.isSorted = true
	}
	if _, isListed := slices.BinarySearch(l.hashes, maphash.String(l.seed, videoID)); isListed {
		return true, nil
	}
	_, err := s.store.ReadPrefix(ctx, videoID, 1)
	if isUnreadable(err) {
		return false, nil
	}
	return err == nil, err
}
