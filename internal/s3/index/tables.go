package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// loadSnapshot reads everything that EvaluateBatch needs for submissions.
func loadSnapshot(ctx context.Context, q sqldb.Querier, submissions []format.Submission) (evaluator.Snapshot, error) {
	stored := evaluator.Snapshot{Rows: map[string]format.Row{}, ObjectCounts: map[int64]int64{}}
	bucketIDs := map[string]int64{}
	collectReads := func() (reads evaluator.ReadSet) {
		for _, submitted := range submissions {
			reads.AddRequest(submitted.Request, func(name string) int64 { return bucketIDs[name] })
		}
		return reads
	}
	// The first pass yields the IDs of the buckets, which the keys of the second pass contain.
	if err := loadRows(ctx, q, collectReads().RowKeys, stored.Rows); err != nil {
		return evaluator.Snapshot{}, err
	}
	for rowKey, storedRow := range stored.Rows {
		if rowkey.GetKind(rowKey) == rowkey.KindBucket && storedRow.IsPresent() {
			var bucket model.Bucket
			if err := format.DecodeValue(storedRow.Summary, &bucket); err != nil {
				return evaluator.Snapshot{}, err
			}
			bucketIDs[bucket.Name] = bucket.ID
		}
	}
	for _, submitted := range submissions {
		if deletion := submitted.Request.DeleteBucket; deletion != nil {
			objectCount, err := readVerifiedObjectCount(ctx, q, bucketIDs[deletion.Name])
			if err != nil {
				return evaluator.Snapshot{}, err
			}
			stored.ObjectCounts[bucketIDs[deletion.Name]] = objectCount
		}
	}
	reads := collectReads()
	if err := loadReadSet(ctx, q, reads, stored.Rows); err != nil {
		return evaluator.Snapshot{}, err
	}
	return stored, verifyReferenceCounts(ctx, q, reads.SourceKeys, stored.Rows)
}

// readVerifiedObjectCount keeps a damaged count in s3_usage from allowing the deletion of a bucket that has objects.
func readVerifiedObjectCount(ctx context.Context, q sqldb.Querier, bucketID int64) (int64, error) {
	usage, err := readUsage(ctx, q, bucketID)
	if err != nil || usage.ObjectCount >= scanPageRowCount {
		return usage.ObjectCount, err
	}
	keys := rowkey.GetPrefixRange(rowkey.EncodeBucketPrefix(rowkey.KindObject, bucketID))
	rows, err := readRange(ctx, q, scanSummariesStatement, keys, int(max(usage.ObjectCount, 0))+1)
	if err == nil && int64(len(rows)) != usage.ObjectCount {
		err = fmt.Errorf("%w: a bucket's rows differ from its usage: bucketID=%d objectCount=%d",
			format.ErrDamagedDatabase, bucketID, usage.ObjectCount)
	}
	return usage.ObjectCount, err
}

// verifyReferenceCounts checks that each extent of the rows of rowKeys has a count. If damage has hidden one, a copy
// would start a new count, and the deletion of that copy would release a video that its source still needs.
func verifyReferenceCounts(ctx context.Context, q sqldb.Querier, rowKeys []string, rows map[string]format.Row) error {
	var videoIDs []string
	for _, rowKey := range slices.Compact(slices.Sorted(slices.Values(rowKeys))) {
		extents, err := format.DecodeExtents(rows[rowKey])
		if err != nil {
			return err
		}
		videoIDs = append(videoIDs, evaluator.ListVideoIDs(extents)...)
	}
	const statement = "SELECT video_id FROM s3_videos WHERE reference_count > 0 AND video_id %s"
	countedIDs, err := queryVideoIDs(ctx, q, statement, videoIDs)
	if err == nil && slices.ContainsFunc(videoIDs, func(videoID string) bool { return !countedIDs[videoID] }) {
		err = fmt.Errorf("%w: an extent of the source of a copy has no reference count", format.ErrDamagedDatabase)
	}
	return err
}

func loadReadSet(ctx context.Context, q sqldb.Querier, reads evaluator.ReadSet, rows map[string]format.Row) error {
	for _, prefix := range reads.PartPrefixes {
		parts, err := readRange(ctx, q, scanRowsStatement, rowkey.GetPrefixRange(prefix), model.MaxPartNumber)
		if err != nil {
			return err
		}
		for _, part := range parts {
			rows[part.Key] = part
		}
	}
	return loadRows(ctx, q, reads.RowKeys, rows)
}

func readUsage(ctx context.Context, q sqldb.Querier, bucketID int64) (usage Usage, err error) {
	const statement = "SELECT object_count, object_bytes, part_count, part_bytes FROM s3_usage WHERE bucket_id = ?"
	_, err = sqldb.QueryRow(ctx, q, statement, []any{bucketID},
		&usage.ObjectCount, &usage.ObjectBytes, &usage.PartCount, &usage.PartBytes)
	return usage, err
}

// parseVideoID parses an ID that the store has issued, or that ValidateRequest has accepted.
func parseVideoID(videoID string) videoid.ID {
	id, err := videoid.Parse(videoID)
	if err != nil {
		panic(fmt.Sprintf("parse video ID: videoID=%.12q: %v", videoID, err))
	}
	return id
}

// encodeVideoID returns the value of a video_id column.
func encodeVideoID(videoID string) []byte {
	id := parseVideoID(videoID)
	return id[:]
}

// videoIDSet is the result of a query for a video_id column.
type videoIDSet map[string]bool

func (s videoIDSet) addRow(scan sqldb.ScanFunc) error {
	var encoded []byte
	if err := scan(&encoded); err != nil {
		return err
	}
	if len(encoded) != videoid.EncodedBytes {
		return fmt.Errorf("decode video_id: sizeBytes=%d expectedBytes=%d", len(encoded), videoid.EncodedBytes)
	}
	s[videoid.ID(encoded).String()] = true
	return nil
}

// queryVideoIDs executes statement for the IN list videoIDs, and returns the video IDs of its result.
func queryVideoIDs(ctx context.Context, q sqldb.Querier, statement string, videoIDs []string) (videoIDSet, error) {
	arguments := make([]any, len(videoIDs))
	for videoIndex, videoID := range videoIDs {
		arguments[videoIndex] = encodeVideoID(videoID)
	}
	resultIDs := videoIDSet{}
	return resultIDs, sqldb.QueryKeys(ctx, q, statement, arguments, resultIDs.addRow)
}
