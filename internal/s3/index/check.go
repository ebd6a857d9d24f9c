package index

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// DefaultOrphanAge is the age from which a video without a row counts as an orphan.
const DefaultOrphanAge = 24 * time.Hour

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
	// Problems are the other inconsistencies. With any of them, no orphan is deleted.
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
	report CheckReport
	// start is the head before the listing, which therefore has every video of the batches up to it.
	start        head
	orphanCutoff time.Time
	// listedHashes has a hash of the ID of each listed extent.
	listedHashes []uint64
	hashSeed     maphash.Seed
	// checkpoint is the one that a rebuild would use.
	checkpoint journal.Video
	// orphanCandidates are the videos whose rows have yet to be looked up.
	orphanCandidates []string
	orphanIDs        []string
}

// Check compares the index with a listing of the store. It can run beside the gateways.
func (x *Index) Check(ctx context.Context, options CheckOptions) (CheckReport, error) {
	c := &consistencyCheck{
		Index:        x,
		report:       CheckReport{MissingExtents: []MissingExtent{}, Problems: []string{}},
		orphanCutoff: time.UnixMilli(time.Now().Add(-options.OrphanAge).UnixMilli()),
		hashSeed:     maphash.MakeSeed(),
	}
	steps := []func(context.Context) error{c.checkStore, c.checkRows}
	if options.ShouldDeleteOrphans {
		steps = []func(context.Context) error{c.commitOrphanCutoff, c.checkStore, c.checkRows, c.deleteOrphans}
	}
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return c.report, err
		}
	}
	return c.report, nil
}

func (c *consistencyCheck) addProblem(format string, arguments ...any) {
	c.report.Problems = append(c.report.Problems, fmt.Sprintf(format, arguments...))
}

// checkStore lists the store, checks its journal and finds the orphans.
func (c *consistencyCheck) checkStore(ctx context.Context) (err error) {
	c.start, err = readHead(ctx, c.database)
	if err != nil {
		return err
	}
	inventory, err := c.readInventory(ctx, func(video client.Video) error {
		if video.ContentType != videoid.ContentTypeS3Extent {
			return nil
		}
		c.listedHashes = append(c.listedHashes, maphash.String(c.hashSeed, video.ID))
		if !video.CreatedAt.Before(c.orphanCutoff) {
			return nil
		}
		return c.addOrphanCandidate(ctx, video.ID)
	})
	if err != nil {
		return err
	}
	slices.Sort(c.listedHashes)
	end, err := readSameHead(ctx, c.database, c.start)
	if err != nil {
		return err
	}
	c.checkJournal(inventory, end)
	for _, video := range inventory.videos {
		if c.mayBeOrphan(video) {
			c.orphanCandidates = append(c.orphanCandidates, video.ID)
		}
	}
	return c.resolveOrphanCandidates(ctx)
}

// checkJournal checks that the store has no other index, and that a rebuild would reach c.start.
func (c *consistencyCheck) checkJournal(inventory journalInventory, end head) {
	if inventory.foreignCount > 0 {
		c.addProblem("the store has journal videos of another names.key: foreignCount=%d", inventory.foreignCount)
	}
	newestKnown := journal.Header{Epoch: end.Epoch, Sequence: end.getLastSequence()}
	isAhead := func(video journal.Video) bool {
		return video.IndexID != end.IndexID || journal.CompareBatches(video.Header, newestKnown) > 0
	}
	if slices.ContainsFunc(inventory.videos, isAhead) {
		c.addProblem("the journal has a batch of another database: databaseSequence=%d", end.Applied.Sequence)
	}
	// The listing may have any subset of the batches after c.start.
	startHeader := c.start.buildHeader(journal.KindSegment, c.start.Applied)
	isLater := func(video journal.Video) bool { return journal.CompareBatches(video.Header, startHeader) > 0 }
	replay, err := journal.PlanReplay(slices.DeleteFunc(slices.Clone(inventory.videos), isLater))
	c.checkpoint = replay.Checkpoint
	if err != nil {
		c.addProblem("%v: run `coralreel-s3 checkpoint`", err)
	} else if last := replay.Segments[len(replay.Segments)-1]; last.BatchID != startHeader.BatchID {
		c.addProblem("the journal lacks the database's last batch: journalSequence=%d databaseSequence=%d",
			last.Sequence, startHeader.Sequence)
	}
}

// checkRows checks that each extent of a row is in the store, and is counted in s3_videos.
func (c *consistencyCheck) checkRows(ctx context.Context) error {
	return scanRange(ctx, c.database, scanRowsStatement, allRows, func(rows []row) error {
		var videoIDs, rowKeys []string
		for _, scannedRow := range rows {
			extents, err := decodeExtents(scannedRow)
			if err != nil {
				return err
			}
			for _, videoID := range listVideoIDs(extents) {
				videoIDs = append(videoIDs, videoID)
				rowKeys = append(rowKeys, scannedRow.Key)
			}
			if getKind(scannedRow.Key) == kindObject {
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
	})
}

func (c *consistencyCheck) checkExtent(ctx context.Context, rowKey, videoID string, isCounted bool) error {
	_, isStored := slices.BinarySearch(c.listedHashes, maphash.String(c.hashSeed, videoID))
	// The video may be newer than the listing.
	isStored = isStored || c.store.Stat(ctx, videoID) == nil
	if isStored && isCounted {
		return nil
	}
	// The row may have released the video since the scan read it.
	currentRow, _, err := readVersionedRow(ctx, c.database, rowKey, readTimeout)
	if err != nil {
		return err
	}
	extents, err := decodeExtents(currentRow)
	if err != nil || !slices.Contains(listVideoIDs(extents), videoID) {
		return err
	}
	extent := c.describeExtent(rowKey, videoID)
	if !isCounted {
		c.addProblem("an extent has no reference count: bucket=%q key=%q uploadID=%q: run `coralreel-s3 rebuild --replace`",
			extent.Bucket, extent.Key, extent.UploadID)
	}
	if !isStored {
		c.report.MissingExtents = append(c.report.MissingExtents, extent)
	}
	return nil
}

func (c *consistencyCheck) describeExtent(rowKey, videoID string) MissingExtent {
	extent := MissingExtent{VideoID: videoID}
	if getKind(rowKey) == kindObject {
		extent.Key = rowKey[bucketPrefixBytes:]
	} else {
		extent.UploadID, _ = decodeTerminatedKey(rowKey)
	}
	if bucket := c.validation.Load().bucketsByID[getBucketID(rowKey)]; bucket != nil {
		extent.Bucket = bucket.Name
	}
	return extent
}
