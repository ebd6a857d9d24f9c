package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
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
	// startSequence is that of the checkpoint.
	startSequence int64
	// hasEarlierVideos is set if a rebuild has registered videos that precede the checkpoint.
	hasEarlierVideos bool
}

func (s journalSize) isCheckpointDue(now time.Time, dayDuration time.Duration, lastChangeSequence int64) bool {
	// The empty batches of collection follow each checkpoint, and have nothing to erase.
	isOld := s.segmentBytes > 0 && lastChangeSequence > s.startSequence && now.Sub(time.UnixMilli(s.oldestSegmentMillis)) >= checkpointDays*dayDuration
	return isOld || s.hasEarlierVideos || s.segmentBytes > max(s.checkpointBytes, minJournalBytes)
}

func (x *Index) writeCheckpointIfDue(ctx context.Context) error {
	const statement = `WITH newest AS (SELECT coalesce(max(sequence), 0) AS start FROM s3_journal WHERE kind = ?)
		SELECT (SELECT coalesce(sum(size_bytes), 0) FROM s3_journal, newest WHERE kind = ? AND sequence = start),
			coalesce(sum(size_bytes + ?), 0), coalesce(min(created_at), 0),
			EXISTS (SELECT 1 FROM s3_journal, newest WHERE sequence < start), (SELECT start FROM newest)
		FROM s3_journal, newest WHERE kind = ? AND sequence > start`
	arguments := []any{
		int64(journal.KindCheckpoint), int64(journal.KindPage), segmentOverheadBytes, int64(journal.KindSegment),
	}
	var size journalSize
	_, err := sqldb.QueryRow(ctx, x.database, statement, arguments,
		&size.checkpointBytes, &size.segmentBytes, &size.oldestSegmentMillis, &size.hasEarlierVideos, &size.startSequence)
	current := x.getHead()
	lastChange := current.getBranch().Lineage.LastChange
	if err != nil || current.isUnchangedImport() || !size.isCheckpointDue(time.Now(), x.options.DayDuration, lastChange.Sequence) {
		return err
	}
	if last := x.refusedCheckpoint; last.databaseID == current.databaseID && time.Since(last.refusedAt) < x.options.DayDuration {
		return last.err
	}
	err = x.runLongTask(ctx, x.WriteCheckpoint)
	if errors.Is(err, errDifferentRows) || errors.Is(err, format.ErrDamagedDatabase) {
		x.refusedCheckpoint = checkpointRefusal{current.databaseID, time.Now(), err}
	}
	return err
}

// checkpointRefusal is a failure that only an operator can end. The scan is repeated once a day until then.
type checkpointRefusal struct {
	databaseID int64
	refusedAt  time.Time
	err        error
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
	if err := x.commitEmptyBatch(ctx); err != nil {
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
		return errors.Join(err, releasePages(ctx, database, pageIDs))
	}
	end, videos, err := x.readRegisteredJournal(ctx, database, start.Applied.Sequence, earlierVideos)
	if err == nil {
		err = x.judgeComparison(ctx, comparison, videos, end, trustsDatabase)
	}
	if err != nil {
		return errors.Join(err, releasePages(ctx, database, pageIDs))
	}
	record, err := x.uploadRecord(ctx, format.CheckpointRecord{StartSequence: start.Applied.Sequence, PageIDs: pageIDs}, videos, end)
	if err != nil {
		return err
	}
	err = database.RunTransaction(ctx, func(q sqldb.Querier) error { return commitCheckpoint(ctx, q, record) })
	if err == nil {
		x.metrics.checkpoints.Inc()
	}
	return err
}

// judgeComparison returns nil if the scanned rows may replace the earlier journal.
func (x *Index) judgeComparison(ctx context.Context, comparison *rowComparison, videos []journal.Video, end head, trustsDatabase bool) error {
	if err := comparison.finishComparison(ctx, videos, end); err != nil && !trustsDatabase {
		return err
	}
	err := comparison.journalErr
	if errors.Is(err, journal.ErrGap) || isUnreadable(err) {
		x.options.Logger.Warn("the checkpoint replaces an incomplete journal", "error", err)
		return nil
	}
	return err
}

// releasePages hands the pages of a checkpoint that will get no record to collection.
func releasePages(ctx context.Context, database verifiedDatabase, pageIDs []string) error {
	return database.RunTransaction(ctx, func(q sqldb.Querier) error {
		if _, err := queryVideoIDs(ctx, q, "DELETE FROM s3_journal WHERE video_id %s", pageIDs); err != nil {
			return err
		}
		return applyChanges(ctx, q, format.ChangeSet{UnusedVideoIDs: pageIDs}, map[string]format.Row{})
	})
}

// uploadRecord completes a checkpoint, once it has read the segments that its replay needs. videos has them.
func (x *Index) uploadRecord(ctx context.Context, record format.CheckpointRecord, videos []journal.Video, end head) (journal.Video, error) {
	segmentIDs, err := listSegmentIDsAfter(videos, record.StartSequence-1, end)
	if err == nil {
		err = x.downloadChanges(ctx, segmentIDs, func([]format.ChangeSet) error { return nil })
	}
	if err != nil {
		return journal.Video{}, fmt.Errorf("verify the segments of the checkpoint: %w", err)
	}
	video, err := x.uploadVerifiedVideo(ctx, buildCheckpointHeader(journal.KindCheckpoint, end), format.EncodeValue(&record))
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
// even if this process ends. It also returns the pages that precede an error.
func (x *Index) uploadPages(
	ctx context.Context, database verifiedDatabase, start head, comparison *rowComparison,
) (pageIDs []string, err error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(pageUploadConcurrency)
	var videos []*journal.Video
	var page format.ChangeSet
	pageBytes := 0
	startUpload := func() {
		fullPage := page
		video := &journal.Video{}
		videos = append(videos, video)
		page = format.ChangeSet{}
		pageBytes = 0
		uploads.Go(func() (err error) {
			*video, err = x.uploadVerifiedVideo(ctx, buildCheckpointHeader(journal.KindPage, start), format.EncodeValue(&fullPage))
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
	scanErr := scanRange(ctx, database, scanRowsStatement, rowkey.AllRows, func(scannedRows []format.Row) error {
		comparison.addScannedRows(ctx, scannedRows)
		for _, scannedRow := range scannedRows {
			reserveBytes(scannedRow.GetSizeBytes())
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
	err = cmp.Or(uploads.Wait(), scanErr)
	for _, video := range videos {
		if video.ID != "" {
			pageIDs = append(pageIDs, video.ID)
		}
	}
	return pageIDs, err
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
