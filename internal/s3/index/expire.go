package index

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

const (
	// expiryPagePeriod paces the scans at 50,000 rows a second.
	expiryPagePeriod = 20 * time.Millisecond
)

// calendar counts days as S3's lifecycle rules do: they end at midnight UTC.
type calendar struct {
	now         time.Time
	dayDuration time.Duration
}

func (c calendar) getMidnight() time.Time { return c.now.Truncate(c.dayDuration) }

func (c calendar) getAgeDays(createdAt time.Time) int {
	return int(c.getMidnight().Sub(createdAt) / c.dayDuration)
}

// getUploadAgeDays counts from the completion, if there is one.
func (c calendar) getUploadAgeDays(upload model.Upload) int {
	if upload.Completion != nil {
		return c.getAgeDays(upload.Completion.Summary.ModifiedAt)
	}
	return c.getAgeDays(upload.CreatedAt)
}

// listExpiringPrefixes returns disjoint prefixes that cover every key that a rule can expire.
func listExpiringPrefixes(rules []model.LifecycleRule) (prefixes []string) {
	byPrefix := func(left, right model.LifecycleRule) int { return strings.Compare(left.Prefix, right.Prefix) }
	for _, rule := range slices.SortedFunc(slices.Values(rules), byPrefix) {
		isCovered := len(prefixes) > 0 && strings.HasPrefix(rule.Prefix, prefixes[len(prefixes)-1])
		if rule.ExpirationDays > 0 && !rule.IsDisabled && !isCovered {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	return prefixes
}

// expireIfDue applies the lifecycle rules once after each midnight.
func (x *Index) expireIfDue(ctx context.Context) error {
	today := calendar{time.Now(), x.options.DayDuration}
	if current := x.getHead(); current.isUnchangedImport() || current.expiredAtMillis == today.getMidnight().UnixMilli() {
		return nil
	}
	return x.runLongTask(ctx, func(ctx context.Context) error { return x.expireRows(ctx, today) })
}

func (x *Index) expireRows(ctx context.Context, today calendar) error {
	buckets, err := x.ListBuckets(ctx)
	if err != nil {
		return err
	}
	database, err := x.verifyDatabase(ctx)
	if err != nil {
		return err
	}
	scan := func(prefix string, expirePage func(context.Context, calendar, []format.Row) error) error {
		return scanRange(ctx, database, scanSummariesStatement, rowkey.GetPrefixRange(prefix), func(rows []format.Row) error {
			wait.Sleep(ctx, expiryPagePeriod)
			return expirePage(ctx, today, rows)
		})
	}
	for _, bucket := range buckets {
		for _, prefix := range listExpiringPrefixes(bucket.Lifecycle) {
			if err := scan(rowkey.EncodeObjectKey(bucket.ID, prefix), x.expireObjects); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(scan(rowkey.KindUpload, x.expireUploads), scan(rowkey.KindCompletion, x.expireUploads)); err != nil {
		return err
	}
	_, err = database.Execute(ctx, "UPDATE s3_head SET expired_at = ?", today.getMidnight().UnixMilli())
	return err
}

// expireObjects deletes the expired objects among rows of one bucket. The writer evaluates the rules again,
// and spares an object that was replaced after the scan read it.
func (x *Index) expireObjects(ctx context.Context, today calendar, rows []format.Row) error {
	current, err := x.validateRows(ctx, rowkey.GetPrefixRange(rowkey.KindBucket))
	if err != nil {
		return err
	}
	bucket := current.bucketsByID[rowkey.GetBucketID(rows[0].Key)]
	if bucket == nil {
		return nil
	}
	request := &model.DeleteObjects{Bucket: bucket.Name}
	for _, objectRow := range rows {
		var summary model.Summary
		if err := format.DecodeValue(objectRow.Summary, &summary); err != nil {
			return err
		}
		key, ageDays := objectRow.Key[rowkey.BucketPrefixBytes:], today.getAgeDays(summary.ModifiedAt)
		if evaluator.IsObjectExpired(bucket, key, ageDays) {
			request.Objects = append(request.Objects, model.Deletion{Key: key, Condition: model.Condition{IfVersion: summary.Version}, ExpiryAgeDays: ageDays})
		}
	}
	if len(request.Objects) == 0 {
		return nil
	}
	result, err := x.Submit(ctx, model.Request{DeleteObjects: request})
	for _, refusal := range result.KeyRefusals {
		if refusal == "" {
			x.metrics.expiredObjects.Inc()
		}
	}
	return ignoreRefusal(err)
}

func (x *Index) expireUploads(ctx context.Context, today calendar, rows []format.Row) error {
	// The configuration in memory may lack a new bucket, whose uploads would then count as abandoned.
	current, err := x.loadConfiguration(ctx, x.getHead().getVersion())
	if err != nil {
		return err
	}
	var requests []*model.ExpireUpload
	for _, uploadRow := range rows {
		var upload model.Upload
		if err := format.DecodeValue(uploadRow.Summary, &upload); err != nil {
			return err
		}
		request := &model.ExpireUpload{
			BucketID: rowkey.GetBucketID(uploadRow.Key), Key: upload.Key, UploadID: upload.ID,
			IsCompleted: upload.Completion != nil, AgeDays: today.getUploadAgeDays(upload),
		}
		if bucket := current.bucketsByID[request.BucketID]; bucket != nil {
			if !evaluator.IsUploadExpired(bucket, upload, request.AgeDays) {
				continue
			}
			request.Bucket = bucket.Name
		}
		requests = append(requests, request)
	}
	var submissions errgroup.Group
	for _, request := range requests {
		submissions.Go(func() error {
			_, err := x.Submit(ctx, model.Request{ExpireUpload: request})
			return ignoreRefusal(err)
		})
	}
	return submissions.Wait()
}

func ignoreRefusal(err error) error {
	if _, isRefusal := errors.AsType[model.Refusal](err); isRefusal {
		return nil
	}
	return err
}
