package index

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// Usage is the logical size of a bucket's objects, and of the parts of its unfinished uploads.
type Usage struct {
	ObjectCount int64 `json:"object_count"`
	ObjectBytes int64 `json:"object_bytes"`
	PartCount   int64 `json:"part_count"`
	PartBytes   int64 `json:"part_bytes"`
}

// counterDeltas are the changes of s3_videos and s3_usage. Both tables are functions of s3_rows.
type counterDeltas struct {
	referenceCounts map[string]int64
	usages          map[int64]Usage
}

// computeCounterDeltas subtracts previousRows from changes, so it yields nothing for a repeated change.
func computeCounterDeltas(changes format.ChangeSet, previousRows map[string]format.Row) (counterDeltas, error) {
	deltas := counterDeltas{referenceCounts: map[string]int64{}, usages: map[int64]Usage{}}
	for _, changedRow := range changes.Rows {
		if err := deltas.addRow(previousRows[changedRow.Key], -1); err != nil {
			return counterDeltas{}, err
		}
		if err := deltas.addRow(changedRow, 1); err != nil {
			return counterDeltas{}, err
		}
	}
	maps.DeleteFunc(deltas.referenceCounts, func(_ string, delta int64) bool { return delta == 0 })
	for _, videoID := range changes.UnusedVideoIDs {
		deltas.referenceCounts[videoID] += 0 // Creates the row, from which collection finds the video.
	}
	return deltas, nil
}

func (d counterDeltas) addRow(countedRow format.Row, sign int64) error {
	if !countedRow.IsPresent() || rowkey.GetKind(countedRow.Key) != rowkey.KindObject && rowkey.GetKind(countedRow.Key) != rowkey.KindPart {
		return nil
	}
	extents, err := format.DecodeExtents(countedRow)
	if err != nil {
		return err
	}
	for _, videoID := range evaluator.ListVideoIDs(extents) {
		d.referenceCounts[videoID] += sign
	}
	bucketID := rowkey.GetBucketID(countedRow.Key)
	usage := d.usages[bucketID]
	if rowkey.GetKind(countedRow.Key) == rowkey.KindObject {
		usage.ObjectCount += sign
		usage.ObjectBytes += sign * model.SumExtentBytes(extents)
	} else {
		usage.PartCount += sign
		usage.PartBytes += sign * model.SumExtentBytes(extents)
	}
	d.usages[bucketID] = usage
	return nil
}

// applyChanges writes changes to s3_rows, s3_videos and s3_usage. It reads the previous state of each
// changed row, unless previousRows has it. If that is empty, it holds only about maxLoadedBytes of them at a time:
// a rebuild merges many batches, and release 0.5.0 may have left a pending one of any size.
func applyChanges(ctx context.Context, q sqldb.Querier, changes format.ChangeSet, previousRows map[string]format.Row) error {
	if len(previousRows) > 0 {
		return applyPart(ctx, q, changes, previousRows)
	}
	parts, err := splitChanges(ctx, q, changes)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if err := applyPart(ctx, q, part, map[string]format.Row{}); err != nil {
			return err
		}
	}
	return nil
}

// splitChanges ends each part with the row that takes the objects that it replaces above maxLoadedBytes.
func splitChanges(ctx context.Context, q sqldb.Querier, changes format.ChangeSet) (parts []format.ChangeSet, err error) {
	rowKeys := make([]any, len(changes.Rows))
	for rowIndex, changedRow := range changes.Rows {
		rowKeys[rowIndex] = []byte(changedRow.Key)
	}
	sizesByKey, err := measureObjects(ctx, q, rowKeys)
	if err != nil {
		return nil, err
	}
	var startIndex int
	var sizeBytes int64
	for rowIndex, changedRow := range changes.Rows {
		if sizeBytes > maxLoadedBytes {
			parts = append(parts, format.ChangeSet{Rows: changes.Rows[startIndex:rowIndex]})
			startIndex, sizeBytes = rowIndex, 0
		}
		sizeBytes += sizesByKey[changedRow.Key]
	}
	changes.Rows = changes.Rows[startIndex:]
	return append(parts, changes), nil
}

func applyPart(ctx context.Context, q sqldb.Querier, changes format.ChangeSet, previousRows map[string]format.Row) error {
	if err := loadRows(ctx, q, changes.ListRowKeys(), previousRows); err != nil {
		return err
	}
	deltas, err := computeCounterDeltas(changes, previousRows)
	if err != nil {
		return err
	}
	if err := writeRows(ctx, q, changes.Rows); err != nil {
		return err
	}
	return applyCounterDeltas(ctx, q, deltas)
}

func applyCounterDeltas(ctx context.Context, q sqldb.Querier, deltas counterDeltas) error {
	nowMillis := time.Now().UnixMilli()
	var videoValues, usageValues []any
	for _, videoID := range slices.Sorted(maps.Keys(deltas.referenceCounts)) {
		delta := deltas.referenceCounts[videoID] * format.ReferenceCountUnit
		videoValues = append(videoValues, encodeVideoID(videoID), delta, nowMillis)
	}
	const upsertVideos = `INSERT INTO s3_videos %s ON CONFLICT (video_id) DO UPDATE SET
		reference_count = s3_videos.reference_count + excluded.reference_count, changed_at = excluded.changed_at`
	if err := sqldb.InsertTuples(ctx, q, upsertVideos, 3, videoValues); err != nil {
		return err
	}
	for bucketID, usage := range deltas.usages {
		usageValues = append(usageValues,
			bucketID, usage.ObjectCount, usage.ObjectBytes, usage.PartCount, usage.PartBytes)
	}
	const upsertUsage = `INSERT INTO s3_usage %s ON CONFLICT (bucket_id) DO UPDATE SET
		object_count = s3_usage.object_count + excluded.object_count,
		object_bytes = s3_usage.object_bytes + excluded.object_bytes,
		part_count = s3_usage.part_count + excluded.part_count,
		part_bytes = s3_usage.part_bytes + excluded.part_bytes`
	return sqldb.InsertTuples(ctx, q, upsertUsage, 5, usageValues)
}
