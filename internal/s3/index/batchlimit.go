package index

import (
	"context"
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// maxLoadedBytes bounds the stored rows that one batch or one page of a scan reads, and so their extents.
	// The work for them must fit between two statements of a transaction, which every later writer would repeat.
	maxLoadedBytes = 4 << 20
	// maxUnmeasuredCount is the number of objects and uploads that a batch may read whatever their size.
	maxUnmeasuredCount = 4
)

// limitSubmissions returns the prefix of submissions whose stored rows reach maxLoadedBytes. If that ends within a
// DeleteObjects, it removes the request's later keys, which submitDeletions then submits again.
func limitSubmissions(
	ctx context.Context, q sqldb.Querier, submissions []format.Submission, findBucketID func(name string) int64,
) ([]format.Submission, error) {
	readSets := make([]evaluator.ReadSet, len(submissions))
	var objectKeys []any
	uploadCount := 0
	for submissionIndex, submitted := range submissions {
		reads := &readSets[submissionIndex]
		reads.AddRequest(submitted.Request, findBucketID)
		reads.RowKeys = slices.DeleteFunc(reads.RowKeys, func(rowKey string) bool { return rowkey.GetKind(rowKey) != rowkey.KindObject })
		for _, rowKey := range reads.RowKeys {
			objectKeys = append(objectKeys, []byte(rowKey))
		}
		uploadCount += len(reads.PartPrefixes)
	}
	if len(objectKeys)+uploadCount <= maxUnmeasuredCount {
		return submissions, nil
	}
	sizesByKey, err := measureObjects(ctx, q, objectKeys)
	if err != nil {
		return nil, err
	}
	var totalBytes int64
	for submissionIndex, reads := range readSets {
		deletion := submissions[submissionIndex].Request.DeleteObjects
		for keyIndex, rowKey := range reads.RowKeys {
			if totalBytes >= maxLoadedBytes && deletion != nil {
				deletion.Objects = deletion.Objects[:keyIndex]
				break
			}
			totalBytes += sizesByKey[rowKey]
			delete(sizesByKey, rowKey)
		}
		for _, prefix := range reads.PartPrefixes {
			sizeBytes, err := measureParts(ctx, q, rowkey.GetPrefixRange(prefix))
			if err != nil {
				return nil, err
			}
			totalBytes += sizeBytes
		}
		if totalBytes >= maxLoadedBytes {
			return submissions[:submissionIndex+1], nil
		}
	}
	return submissions, nil
}

// measureObjects reads no content, because both engines store the length of a value apart from its bytes.
func measureObjects(ctx context.Context, q sqldb.Querier, rowKeys []any) (sizesByKey map[string]int64, err error) {
	sizesByKey = map[string]int64{}
	const statement = "SELECT row_key, coalesce(length(content), 0) FROM s3_rows WHERE row_key %s"
	err = sqldb.QueryKeys(ctx, q, statement, rowKeys, func(scan sqldb.ScanFunc) error {
		var rowKey []byte
		var sizeBytes int64
		err := scan(&rowKey, &sizeBytes)
		sizesByKey[string(rowKey)] = sizeBytes
		return err
	})
	return sizesByKey, err
}

func measureParts(ctx context.Context, q sqldb.Querier, keys rowkey.Range) (sizeBytes int64, err error) {
	const statement = "SELECT coalesce(sum(length(summary)), 0) FROM s3_rows WHERE row_key >= ? AND row_key < ?"
	_, err = sqldb.QueryRow(ctx, q, statement, []any{[]byte(keys.Start), []byte(keys.End)}, &sizeBytes)
	return sizeBytes, err
}

// measurePage returns the number of rows at the start of keys that reach maxLoadedBytes, or else scanPageRowCount.
func measurePage(ctx context.Context, q sqldb.Querier, table string, keys rowkey.Range) (rowCount int, err error) {
	statement := `SELECT coalesce(min(row_count), $3) FROM (
		SELECT count(*) OVER prefix AS row_count, sum(size_bytes) OVER prefix AS total_bytes FROM (
			SELECT row_key, length(summary) + coalesce(length(content), 0) AS size_bytes FROM ` + table + `
			WHERE row_key >= $1 AND row_key < $2 ORDER BY row_key LIMIT $3) AS sizes
		WINDOW prefix AS (ORDER BY row_key)) AS totals WHERE total_bytes >= $4`
	_, err = sqldb.QueryRow(ctx, q, statement, []any{[]byte(keys.Start), []byte(keys.End), scanPageRowCount, maxLoadedBytes}, &rowCount)
	return rowCount, err
}

// submitDeletions submits a DeleteObjects until the writer has evaluated each of its keys.
func (x *Index) submitDeletions(ctx context.Context, request model.Request) (model.Result, error) {
	all := *request.DeleteObjects
	result, err := x.submitOnce(ctx, request)
	for err == nil && len(result.KeyRefusals) < len(all.Objects) {
		request.DeleteObjects = &model.DeleteObjects{Bucket: all.Bucket, Objects: all.Objects[len(result.KeyRefusals):]}
		refusals := result.KeyRefusals
		result, err = x.submitOnce(ctx, request)
		if refusal, isRefusal := errors.AsType[model.Refusal](err); isRefusal { // It does not apply to the earlier keys.
			result.KeyRefusals, err = slices.Repeat([]model.Refusal{refusal}, len(request.DeleteObjects.Objects)), nil
		}
		result.KeyRefusals = append(refusals, result.KeyRefusals...)
	}
	return result, err
}
