package index

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/objectcache"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	standbyTimeout = 250 * time.Millisecond
	// standbyRetryDelay is how long lookups avoid a standby after an error.
	standbyRetryDelay = 5 * time.Second
	// staleReadTimeout replaces both while the standby is the only source of a bucket with StaleSeconds.
	staleReadTimeout = 2 * time.Second
)

// Lookup returns an object, ErrNoSuchBucket or ErrNoSuchKey. It reflects every write that any gateway
// acknowledged before the call, unless the bucket has StaleSeconds and this gateway cannot poll.
func (x *Index) Lookup(ctx context.Context, bucketName, key string) (*model.Object, error) {
	bucket, err := x.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	if len(x.validation.Load().inheritedKeys) > 0 {
		if _, err := x.awaitInheritedRows(ctx, rowkey.GetSingleKeyRange(rowkey.EncodeObjectKey(bucket.ID, key))); err != nil {
			return nil, err
		}
	}
	object := x.cache.objects.GetObject(objectcache.Name{BucketID: bucket.ID, Key: key})
	if object != nil {
		x.metrics.cacheHits.Inc()
		return object, nil
	}

	readRow := x.readObjectRow
	if bucket.StaleSeconds > 0 && x.standby != nil && x.validation.Load().getAge() > cacheValidity {
		readRow = x.readRowWithoutPoll
	}
	objectRow, version, err := readRow(ctx, rowkey.EncodeObjectKey(bucket.ID, key))
	if err != nil {
		return nil, wrapUnavailable(err)
	}
	if !objectRow.IsPresent() {
		return nil, model.ErrNoSuchKey
	}
	object, err = evaluator.DecodeObject(objectRow)
	if err != nil {
		return nil, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.cache.addObject(objectRow, object, version)
	return object, nil
}

// readObjectRow accepts the standby's answer where it would accept the cache's: the row is present, and
// the standby has every batch that this gateway has seen. The creation of a key is acknowledged without
// delay, so only the primary can report an absence.
func (x *Index) readObjectRow(ctx context.Context, rowKey string) (format.Row, rowVersion, error) {
	if x.standby != nil {
		objectRow, version := x.standby.readRow(ctx, rowKey)
		x.mutex.Lock()
		isCurrent := x.cache.isCurrent(version)
		x.mutex.Unlock()
		if isCurrent && objectRow.IsPresent() {
			x.metrics.standbyLookups.Inc()
			return objectRow, version, nil
		}
	}
	x.metrics.primaryLookups.Inc()
	return x.readPrimaryRow(ctx, rowKey)
}

// readRowWithoutPoll is readObjectRow while the primary is probably unreachable. The standby then never catches up, so it
// may lack batches that the last poll has seen, if they did not change this row.
func (x *Index) readRowWithoutPoll(ctx context.Context, rowKey string) (format.Row, rowVersion, error) {
	objectRow, version, err := readVersionedRow(ctx, x.standby.database, rowKey, staleReadTimeout)
	x.mutex.Lock()
	isUnchanged := x.cache.isUnchangedSince(rowKey, version)
	x.mutex.Unlock()
	if err == nil && isUnchanged && objectRow.IsPresent() {
		x.metrics.standbyLookups.Inc()
		return objectRow, version, nil
	}
	x.metrics.primaryLookups.Inc()
	return x.readPrimaryRow(ctx, rowKey)
}

// readPrimaryRow fails unless the answer comes from the server that the last poll has verified.
func (x *Index) readPrimaryRow(ctx context.Context, rowKey string) (format.Row, rowVersion, error) {
	polled, err := x.validateRows(ctx, rowkey.GetSingleKeyRange(rowKey))
	if err != nil {
		return format.Row{}, rowVersion{}, err
	}
	storedRow, version, err := readVersionedRow(ctx, x.readPool, rowKey, readTimeout)
	return storedRow, version, cmp.Or(err, polled.version.checkSuccessor(version))
}

// standby is a read-only replica of the database.
type standby struct {
	database sqldb.Database
	failedAt atomic.Pointer[time.Time]
}

func openStandby(options Options) (*standby, error) {
	if sqldb.DetectEngine(options.Database) == sqldb.SQLite || sqldb.DetectEngine(options.Standby) == sqldb.SQLite {
		return nil, errors.New("with a standby, both the database and the standby must be postgres:// URLs")
	}
	database, err := sqldb.Open(options.Standby)
	if err != nil {
		return nil, err
	}
	return &standby{database: database}, nil
}

// readRow returns the zero values if the standby does not answer.
func (s *standby) readRow(ctx context.Context, rowKey string) (format.Row, rowVersion) {
	if failedAt := s.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < standbyRetryDelay {
		return format.Row{}, rowVersion{}
	}
	storedRow, version, err := readVersionedRow(context.WithoutCancel(ctx), s.database, rowKey, standbyTimeout)
	if err != nil {
		s.failedAt.Store(new(time.Now()))
		return format.Row{}, rowVersion{}
	}
	return storedRow, version
}

// GetUsage returns the usage of a bucket, or ErrNoSuchBucket.
func (x *Index) GetUsage(ctx context.Context, bucketName string) (Usage, error) {
	bucket, err := x.GetBucket(ctx, bucketName)
	if err != nil {
		return Usage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	usage, err := readUsage(ctx, x.readPool, bucket.ID)
	return usage, wrapUnavailable(err)
}

// GetUpload returns a multipart upload, which may be completed, or ErrNoSuchBucket or ErrNoSuchUpload.
func (x *Index) GetUpload(ctx context.Context, name model.UploadName) (*model.Upload, error) {
	bucket, err := x.GetBucket(ctx, name.Bucket)
	if err != nil {
		return nil, err
	}
	uploadKey := rowkey.EncodeUploadKey(bucket.ID, name.Key, name.UploadID)
	for _, rowKey := range []string{uploadKey, rowkey.GetCompletionKey(uploadKey)} {
		uploadRow, _, err := x.readPrimaryRow(ctx, rowKey)
		if err != nil {
			return nil, wrapUnavailable(err)
		}
		if uploadRow.IsPresent() {
			upload := &model.Upload{}
			return upload, format.DecodeValue(uploadRow.Summary, upload)
		}
	}
	return nil, model.ErrNoSuchUpload
}

// ListParts returns at most limit parts whose number exceeds afterNumber, and whether more follow.
// A completed upload gives ErrNoSuchUpload.
func (x *Index) ListParts(ctx context.Context, name model.UploadName, afterNumber, limit int) ([]model.Part, bool, error) {
	bucket, err := x.GetBucket(ctx, name.Bucket)
	if err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	limit = min(max(limit, 0), model.MaxPartNumber)
	keys := rowkey.GetPrefixRange(rowkey.EncodePartPrefix(bucket.ID, name.UploadID))
	keys.Start = rowkey.EncodePartKey(bucket.ID, name.UploadID, min(max(afterNumber, 0), model.MaxPartNumber)+1)
	polled, err := x.validateRows(ctx, keys)
	if err != nil {
		return nil, false, err
	}
	rows, version, err := readVersionedRange(ctx, x.readPool, scanSummariesStatement, keys, limit+1)
	if err := cmp.Or(err, polled.version.checkSuccessor(version)); err != nil {
		return nil, false, wrapUnavailable(err)
	}
	// The upload is read last, so that a concurrent completion cannot yield an active upload without parts.
	upload, err := x.GetUpload(ctx, name)
	if err != nil {
		return nil, false, err
	}
	if upload.Completion != nil {
		return nil, false, model.ErrNoSuchUpload
	}
	parts := make([]model.Part, min(len(rows), limit))
	for partIndex := range parts {
		if err := format.DecodeValue(rows[partIndex].Summary, &parts[partIndex]); err != nil {
			return nil, false, err
		}
	}
	return parts, len(rows) > limit, nil
}
