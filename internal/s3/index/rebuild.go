package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

var (
	errConcurrentWriter = errors.New("a gateway or a command has written to the index during the rebuild: stop it, and rebuild again")
	errMissingExtent    = errors.New("the cluster lacks the bytes of a restored row")
	errIncompleteImport = errors.New("the cluster lacks a journal video of the export")
)

// RebuildReport describes a rebuilt index.
type RebuildReport struct {
	Sequence     int64
	LastBatchAt  time.Time
	PageCount    int
	SegmentCount int
	ObjectCount  int64
	// ForeignCount counts the journal videos that names.key does not authenticate.
	ForeignCount       int
	MissingExtentCount int
	// IsOutdated is set if another database has written during the rebuild. No gateway accepts this one.
	IsOutdated bool
}

// Rebuild fills an empty or stale database from the journal, in one transaction. It deletes nothing from the store.
// The first writer of the new database fences every other copy, and a batch of another copy fences the new one.
func Rebuild(ctx context.Context, options Options, rebuildOptions RebuildOptions) (RebuildReport, error) {
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	if err != nil {
		return RebuildReport{}, err
	}
	defer opened.database.Close()
	return opened.rebuildDatabase(ctx, rebuildOptions)
}

func (s *storage) rebuildDatabase(ctx context.Context, options RebuildOptions) (report RebuildReport, err error) {
	previous, previousErr := readVerifiedHead(ctx, s.database, s.key)
	isEmpty := errors.Is(previousErr, ErrNotInitialized)
	if !options.ShouldReplace && !isEmpty {
		if err := cmp.Or(previousErr, s.requireStale(ctx, previous)); err != nil {
			return RebuildReport{}, err
		}
	}
	if !options.hasLimit() && options.KeptBranch == "" {
		if err := s.requireNoSchema1Discards(ctx, previous, previousErr); err != nil {
			return RebuildReport{}, err
		}
	}
	plan, err := s.planRebuild(ctx, options)
	if err != nil {
		return RebuildReport{}, err
	}
	// A rehearsal beside the gateways may fill an empty database.
	if plan.isOutdated && !isEmpty {
		return RebuildReport{}, errConcurrentWriter
	}
	err = sqldb.RunLongTransaction(ctx, s.database, func(q sqldb.Querier) (err error) {
		if err := lockSchema(ctx, q); err != nil {
			return err
		}
		if previousErr == nil || isEmpty {
			err = s.requireUnchanged(ctx, q, previous)
		}
		if err == nil {
			report, err = plan.replaceTables(ctx, q)
		}
		return err
	})
	return report, err
}

func (s *storage) requireStale(ctx context.Context, current head) error {
	if current.isStale {
		return nil
	}
	switch err := s.verifyMarkers(ctx, current.listMarkerIDs()); {
	case err == nil:
		return fmt.Errorf("%w, which is not stale: stop its gateways and pass --replace", ErrInitialized)
	case errors.Is(err, ErrStaleDatabase):
		return nil
	default:
		return err
	}
}

// requireUnchanged fails if a batch, another rebuild or a failover has changed the database since previous,
// which is the zero value if it had no index.
func (s *storage) requireUnchanged(ctx context.Context, q sqldb.Querier, previous head) error {
	current, err := readVerifiedHead(ctx, q, s.key)
	if err != nil && !errors.Is(err, ErrNotInitialized) {
		return err
	}
	if current.getVersion() != previous.getVersion() || current.Pending != previous.Pending {
		return errConcurrentWriter
	}
	return nil
}

func (p *rebuildPlan) replaceTables(ctx context.Context, q sqldb.Querier) (RebuildReport, error) {
	report := RebuildReport{
		Sequence:     p.state.Applied.Sequence,
		LastBatchAt:  time.UnixMilli(p.state.Applied.UnixMillis).UTC(),
		PageCount:    len(p.replay.Checkpoint.PageIDs),
		SegmentCount: len(p.replay.Segments),
		ForeignCount: len(p.inventory.foreignIDs),
		IsOutdated:   p.isOutdated,
	}
	if err := replaceSchema(ctx, q, p.key); err != nil {
		return report, err
	}
	if err := insertHead(ctx, q, p.state); err != nil {
		return report, err
	}
	if _, err := q.Execute(ctx, "UPDATE s3_head SET is_stale = ?", p.isOutdated); err != nil {
		return report, err
	}
	lastChanges, err := p.replayVideos(ctx, q)
	if err != nil {
		return report, err
	}
	if err := insertPendingBatch(ctx, q, format.Batch{Changes: lastChanges, Outcome: format.Outcome{Position: p.state.Pending}}); err != nil {
		return report, err
	}
	if err := p.registerJournal(ctx, q); err != nil {
		return report, err
	}
	report.MissingExtentCount, err = p.countMissingExtents(ctx, q)
	if err != nil {
		return report, err
	}
	_, err = sqldb.QueryRow(ctx, q, "SELECT coalesce(sum(object_count), 0) FROM s3_usage", nil, &report.ObjectCount)
	return report, err
}

