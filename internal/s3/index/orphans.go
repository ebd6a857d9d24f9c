package index

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/journal"
)

// An orphan is an extent or a journal video that no table names: the result of a crash, of a lost
// request, or of an upload whose response was lost.

// commitOrphanCutoff makes the absence of a row final for every extent before c.orphanCutoff.
func (c *consistencyCheck) commitOrphanCutoff(ctx context.Context) error {
	_, err := c.Submit(ctx, Request{Barrier: &Barrier{OrphanCutoffMillis: c.orphanCutoff.UnixMilli()}})
	return err
}

// mayBeOrphan reports whether a journal video that has no row will never get one.
func (c *consistencyCheck) mayBeOrphan(video journal.Video) bool {
	if video.UnixMillis >= c.orphanCutoff.UnixMilli() {
		return false
	}
	if video.Kind == journal.KindPage || video.Kind == journal.KindCheckpoint {
		// The database may have lost the commit of a checkpoint whose older journal is already deleted.
		isNeeded := video.ID == c.checkpoint.ID || slices.Contains(c.checkpoint.PageIDs, video.ID)
		// No fence precedes the registration of these, so a shorter CheckOptions.OrphanAge does not apply.
		return !isNeeded && time.Since(time.UnixMilli(video.UnixMillis)) > DefaultOrphanAge
	}
	return video.Sequence <= c.start.Applied.Sequence && !c.start.hasMarker(video.ID)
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

func (c *consistencyCheck) deleteOrphans(ctx context.Context) error {
	current, err := readSameHead(ctx, c.database, c.start)
	if err != nil || len(c.report.Problems) > 0 {
		return err
	}
	if until := time.UnixMilli(current.collectionPausedUntilMillis); until.After(time.Now()) {
		return fmt.Errorf("delete orphans: collection is paused: until=%s", until.UTC().Format(time.RFC3339))
	}
	undeletedIDs, err := c.deleteVideos(ctx, c.orphanIDs)
	c.report.DeletedOrphanCount = len(c.orphanIDs) - len(undeletedIDs)
	return err
}
