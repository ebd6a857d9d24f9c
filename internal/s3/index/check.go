package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// DefaultOrphanAge is the age from which a video without a row counts as an orphan.
const DefaultOrphanAge = 24 * time.Hour

const maxRowCheckCount = 3

// CheckOptions are the parameters of Check.
type CheckOptions struct {
	// OrphanAge is the age below which a video without a row may belong to a request in progress.
	// With ShouldDeleteOrphans, a request whose extents are older fails with ErrExtentExpired.
	OrphanAge           time.Duration
	ShouldDeleteOrphans bool
}

// CheckReport is the result of Check.
type CheckReport struct {
	ObjectCount    int64           `json:"object_count"`
	ExtentCount    int64           `json:"extent_count"`
	MissingExtents []MissingExtent `json:"missing_extents"`
	// Problems are the other inconsistencies. With any of them, or a missing extent, no orphan is deleted.
	Problems           []string `json:"problems"`
	OrphanCount        int      `json:"orphan_count"`
	OrphanBytes        int64    `json:"orphan_bytes"`
	DeletedOrphanCount int      `json:"deleted_orphan_count"`
}

// MissingExtent is a video that a row references and that the store does not have.
type MissingExtent struct {
	Bucket string `json:"bucket"`
	// Key is set for an object, and UploadID for a part.
	Key      string `json:"key,omitempty"`
	UploadID string `json:"upload_id,omitempty"`
	VideoID  string `json:"video_id"`
}

// consistencyCheck is one run of Check.
type consistencyCheck struct {
	*Index
	// database hides that of Index, so that no statement can reach another server.
	database verifiedDatabase
	report   CheckReport
	// start is the head before the listing, which therefore has every video of the batches up to it.
	start        head
	startedAt    time.Time
	orphanCutoff time.Time
	extents      *extentListing
	inventory    journalInventory
	// neededIDs are the journal videos that a rebuild would read.
	neededIDs videoIDSet
	// orphanCandidates are the videos whose rows have yet to be looked up.
	orphanCandidates []string
	orphanIDs        []string
}

// Check compares the index with a listing of the store, and with a replay of the journal. It can run beside the gateways.
func (x *Index) Check(ctx context.Context, options CheckOptions) (CheckReport, error) {
	// The cutoff is stored and never decreases, so one from a clock that is ahead would refuse uploads until its time.
	nodeTime, err := x.store.GetNodeTime(ctx)
	if err != nil {
		return CheckReport{}, err
	}
	startedAt := time.UnixMilli(min(time.Now().UnixMilli(), nodeTime.Add(maxNodeTimeLag).UnixMilli()))
	c := &consistencyCheck{
		startedAt:    startedAt,
		Index:        x,
		report:       CheckReport{MissingExtents: []MissingExtent{}, Problems: []string{}},
		orphanCutoff: startedAt.Add(-options.OrphanAge.Truncate(time.Millisecond)),
		extents:      newExtentListing(),
	}
	steps := []func(context.Context) error{c.listStore, c.checkBranches, c.checkRowsRepeatedly, c.findJournalOrphans}
	if options.ShouldDeleteOrphans {
		steps = append(slices.Insert(steps, 0, c.commitOrphanCutoff), c.deleteOrphans)
	}
	for _, runStep := range steps {
		if err := runStep(ctx); errors.Is(err, format.ErrDamagedDatabase) {
			c.addProblem("%v", err)
			break
		} else if err != nil {
			return c.report, err
		}
	}
	return c.report, nil
}

func (c *consistencyCheck) addProblem(format string, arguments ...any) {
	c.report.Problems = append(c.report.Problems, fmt.Sprintf(format, arguments...))
}

// listStore also finds the orphans among the extents.
func (c *consistencyCheck) listStore(ctx context.Context) (err error) {
	c.database, err = c.verifyDatabase(ctx)
	if err != nil {
		return err
	}
	c.start, err = readHead(ctx, c.database)
	if err != nil {
		return err
	}
	c.inventory, err = c.readInventory(ctx, func(extent client.Video) error {
		if err := c.extents.addExtent(extent); err != nil || !extent.CreatedAt.Before(c.orphanCutoff) {
			return err
		}
		return c.addOrphanCandidate(ctx, extent.ID)
	})
	return err
}

// checkBranches checks that the store has no change that the database neither has nor supersedes.
func (c *consistencyCheck) checkBranches(ctx context.Context) error {
	if len(c.inventory.foreignIDs) > 0 {
		c.addProblem("the store has journal videos of another names.key: foreignCount=%d", len(c.inventory.foreignIDs))
	}
	ends, err := c.readBranchEnds(ctx, c.inventory.videos, RebuildOptions{})
	if isUnreadable(err) {
		c.addProblem("%v: run `coralreel-s3 checkpoint`", err)
		return nil
	}
	if err != nil {
		return err
	}
	others, err := ends.readForeignChanges(ctx, c.database)
	if len(others) > 0 {
		c.addProblem("the journal has changes of another database: %s: run `coralreel-s3 rebuild --replace`",
			journal.FormatBranches(others))
	}
	return err
}

