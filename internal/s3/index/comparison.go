package index

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

var errDifferentRows = errors.New("the database and the journal have different rows")

// rowComparison compares a scan of all rows with the rows that a replay would restore. Both are in the order of
// their keys, so it holds only one page, the keys of the segments, and the keys that differ.
type rowComparison struct {
	*storage
	seed maphash.Seed
	// lastSequence is that of the replay's last batch, which precedes the scan.
	lastSequence     int64
	remainingPageIDs []string
	// loadedKey is the last key of the pages that are no longer remaining.
	loadedKey string
	// expectedHashes has the replay's rows that the scan has not met yet. A deleted row has the hash 0.
	expectedHashes map[string]uint64
	differingKeys  map[string]bool
	// journalErr is set once the journal has proved incomplete, which ends the comparison.
	journalErr error
}

// startComparison prepares for a scan that starts after start was read.
func (s *storage) startComparison(ctx context.Context, videos []journal.Video, start head) (*rowComparison, journal.Replay) {
	replay, err := journal.PlanReplay(videos, start.buildHeader(journal.KindSegment, start.Applied))
	c := &rowComparison{
		storage:          s,
		seed:             maphash.MakeSeed(),
		lastSequence:     start.Applied.Sequence,
		remainingPageIDs: replay.Checkpoint.PageIDs,
		expectedHashes:   map[string]uint64{},
		differingKeys:    map[string]bool{},
		journalErr:       err,
	}
	c.visitRows(ctx, replay.ListSegmentIDs(), func(changedRow format.Row) { c.expectedHashes[changedRow.Key] = c.hashRow(changedRow) })
	return c, replay
}

func (c *rowComparison) hashRow(hashedRow format.Row) uint64 {
	if !hashedRow.IsPresent() {
		return 0
	}
	hashes := [2]uint64{maphash.Bytes(c.seed, hashedRow.Summary), maphash.Bytes(c.seed, hashedRow.Content)}
	return maphash.Comparable(c.seed, hashes) | 1
}

func (c *rowComparison) visitRows(ctx context.Context, videoIDs []string, visit func(format.Row)) {
	if c.journalErr != nil {
		return
	}
	c.journalErr = c.downloadChanges(ctx, videoIDs, func(group []format.ChangeSet) error {
		for _, changes := range group {
			for _, changedRow := range changes.Rows {
				visit(changedRow)
			}
		}
		return nil
	})
}

func (c *rowComparison) loadPagesThrough(ctx context.Context, rowKey string) {
	for ; len(c.remainingPageIDs) > 0 && c.loadedKey < rowKey; c.remainingPageIDs = c.remainingPageIDs[1:] {
		c.visitRows(ctx, c.remainingPageIDs[:1], func(pageRow format.Row) {
			if _, isInSegment := c.expectedHashes[pageRow.Key]; !isInSegment {
				c.expectedHashes[pageRow.Key] = c.hashRow(pageRow)
			}
			c.loadedKey = pageRow.Key
		})
	}
}

// addScannedRows takes the next rows of the scan.
func (c *rowComparison) addScannedRows(ctx context.Context, rows []format.Row) {
	for _, scannedRow := range rows {
		c.loadPagesThrough(ctx, scannedRow.Key)
		if c.journalErr == nil && c.expectedHashes[scannedRow.Key] != c.hashRow(scannedRow) {
			c.differingKeys[scannedRow.Key] = true
		}
		delete(c.expectedHashes, scannedRow.Key)
	}
}

// finishComparison returns errDifferentRows if a row differs that no batch has changed during the scan. videos has the
// segments of those batches, up to that of end. The result is nil if it sets c.journalErr.
func (c *rowComparison) finishComparison(ctx context.Context, videos []journal.Video, end head) error {
	c.loadPagesThrough(ctx, rowkey.AllRows.End)
	for rowKey, hash := range c.expectedHashes {
		if hash != 0 {
			c.differingKeys[rowKey] = true
		}
	}
	laterIDs, err := listSegmentIDsAfter(videos, c.lastSequence, end)
	c.journalErr = errors.Join(c.journalErr, err)
	c.visitRows(ctx, laterIDs, func(changedRow format.Row) { delete(c.differingKeys, changedRow.Key) })
	if c.journalErr != nil || len(c.differingKeys) == 0 {
		return nil
	}
	return fmt.Errorf("%w: rowCount=%d firstRowKey=%q: run `coralreel-s3 rebuild --replace`",
		errDifferentRows, len(c.differingKeys), slices.Min(slices.Collect(maps.Keys(c.differingKeys))))
}

// listSegmentIDsAfter returns the segments of the batches that follow sequence, up to the last that end has applied.
func listSegmentIDsAfter(videos []journal.Video, sequence int64, end head) ([]string, error) {
	history := journal.Replay{Segments: journal.FindHistory(videos, end.Applied.BatchID)}
	laterCount := int(end.Applied.Sequence - sequence)
	if missingCount := laterCount - len(history.Segments); missingCount > 0 {
		return nil, fmt.Errorf("%w: missingSequence=%d", journal.ErrGap, sequence+int64(missingCount))
	}
	return history.ListSegmentIDs()[len(history.Segments)-laterCount:], nil
}