// replayVideos applies the pages and segments of the replay, and returns the changes of the last segment.
func (p *rebuildPlan) replayVideos(ctx context.Context, q sqldb.Querier) (lastChanges format.ChangeSet, err error) {
	err = p.downloadChanges(ctx, p.replay.Checkpoint.PageIDs, func(pages []format.ChangeSet) error {
		for _, page := range pages {
			if err := applyChanges(ctx, q, page, listAbsentRows(page)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return format.ChangeSet{}, err
	}
	err = p.downloadChanges(ctx, p.replay.ListSegmentIDs(), func(segments []format.ChangeSet) error {
		lastChanges = segments[len(segments)-1]
		merged, err := mergeChanges(segments)
		if err != nil {
			return err
		}
		return applyChanges(ctx, q, merged, map[string]format.Row{})
	})
	return lastChanges, err
}

// listAbsentRows returns the previous state of a page's rows. Pages are disjoint, and are applied to empty tables.
func listAbsentRows(page format.ChangeSet) map[string]format.Row {
	rows := make(map[string]format.Row, len(page.Rows))
	for _, pageRow := range page.Rows {
		rows[pageRow.Key] = format.Row{Key: pageRow.Key}
	}
	return rows
}

// mergeChanges returns the combined effect of segments. PostgreSQL keeps each version of a row until its transaction
// ends, so updating a bucket's usage once for each segment would take quadratic time.
func mergeChanges(segments []format.ChangeSet) (merged format.ChangeSet, err error) {
	rows := map[string]format.Row{}
	for _, changes := range segments {
		merged.UnusedVideoIDs = append(merged.UnusedVideoIDs, changes.UnusedVideoIDs...)
		for _, changedRow := range changes.Rows {
			replacedExtents, err := format.DecodeExtents(rows[changedRow.Key])
			if err != nil {
				return format.ChangeSet{}, err
			}
			merged.UnusedVideoIDs = append(merged.UnusedVideoIDs, evaluator.ListVideoIDs(replacedExtents)...)
			rows[changedRow.Key] = changedRow
		}
	}
	for _, rowKey := range slices.Sorted(maps.Keys(rows)) {
		merged.Rows = append(merged.Rows, rows[rowKey])
	}
	return merged, nil
}

// registerJournal registers the videos of the restored history, and all before its checkpoint. The others, such as
// discarded segments, remain as orphans.
//
// It releases none. The replay may have read the copy of a segment, or the record of a checkpoint, from an upload
// that failed, and which is therefore not durable. The videos before that checkpoint make the next one due.
func (p *rebuildPlan) registerJournal(ctx context.Context, q sqldb.Querier) error {
	neededIDs := p.replay.CollectVideoIDs()
	replayedBatchIDs := map[journal.BatchID]bool{}
	for _, segment := range p.replay.Segments {
		replayedBatchIDs[segment.BatchID] = true
	}
	var videos []journal.Video
	for _, video := range p.inventory.videos {
		isInHistory := replayedBatchIDs[video.BatchID] || video.Sequence < p.replay.Checkpoint.StartSequence
		if neededIDs[video.ID] || isInHistory && !video.Kind.IsMarker() {
			videos = append(videos, video)
		}
	}
	return registerJournalVideos(ctx, q, videos...)
}

// countMissingExtents fails at the first extent that the store lacks, unless the options allow it.
func (p *rebuildPlan) countMissingExtents(ctx context.Context, q sqldb.Querier) (missingCount int, err error) {
	err = scanRange(ctx, q, scanRowsStatement, rowkey.AllRows, func(rows []format.Row) error {
		for _, scannedRow := range rows {
			extents, err := format.DecodeExtents(scannedRow)
			if err != nil {
				return err
			}
			for _, videoID := range evaluator.ListVideoIDs(extents) {
				isStored, err := p.hasExtent(ctx, p.extents, videoID)
				if err != nil {
					return err
				}
				if isStored {
					continue
				}
				if extent := describeExtent(scannedRow.Key, videoID); !p.options.AllowsMissingExtents {
					return fmt.Errorf("%w: key=%q uploadID=%q videoID=%s: after an import, pass the export's --manifest; "+
						"otherwise choose another --until, or pass --allow-missing-extents",
						errMissingExtent, extent.Key, extent.UploadID, videoID)
				}
				missingCount++
			}
		}
		return nil
	})
	return missingCount, err
}
