package index

import (
	"cmp"
	"context"
	"errors"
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
}

func (s journalSize) isCheckpointDue(now time.Time, dayDuration time.Duration) bool {
	isOld := s.segmentBytes > 0 && now.Sub(time.UnixMilli(s.oldestSegmentMillis)) >= checkpointDays*dayDuration
	return isOld || s.segmentBytes > max(s.checkpointBytes, minJournalBytes)
}

func (x *Index) writeCheckpointIfDue(ctx context.Context) error {
	const statement = `WITH newest AS (SELECT coalesce(max(sequence), 0) AS start FROM s3_journal WHERE kind = ?)
		SELECT (SELECT coalesce(sum(size_bytes), 0) FROM s3_journal, newest WHERE kind = ? AND sequence = start),
			coalesce(sum(size_bytes + ?), 0), coalesce(min(created_at), 0)
		FROM s3_journal, newest WHERE kind = ? AND sequence > start`
	arguments := []any{
		int64(journal.KindCheckpoint), int64(journal.KindPage), segmentOverheadBytes, int64(journal.KindSegment),
	}
	var size journalSize
	_, err := sqldb.QueryRow(ctx, x.database, statement, arguments,
		&size.checkpointBytes, &size.segmentBytes, &size.oldestSegmentMillis)
	if err != nil || !size.isCheckpointDue(time.Now(), x.options.DayDuration) {
		return err
	}
	return x.runLongTask(ctx, x.WriteCheckpoint)
}

// WriteCheckpoint copies all rows to the store, and releases the journal before them for collection.
//
// The scan uses no snapshot, so each row is in the state of some batch between its start and its end.
// Segments have whole rows, so replaying them from the start corrects every row that has changed since.
func (x *Index) WriteCheckpoint(ctx context.Context) error {
	start, err := readHead(ctx, x.database)
	if err != nil {
		return err
	}
	pageIDs, err := x.uploadPages(ctx, start)
	if err != nil {
		return err
	}
	// A record must not describe the tables of a rebuild in progress.
	end, err := readSameHead(ctx, x.database, start)
	if err != nil {
		return err
	}
	payload := encodeValue(&checkpointRecord{StartSequence: start.Applied.Sequence, PageIDs: pageIDs})
	record, err := x.uploadJournalVideo(ctx, buildCheckpointHeader(journal.KindCheckpoint, end), payload)
	if err != nil {
		return err
	}
	record.StartSequence = start.Applied.Sequence
	err = x.database.RunTransaction(ctx, func(q sqldb.Querier) error { return commitCheckpoint(ctx, q, start, record) })
	if err == nil {
		x.metrics.checkpoints.Inc()
	}
	return err
}

func buildCheckpointHeader(kind journal.Kind, current head) journal.Header {
	header := current.buildHeader(kind, current.Applied)
	header.UnixMillis = time.Now().UnixMilli()
	return header
}

// readSameHead returns the head, unless the database was rebuilt or has lost a batch since start.
func readSameHead(ctx context.Context, q sqldb.Querier, start head) (head, error) {
	current, err := readHead(ctx, q)
	switch {
	case err != nil:
		return head{}, err
	case current.isStale:
		return head{}, ErrStaleDatabase
	case current.databaseID != start.databaseID || current.Applied.Sequence < start.Applied.Sequence:
		return head{}, errors.New("the database was rebuilt or restored during the scan")
	default:
		return current, nil
	}
}

// uploadPages registers each page at once, so that fsck spares it, and a later checkpoint releases it
// even if this one fails.
func (x *Index) uploadPages(ctx context.Context, start head) (pageIDs []string, err error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(pageUploadConcurrency)
	var videos []*journal.Video
	var rows []row
	pageBytes := 0
	startUpload := func() {
		page := changeSet{Rows: rows}
		video := &journal.Video{}
		videos = append(videos, video)
		rows = make([]row, 0, len(rows))
		pageBytes = 0
		uploads.Go(func() (err error) {
			*video, err = x.uploadJournalVideo(ctx, buildCheckpointHeader(journal.KindPage, start), encodeValue(&page))
			if err != nil {
				return err
			}
			return registerJournalVideos(ctx, x.database, *video)
		})
	}
	scanErr := scanRange(ctx, x.database, scanRowsStatement, allRows, func(scannedRows []row) error {
		for _, scannedRow := range scannedRows {
			if pageBytes > checkpointPageBytes {
				startUpload()
			}
			rows = append(rows, scannedRow)
			pageBytes += scannedRow.getSizeBytes()
		}
		return nil
	})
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
func commitCheckpoint(ctx context.Context, q sqldb.Querier, start head, record journal.Video) error {
	if _, err := readSameHead(ctx, q, start); err != nil {
		return err
	}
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
