package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// A page ends with the row that takes it above checkpointPageBytes.
	checkpointPageBytes = 8 << 20
	// pageUploadConcurrency lets the scan continue while earlier pages are compressed and cross regions.
	pageUploadConcurrency = 4
	// checkpointDays bounds how long the journal retains a deleted name, or deleted inline bytes.
	checkpointDays = 7
	// segmentOverheadBytes is added to the size of each segment, as the cost of one more video.
	segmentOverheadBytes = 4096
	// minJournalBytes is the size below which a journal causes no checkpoint.
	minJournalBytes = 64 << 20
)

// journalSize describes the newest checkpoint, and the segments after its start.
type journalSize struct {
	checkpointBytes     int64
	segmentBytes        int64
	oldestSegmentMillis int64
	// hasEarlierVideos is set if a rebuild has registered videos that precede the checkpoint.
	hasEarlierVideos bool
}

func (s journalSize) isCheckpointDue(now time.Time, dayDuration time.Duration) bool {
	isOld := s.segmentBytes > 0 && now.Sub(time.UnixMilli(s.oldestSegmentMillis)) >= checkpointDays*dayDuration
	return isOld || s.hasEarlierVideos || s.segmentBytes > max(s.checkpointBytes, minJournalBytes)
}

func (x *Index) writeCheckpointIfDue(ctx context.Context) error {
	const statement = `WITH newest AS (SELECT coalesce(max(sequence), 0) AS start FROM s3_journal WHERE kind = ?)
		SELECT (SELECT coalesce(sum(size_bytes), 0) FROM s3_journal, newest WHERE kind = ? AND sequence = start),
			coalesce(sum(size_bytes + ?), 0), coalesce(min(created_at), 0),
			EXISTS (SELECT 1 FROM s3_journal, newest WHERE sequence < start)
		FROM s3_journal, newest WHERE kind = ? AND sequence > start`
	arguments := []any{
		int64(journal.KindCheckpoint), int64(journal.KindPage), segmentOverheadBytes, int64(journal.KindSegment),
	}
	var size journalSize
	_, err := sqldb.QueryRow(ctx, x.database, statement, arguments,
		&size.checkpointBytes, &size.segmentBytes, &size.oldestSegmentMillis, &size.hasEarlierVideos)
	if err != nil || !size.isCheckpointDue(time.Now(), x.options.DayDuration) {
		return err
	}
	return x.runLongTask(ctx, x.WriteCheckpoint)
}

// WriteCheckpoint copies all rows to the store, and releases the journal before them for collection. It fails if
// that journal is complete, and has other rows than the database.
func (x *Index) WriteCheckpoint(ctx context.Context) error { return x.writeCheckpoint(ctx, false) }

// OverwriteJournal is WriteCheckpoint for a database that is right where the journal differs.
func (x *Index) OverwriteJournal(ctx context.Context) error { return x.writeCheckpoint(ctx, true) }

// writeCheckpoint scans without a snapshot, so each row is in the state of some batch between its start and its end.
// Segments have whole rows, so replaying them from the start corrects every row that has changed since.
func (x *Index) writeCheckpoint(ctx context.Context, trustsDatabase bool) error {
	// The segment at the start remains in the journal. This one is neither lost, nor has it a deleted name.
	if _, err := x.Submit(ctx, Request{Barrier: &Barrier{}}); err != nil {
		return err
	}
	database, err := x.verifyDatabase(ctx)
	if err != nil {
		return err
	}
	start, earlierVideos, err := x.readRegisteredJournal(ctx, database, 0, nil)
	if err != nil {
		return err
	}
	comparison, _ := x.startComparison(ctx, earlierVideos, start)
	pageIDs, err := x.uploadPages(ctx, database, start, comparison)
	if err != nil {
		return err
	}
	end, videos, err := x.readRegisteredJournal(ctx, database, start.Applied.Sequence, earlierVideos)
	if err != nil {
		return err
	}
	if err := comparison.finishComparison(ctx, videos, end); err != nil && !trustsDatabase {
		return err
	}
	if err := comparison.journalErr; err != nil {
		if !errors.Is(err, journal.ErrGap) && !isUnreadable(err) {
			return err
		}
		x.options.Logger.Warn("the checkpoint replaces an incomplete journal", "error", err)
	}
	record, err := x.uploadRecord(ctx, checkpointRecord{start.Applied.Sequence, pageIDs}, videos, end)
	if err != nil {
		return err
	}
	err = database.RunTransaction(ctx, func(q sqldb.Querier) error { return commitCheckpoint(ctx, q, record) })
	if err == nil {
		x.metrics.checkpoints.Inc()
	}
	return err
}

