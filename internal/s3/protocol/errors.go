package protocol

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

var refusalCodes = map[model.Refusal]s3err.ErrorCode{
	model.ErrNoSuchBucket:       s3err.ErrNoSuchBucket,
	model.ErrBucketExists:       s3err.ErrBucketAlreadyOwnedByYou,
	model.ErrBucketNotEmpty:     s3err.ErrBucketNotEmpty,
	model.ErrNoSuchKey:          s3err.ErrNoSuchKey,
	model.ErrPreconditionFailed: s3err.ErrPreconditionFailed,
	model.ErrNoSuchUpload:       s3err.ErrNoSuchUpload,
	model.ErrInvalidPart:        s3err.ErrInvalidPart,
	model.ErrNoSuchAccessKey:    s3err.ErrInvalidAccessKeyID,
	model.ErrTooManyExtents:     s3err.ErrEntityTooLarge,
}

var (
	errConflict = newError(http.StatusConflict, "ConditionalRequestConflict",
		"The object changed during the request. Repeat the request.")
	errRequestTimeout = newError(http.StatusBadRequest, "RequestTimeout",
		"The body of the request did not arrive within the timeout.")
)

func newError(status int, code, format string, arguments ...any) error {
	return s3err.APIError{Code: code, Description: fmt.Sprintf(format, arguments...), HTTPStatusCode: status}
}

func newNotImplementedError(feature string) error {
	return newError(http.StatusNotImplemented, "NotImplemented", "%s is not implemented.", feature)
}

func newArgumentError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "InvalidArgument", format, arguments...)
}

func newRequestError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "InvalidRequest", format, arguments...)
}

// convertError returns nil or an s3err.S3Error. The cause of a 503 is only logged, because it names internal addresses.
func (b *objectBackend) convertError(err error) error {
	if err == nil {
		return nil
	}
	if s3Error, isS3Error := errors.AsType[s3err.S3Error](err); isS3Error {
		return s3Error
	}
	refusal, _ := errors.AsType[model.Refusal](err)
	if code, hasCode := refusalCodes[refusal]; hasCode {
		return s3err.GetAPIError(code)
	}
	component := "video store"
	switch {
	case refusal == model.ErrSourceChanged:
		return errConflict
	case refusal == model.ErrExtentExpired:
		return errRequestTimeout
	case refusal != "":
		return newRequestError("%v", err)
	case errors.Is(err, extents.ErrBusy):
		return s3err.GetAPIError(s3err.ErrSlowDown)
	case errors.Is(err, client.ErrBlocked):
		return newError(http.StatusUnavailableForLegalReasons, "UnavailableForLegalReasons", "The object's content is blocked.")
	case errors.Is(err, client.ErrTooLarge):
		return newError(http.StatusBadRequest, "EntityTooLarge",
			"The gateway's extent_bytes exceeds the cluster's upload.max_bytes. Lower it, or upload smaller parts.")
	case errors.Is(err, index.ErrUnavailable):
		component = "index"
	}
	b.failureLog.Do(func() { b.Logger.Error("request failed", "error", err) })
	return access.NewUnavailableError(component)
}
