package protocol

import (
	"context"
	"errors"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// indexContext is the parent context of every call of the index, which sets its own timeouts. The context of a request is
// unsuitable: fasthttp reuses it, never cancels it on a disconnect, and cancels it when a graceful shutdown starts.
var indexContext = context.Background()

// objectBackend implements the library's backend.Backend. Its exported methods return only an s3err.S3Error.
type objectBackend struct {
	backend.BackendUnsupported
	Options
	buffers     buffer.Pool
	audit       *audit.Log
	failureLog  rate.Sometimes
	policyCache policyCache
	stalled     httputil.StalledList
}

func newObjectBackend(options Options) *objectBackend {
	b := &objectBackend{Options: options, failureLog: rate.Sometimes{First: 10, Interval: time.Second}}
	b.audit = audit.NewLog(options.Logger, nil)
	b.policyCache = newPolicyCache()
	return b
}

func (b *objectBackend) String() string { return "Coralreel" }

// StoresDotSegmentKeys says that "a/../b" is a key of its own.
func (b *objectBackend) StoresDotSegmentKeys() bool { return true }

// getRequest returns the request behind the context that the library passes to a backend.
func getRequest(ctx context.Context) *fasthttp.RequestCtx { return ctx.(*fasthttp.RequestCtx) }

// getAccessKey returns the key that signed the request, or "" for an anonymous one.
func getAccessKey(ctx context.Context) string {
	account, _ := ctx.Value(string(utils.ContextKeyAccount)).(auth.Account)
	return account.Access
}

// bucketIDsKey stores the model.Authorization.BucketIDs of a request.
type bucketIDsKey struct{}

// getIndexContext returns the context for a request's reads, which then find only the buckets that authorized it.
func getIndexContext(ctx context.Context) context.Context {
	bucketIDs, _ := ctx.Value(bucketIDsKey{}).(map[string]int64)
	return index.WithBucketIDs(indexContext, bucketIDs)
}

func (b *objectBackend) findBucket(ctx context.Context, name string) (*model.Bucket, error) {
	bucket, err := b.Index.GetBucket(getIndexContext(ctx), name)
	return bucket, b.convertError(err)
}

// findAuthorizingBucket supplies every bucket by whose policy a request is authorized.
func (b *objectBackend) findAuthorizingBucket(ctx context.Context, name string) (*model.Bucket, error) {
	bucket, err := b.findBucket(ctx, name)
	if err == nil {
		pinBucket(getRequest(ctx), bucket)
	}
	return bucket, err
}

// pinBucket keeps request from reading or changing a later bucket with the same name.
func pinBucket(request *fasthttp.RequestCtx, bucket *model.Bucket) {
	bucketIDs, isPresent := request.Value(bucketIDsKey{}).(map[string]int64)
	if !isPresent {
		bucketIDs = map[string]int64{}
		request.SetUserValue(bucketIDsKey{}, bucketIDs)
	}
	bucketIDs[bucket.Name] = bucket.ID
}

// submitRequest commits a change, if the buckets and the access key that authorized it still exist.
// newExtents are the videos that were uploaded for it.
func (b *objectBackend) submitRequest(ctx context.Context, request model.Request, newExtents ...model.Extent) (
	model.Result, error,
) {
	request.Authorization.BucketIDs, _ = ctx.Value(bucketIDsKey{}).(map[string]int64)
	if accessKey := getAccessKey(ctx); accessKey != b.RootAccessKey {
		request.Authorization.AccessKeyID = accessKey
	}
	result, err := b.Index.Submit(indexContext, request)
	switch {
	case errors.Is(err, model.ErrInvalidRequest):
		b.Extents.DeleteVideos(newExtents)
	case errors.Is(err, model.ErrNoSuchUpload) && request.PutPart != nil:
		err = s3err.GetNoSuchUploadErr(request.PutPart.UploadID)
	}
	return result, b.convertError(err)
}