// uploadRecord completes a checkpoint, once it has read the segments that its replay needs. videos has them.
func (x *Index) uploadRecord(ctx context.Context, record checkpointRecord, videos []journal.Video, end head) (journal.Video, error) {
	segmentIDs, err := listSegmentIDsAfter(videos, record.StartSequence-1, end)
	if err == nil {
		err = x.downloadChanges(ctx, segmentIDs, func([]changeSet) error { return nil })
	}
	if err != nil {
		return journal.Video{}, fmt.Errorf("verify the segments of the checkpoint: %w", err)
	}
	video, err := x.uploadVerifiedVideo(ctx, buildCheckpointHeader(journal.KindCheckpoint, end), encodeValue(&record))
	video.StartSequence = record.StartSequence
	return video, err
}

func (s *storage) uploadVerifiedVideo(ctx context.Context, header journal.Header, payload []byte) (journal.Video, error) {
	video, err := s.uploadJournalVideo(ctx, header, payload)
	if err != nil {
		return journal.Video{}, err
	}
	stored, err := s.downloadEncodedPayload(ctx, video.ID)
	if err == nil && !bytes.Equal(stored, payload) {
		err = fmt.Errorf("a journal video differs from its upload: id=%s", video.ID)
	}
	return video, err
}

func buildCheckpointHeader(kind journal.Kind, current head) journal.Header {
	header := current.buildHeader(kind, current.Applied)
	header.UnixMillis = time.Now().UnixMilli()
	return header
}

// uploadPages registers each page at once, so that fsck spares it, and a later checkpoint releases it
// even if this one fails.
func (x *Index) uploadPages(
	ctx context.Context, database verifiedDatabase, start head, comparison *rowComparison,
) (pageIDs []string, err error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(pageUploadConcurrency)
	var videos []*journal.Video
	var page changeSet
	pageBytes := 0
	startUpload := func() {
		fullPage := page
		video := &journal.Video{}
		videos = append(videos, video)
		page = changeSet{}
		pageBytes = 0
		uploads.Go(func() (err error) {
			*video, err = x.uploadVerifiedVideo(ctx, buildCheckpointHeader(journal.KindPage, start), encodeValue(&fullPage))
			if err != nil {
				return err
			}
			return registerJournalVideos(ctx, database, *video)
		})
	}
	reserveBytes := func(sizeBytes int) {
		if pageBytes > checkpointPageBytes {
			startUpload()
		}
		pageBytes += sizeBytes
	}
	scanErr := scanRange(ctx, database, scanRowsStatement, allRows, func(scannedRows []row) error {
		comparison.addScannedRows(ctx, scannedRows)
		for _, scannedRow := range scannedRows {
			reserveBytes(scannedRow.getSizeBytes())
			page.Rows = append(page.Rows, scannedRow)
		}
		return nil
	})
	// This scan follows that of the rows, so it has the extents of each row that was replaced before it was copied.
	if scanErr == nil {
		scanErr = scanGarbage(ctx, database, func(videoID string) {
			reserveBytes(len(videoID))
			page.UnusedVideoIDs = append(page.UnusedVideoIDs, videoID)
		})
	}
	if scanErr == nil {
		startUpload()
	}
	if err := cmp.Or(uploads.Wait(), scanErr); err != nil {
		return nil, err
	}
	for _, video := range videos {
		pageIDs = append(pageIDs, video.ID)
	}
	return pageIDs, nil
}

// commitCheckpoint keeps the segment at the checkpoint's start, so that the journal always has one.
func commitCheckpoint(ctx context.Context, q sqldb.Querier, record journal.Video) error {
	if err := registerJournalVideos(ctx, q, record); err != nil {
		return err
	}
	const release = `INSERT INTO s3_videos SELECT video_id, 0, CAST(? AS BIGINT) FROM s3_journal WHERE sequence < ?
		ON CONFLICT DO NOTHING`
	if _, err := q.Execute(ctx, release, time.Now().UnixMilli(), record.StartSequence); err != nil {
		return err
	}
	_, err := q.Execute(ctx, "DELETE FROM s3_journal WHERE sequence < ?", record.StartSequence)
	return err
}
