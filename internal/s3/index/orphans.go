package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// An orphan is an extent or a journal video that no table names: the result of a crash, of a lost
// request, or of an upload whose response was lost.

const (
	// maxReleasedOrphanCount limits the orphans of one request.
	maxReleasedOrphanCount = 10_000
	// maxNodeTimeLag covers the rounding and the transfer of Store.GetNodeTime.
	maxNodeTimeLag = 2 * time.Second
)

// commitOrphanCutoff makes the absence of a row final for every extent before c.orphanCutoff.
func (c *consistencyCheck) commitOrphanCutoff(ctx context.Context) error {
	_, err := c.Submit(ctx, model.Request{Barrier: &model.Barrier{OrphanCutoffMillis: c.orphanCutoff.UnixMilli()}})
	return err
}

// mayBeOrphan reports whether a journal video that has no row will never get one.
func (c *consistencyCheck) mayBeOrphan(video journal.Video) bool {
	switch {
	// The database may have lost the commit of a checkpoint whose older journal is already deleted.
	case video.UnixMillis >= c.orphanCutoff.UnixMilli() || c.neededIDs[video.ID]:
		return false
	case video.Kind == journal.KindPage || video.Kind == journal.KindCheckpoint:
		// No fence precedes the registration of these, so a shorter CheckOptions.OrphanAge does not apply.
		return c.startedAt.Sub(time.UnixMilli(video.UnixMillis)) > DefaultOrphanAge
	default:
		// A discarded branch can have higher sequences than the database.
		isPast := video.Sequence <= c.start.Applied.Sequence || video.Epoch < c.start.Lineage.Term
		return isPast && !c.start.hasMarker(video.ID) && !c.start.hasTiebreaker(video.ID)
	}
}

func (c *consistencyCheck) findJournalOrphans(ctx context.Context) error {
	for _, video := range c.inventory.videos {
		if c.mayBeOrphan(video) {
			c.orphanCandidates = append(c.orphanCandidates, video.ID)
		}
	}
	return c.resolveOrphanCandidates(ctx)
}

func (c *consistencyCheck) addOrphanCandidate(ctx context.Context, videoID string) error {
	c.orphanCandidates = append(c.orphanCandidates, videoID)
	if len(c.orphanCandidates) < scanPageRowCount {
		return nil
	}
	return c.resolveOrphanCandidates(ctx)
}

func (c *consistencyCheck) resolveOrphanCandidates(ctx context.Context) error {
	const condition = " WHERE video_id %s"
	journalIDs, err := queryVideoIDs(ctx, c.database, "SELECT video_id FROM s3_journal"+condition, c.orphanCandidates)
	if err != nil {
		return err
	}
	countedIDs, err := queryVideoIDs(ctx, c.database, "SELECT video_id FROM s3_videos"+condition, c.orphanCandidates)
	if err != nil {
		return err
	}
	for _, videoID := range c.orphanCandidates {
		if !journalIDs[videoID] && !countedIDs[videoID] {
			c.orphanIDs = append(c.orphanIDs, videoID)
			c.report.OrphanCount++
			c.report.OrphanBytes += parseVideoID(videoID).GetSizeBytes()
		}
	}
	c.orphanCandidates = nil
	return nil
}

// deleteOrphans deletes only what the writer has released in a batch, because any other view may be outdated.
func (c *consistencyCheck) deleteOrphans(ctx context.Context) error {
	if len(c.report.Problems)+len(c.report.MissingExtents) > 0 {
		return nil
	}
	for orphanIDs := range slices.Chunk(c.orphanIDs, maxReleasedOrphanCount) {
		release := &model.Barrier{OrphanCutoffMillis: c.orphanCutoff.UnixMilli(), OrphanIDs: orphanIDs}
		if _, err := c.Submit(ctx, model.Request{Barrier: release}); err != nil {
			return fmt.Errorf("release orphans: %w", err)
		}
		current, err := readHead(ctx, c.database)
		if err != nil {
			return err
		}
		if until := current.getPauseEnd(); until.After(c.startedAt) {
			return fmt.Errorf("delete orphans: collection is paused: until=%s", until.UTC().Format(time.RFC3339))
		}
		undeletedIDs, err := c.deleteVideos(ctx, orphanIDs)
		c.report.DeletedOrphanCount += len(orphanIDs) - len(undeletedIDs)
		// A rebuild of a discarded branch may have listed these videos since their release.
		if err := errors.Join(err, c.commitEmptyBatch(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// findUsedOrphans returns those of the OrphanIDs of submissions that the database needs in state.
func findUsedOrphans(ctx context.Context, q sqldb.Querier, state headState, submissions []format.Submission) (videoIDSet, error) {
	var orphanIDs []string
	for _, submitted := range submissions {
		if barrier := submitted.Request.Barrier; barrier != nil {
			orphanIDs = append(orphanIDs, barrier.OrphanIDs...)
		}
	}
	usedIDs, err := queryVideoIDs(ctx, q, "SELECT video_id FROM s3_videos WHERE reference_count > 0 AND video_id %s", orphanIDs)
	if err != nil {
		return nil, err
	}
	journalIDs, err := queryVideoIDs(ctx, q, "SELECT video_id FROM s3_journal WHERE video_id %s", orphanIDs)
	for _, videoID := range orphanIDs {
		usedIDs[videoID] = usedIDs[videoID] || journalIDs[videoID] || state.hasMarker(videoID) || state.hasTiebreaker(videoID)
	}
	return usedIDs, err
}
