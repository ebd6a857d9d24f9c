package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// collectedVideosPerSecond limits the load of collection on the store.
	collectedVideosPerSecond = 1000
	// deletionConcurrency reaches that rate at 128 ms for each deletion.
	deletionConcurrency = 128
	// garbagePageRowCount is large, because each page sorts all videos that one transaction has released.
	garbagePageRowCount = 50_000
)

// collectGarbage deletes the videos that have had no reference for Options.CollectionDelay.
//
// A count reaches 0 only through a durable batch or checkpoint, and never rises again:
// a request references either its own new videos, or those of a current row.
func (x *Index) collectGarbage(ctx context.Context) error {
	for {
		startedAt := time.Now()
		var videoCount int
		err := runWithTimeout(ctx, time.Minute, func(ctx context.Context) (err error) {
			videoCount, err = x.collectVideos(ctx, startedAt, x.commitEmptyBatch)
			return err
		})
		if err != nil || videoCount < collectedVideosPerSecond {
			return err
		}
		wait.Sleep(ctx, time.Second-time.Since(startedAt))
	}
}

// commitEmptyBatch makes every other copy of the database outdated, or fails.
func (x *Index) commitEmptyBatch(ctx context.Context) error {
	_, err := x.Submit(ctx, model.Request{Barrier: &model.Barrier{}})
	return err
}

// collectVideos calls fenceCopies before and after its deletions. A database from `rebuild --until` may need these
// videos, and it may have listed them at any time until they are deleted.
func (x *Index) collectVideos(ctx context.Context, now time.Time, fenceCopies func(context.Context) error) (videoCount int, err error) {
	database, err := x.verifyDatabase(ctx)
	if err != nil {
		return 0, err
	}
	garbageIDs := videoIDSet{}
	err = database.readWithHead(ctx, func(q sqldb.Querier, current head) error {
		if current.awaitsJournaledRebuild() || current.getPauseEnd().After(now) {
			return nil
		}
		const selectGarbage = `SELECT video_id FROM s3_videos WHERE reference_count = 0 AND changed_at <= ?
			ORDER BY changed_at LIMIT ?`
		arguments := []any{now.Add(-x.options.CollectionDelay).UnixMilli(), collectedVideosPerSecond}
		return q.Query(ctx, selectGarbage, arguments, garbageIDs.addRow)
	})
	if err != nil || len(garbageIDs) == 0 {
		return 0, err
	}
	// A full store accepts no segment until these deletions.
	if fenceCopies(ctx) != nil {
		fenceCopies = func(ctx context.Context) error { return x.fenceWithoutBatch(ctx, database) }
		if err := fenceCopies(ctx); err != nil {
			return 0, err
		}
	}
	deletionContext, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	undeletedIDs, deletionErr := x.deleteVideos(deletionContext, slices.Collect(maps.Keys(garbageIDs)))
	if fenceCopies(ctx) != nil {
		deletionErr = errors.Join(deletionErr, x.fenceWithoutBatch(ctx, database))
	}

	// A video that cannot be deleted moves to the end of the order, so that it does not block the others.
	const postpone = "UPDATE s3_videos SET changed_at = ? WHERE video_id = ?"
	for _, videoID := range undeletedIDs {
		delete(garbageIDs, videoID)
		if _, err := database.Execute(ctx, postpone, now.UnixMilli(), encodeVideoID(videoID)); err != nil {
			return 0, err
		}
	}
	deletedIDs := slices.Collect(maps.Keys(garbageIDs))
	x.metrics.collectedVideos.Add(float64(len(deletedIDs)))
	// After a failover, the batch that released a video may be pending again, and will then decrement its count.
	// The comparison is not an equality, so that the planner cannot prefer the index s3_garbage.
	const deleteRows = "DELETE FROM s3_videos WHERE reference_count < 1 AND video_id %s"
	if _, err := queryVideoIDs(ctx, database, deleteRows, deletedIDs); err != nil {
		return 0, err
	}
	return len(deletedIDs), deletionErr
}

// scanGarbage passes each video that awaits collection to visit. No statement is open while visit runs.
func scanGarbage(ctx context.Context, q sqldb.Querier, visit func(videoID string)) error {
	const statement = `SELECT changed_at, video_id FROM s3_videos WHERE reference_count = 0 AND changed_at >= ?
		AND (changed_at > ? OR video_id > ?) ORDER BY changed_at, video_id LIMIT ?`
	var changedAt int64
	lastID := []byte{}
	for {
		var videoIDs []string
		err := q.Query(ctx, statement, []any{changedAt, changedAt, lastID, garbagePageRowCount}, func(scan sqldb.ScanFunc) error {
			err := scan(&changedAt, &lastID)
			if err == nil {
				videoIDs = append(videoIDs, videoid.ID(lastID).String())
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, videoID := range videoIDs {
			visit(videoID)
		}
		if len(videoIDs) < garbagePageRowCount {
			return nil
		}
	}
}

// deleteVideos deletes videos from the store in parallel. It returns those that remain, and the first error.
func (s *storage) deleteVideos(ctx context.Context, videoIDs []string) (undeletedIDs []string, err error) {
	var mutex sync.Mutex
	var deletions errgroup.Group
	deletions.SetLimit(deletionConcurrency)
	for _, videoID := range videoIDs {
		deletions.Go(func() error {
			err := s.store.Delete(ctx, videoID)
			if err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				undeletedIDs = append(undeletedIDs, videoID)
			}
			return err
		})
	}
	err = deletions.Wait()
	return undeletedIDs, err
}

// IsCollectionPaused is as of the last poll. While it holds, not even an unused extent may be deleted, because an export
// cannot tell it from one that a name needs.
func (x *Index) IsCollectionPaused() bool { return x.getHead().getPauseEnd().After(time.Now()) }

// PauseCollection keeps unreferenced videos in the store until the given time, for an export.
// Deletions that are in progress end within a minute.
func (x *Index) PauseCollection(ctx context.Context, until time.Time) error {
	_, err := x.Submit(ctx, model.Request{Barrier: &model.Barrier{CollectionPausedUntilMillis: new(until.UnixMilli())}})
	return err
}