// checkRowsRepeatedly starts again if a checkpoint has released journal videos before checkRows could read them.
func (c *consistencyCheck) checkRowsRepeatedly(ctx context.Context) error {
	readOldestSequence := func() (sequence int64, err error) {
		_, err = sqldb.QueryRow(ctx, c.database, "SELECT coalesce(min(sequence), 0) FROM s3_journal", nil, &sequence)
		return sequence, err
	}
	initialReport := c.report
	for range maxRowCheckCount {
		c.report = initialReport
		startSequence, err := readOldestSequence()
		if err != nil {
			return err
		}
		journalErr, err := c.checkRows(ctx)
		if err != nil || journalErr == nil {
			return err
		}
		if !errors.Is(journalErr, journal.ErrGap) && !isUnreadable(journalErr) {
			return journalErr
		}
		if endSequence, err := readOldestSequence(); err != nil || endSequence == startSequence {
			c.addProblem("%v: run `coralreel-s3 checkpoint`", journalErr)
			return err
		}
	}
	return fmt.Errorf("a checkpoint has replaced the journal during each comparison: comparisonCount=%d", maxRowCheckCount)
}

// checkRows checks that a replay reproduces each row, and that each of its extents is in the store and in s3_videos.
func (c *consistencyCheck) checkRows(ctx context.Context) (journalErr, err error) {
	// The listing may have any subset of the videos that were uploaded while it ran.
	start, videos, err := c.readRegisteredJournal(ctx, c.database, 0, c.inventory.videos)
	if err != nil {
		return nil, err
	}
	comparison, replay := c.startComparison(ctx, slices.Concat(c.inventory.videos, videos), start)
	c.neededIDs = replay.CollectVideoIDs()
	err = scanRange(ctx, c.database, scanRowsStatement, rowkey.AllRows, func(rows []format.Row) error {
		comparison.addScannedRows(ctx, rows)
		return c.checkExtents(ctx, rows)
	})
	if err != nil {
		return nil, err
	}
	end, laterVideos, err := c.readRegisteredJournal(ctx, c.database, start.Applied.Sequence+1, videos)
	if err != nil {
		return nil, err
	}
	if err := comparison.finishComparison(ctx, laterVideos, end); err != nil {
		c.addProblem("%v", err)
	}
	return comparison.journalErr, nil
}

func (c *consistencyCheck) checkExtents(ctx context.Context, rows []format.Row) error {
	var videoIDs, rowKeys []string
	for _, scannedRow := range rows {
		extents, err := format.DecodeExtents(scannedRow)
		if err != nil {
			return err
		}
		for _, videoID := range evaluator.ListVideoIDs(extents) {
			videoIDs = append(videoIDs, videoID)
			rowKeys = append(rowKeys, scannedRow.Key)
		}
		if rowkey.GetKind(scannedRow.Key) == rowkey.KindObject {
			c.report.ObjectCount++
		}
	}
	c.report.ExtentCount += int64(len(videoIDs))
	const selectCounted = "SELECT video_id FROM s3_videos WHERE reference_count > 0 AND video_id %s"
	countedIDs, err := queryVideoIDs(ctx, c.database, selectCounted, videoIDs)
	if err != nil {
		return err
	}
	for extentIndex, videoID := range videoIDs {
		if err := c.checkExtent(ctx, rowKeys[extentIndex], videoID, countedIDs[videoID]); err != nil {
			return err
		}
	}
	return nil
}

func (c *consistencyCheck) checkExtent(ctx context.Context, rowKey, videoID string, isCounted bool) error {
	isStored, err := c.hasExtent(ctx, c.extents, videoID)
	if err != nil || isStored && isCounted {
		return err
	}
	// The row may have released the video since the scan read it.
	currentRow, _, err := readVersionedRow(ctx, c.database, rowKey, readTimeout)
	if err != nil {
		return err
	}
	extents, err := format.DecodeExtents(currentRow)
	if err != nil || !slices.Contains(evaluator.ListVideoIDs(extents), videoID) {
		return err
	}
	extent := describeExtent(rowKey, videoID)
	if bucket := c.validation.Load().bucketsByID[rowkey.GetBucketID(rowKey)]; bucket != nil {
		extent.Bucket = bucket.Name
	}
	if !isCounted {
		c.addProblem("an extent has no reference count: bucket=%q key=%q uploadID=%q: run `coralreel-s3 rebuild --replace`",
			extent.Bucket, extent.Key, extent.UploadID)
	}
	if !isStored {
		c.report.MissingExtents = append(c.report.MissingExtents, extent)
	}
	return nil
}

// describeExtent leaves Bucket empty.
func describeExtent(rowKey, videoID string) MissingExtent {
	extent := MissingExtent{VideoID: videoID}
	if rowkey.GetKind(rowKey) == rowkey.KindObject {
		extent.Key = rowKey[rowkey.BucketPrefixBytes:]
	} else {
		extent.UploadID, _ = rowkey.DecodeTerminatedKey(rowKey)
	}
	return extent
}
