package protocol

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/platform/audit"
)

// auditedOperations delete objects, or change a bucket.
var auditedOperations = []string{
	"DeleteObject", "DeleteObjects", "CreateBucket", "DeleteBucket",
	"PutBucketPolicy", "DeleteBucketPolicy", "PutBucketCors", "DeleteBucketCors", "BucketLifecycle",
}

// hasKeyLinesKey marks a request that has an audit line for each of its keys. It stores the objects of deleteAuditedKeys.
type hasKeyLinesKey struct{}

func getCaller(ctx context.Context) audit.Caller {
	return audit.Caller{Name: getAccessKey(ctx), Address: getRequest(ctx).RemoteAddr().String()}
}

// deleteAuditedKeys is deleteKeys for an authorized request, with the audit lines of each key.
func (b *objectBackend) deleteAuditedKeys(ctx context.Context, bucket string, objects []types.ObjectIdentifier) ([]error, error) {
	getRequest(ctx).SetUserValue(hasKeyLinesKey{}, objects)
	operations := make([]*audit.Operation, len(objects))
	for objectIndex, object := range objects {
		operations[objectIndex] = b.newDeletionOperation(ctx, bucket, *object.Key)
		operations[objectIndex].RecordStart()
	}
	keyErrors, err := b.deleteKeys(ctx, bucket, objects)
	for objectIndex, operation := range operations {
		operation.RecordResponse(describeDeletion(cmp.Or(err, keyErrors[objectIndex])))
	}
	return keyErrors, err
}

func (b *objectBackend) newDeletionOperation(ctx context.Context, bucket, key string) *audit.Operation {
	operation := b.audit.NewOperation("DeleteObject", getCaller(ctx))
	operation.AddField("bucket", bucket)
	operation.AddField("key", key)
	return operation
}

// auditRefusedKeys records the failures of DeleteObjects whose keys the library has not passed to deleteAuditedKeys.
func (b *objectBackend) auditRefusedKeys(c fiber.Ctx, failures []types.Error) {
	auditedObjects, _ := c.Locals(hasKeyLinesKey{}).([]types.ObjectIdentifier)
	c.Locals(hasKeyLinesKey{}, auditedObjects)
	isAudited := map[[2]string]bool{}
	for _, object := range auditedObjects {
		isAudited[[2]string{*object.Key, aws.ToString(object.VersionId)}] = true
	}
	for _, failure := range failures {
		if isAudited[[2]string{*failure.Key, aws.ToString(failure.VersionId)}] {
			continue
		}
		statusCode := http.StatusBadRequest // The result has no status for a key.
		if *failure.Code == "AccessDenied" {
			statusCode = http.StatusForbidden
		}
		b.newDeletionOperation(c.RequestCtx(), c.Params("bucket"), *failure.Key).RecordResponse(statusCode, *failure.Code)
	}
}

func describeDeletion(err error) (statusCode int, errorCode string) {
	if err == nil {
		return http.StatusNoContent, ""
	}
	if s3Error, isS3Error := errors.AsType[s3err.S3Error](err); isS3Error {
		return s3Error.StatusCode(), s3Error.BaseError().Code
	}
	return http.StatusInternalServerError, err.Error()
}

// auditResponse records the changes of buckets, and the deletions that the library has refused.
func (b *objectBackend) auditResponse(c fiber.Ctx) {
	if c.Method() == http.MethodGet || c.Method() == http.MethodHead {
		return
	}
	action, _ := c.Locals(operationKey{}).(string)
	if !slices.Contains(auditedOperations, action) || c.Locals(hasKeyLinesKey{}) != nil {
		return
	}
	caller, statusCode := getCaller(c.RequestCtx()), c.Response().StatusCode()
	operation := b.audit.NewOperation(action, caller)
	if audit.GetOutcome(statusCode) != audit.OutcomeSucceeded {
		// The library names the account before it verifies the signature.
		operation.Caller.Name = ""
		operation.AddField("claimed_caller", caller.Name)
	}
	bucket, key := splitPath(string(c.Request().URI().PathOriginal()))
	operation.AddField("method", c.Method())
	operation.AddField("bucket", bucket)
	operation.AddField("key", key)
	operation.RecordResponse(statusCode, "")
}
