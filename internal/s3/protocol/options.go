package protocol

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	metadataPrefix     = "x-amz-meta-"
	storageClassOption = "x-amz-storage-class"
	maxMetadataBytes   = 2048
	// coldStorageClass is demoted at once. The index stores the class STANDARD as "".
	coldStorageClass = string(types.StorageClassStandardIa)
)

// restrictedOptions has the only values, besides "", that a write may give to a header, query parameter or form
// field. A name that ends in "*" is a prefix.
var restrictedOptions = []struct {
	name          string
	allowedValues []string
}{
	{"acl", privateACLs},
	{"tagging", nil},
	{"x-amz-acl", privateACLs},
	{"x-amz-bucket-namespace", []string{string(types.BucketNamespaceGlobal)}},
	{"x-amz-bucket-object-lock-enabled", []string{"false"}},
	{"x-amz-confirm-remove-self-bucket-access", []string{"false"}},
	{"x-amz-copy-source-server-side-encryption*", nil},
	{"x-amz-grant-*", nil},
	{"x-amz-mfa", nil},
	{"x-amz-object-lock-*", nil},
	{"x-amz-object-ownership", []string{string(types.ObjectOwnershipBucketOwnerEnforced)}},
	{"x-amz-rename-source", nil},
	{"x-amz-server-side-encryption*", nil},
	{storageClassOption, []string{string(types.StorageClassStandard), coldStorageClass}},
	{"x-amz-tagging", nil},
	{"x-amz-website-redirect-location", nil},
	{"x-amz-write-offset-bytes", nil},
}

// privateACLs grant nothing, because the root key owns every bucket and object.
var privateACLs = []string{"private", "bucket-owner-full-control"}

// listOptions yields the query parameters and headers of a request, and formFields, with names in lower case.
// An SDK that presigns a request moves its x-amz-* headers to the query, where the library ignores them.
func listOptions(ctx context.Context, formFields map[string]string) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		request := getRequest(ctx)
		for _, source := range []iter.Seq2[[]byte, []byte]{request.QueryArgs().All(), request.Request.Header.All()} {
			for name, value := range source {
				if !yield(strings.ToLower(string(name)), string(value)) {
					return
				}
			}
		}
		maps.All(formFields)(yield)
	}
}

// findQueryOption returns the value of a query parameter whose name has any letter case, or "".
func findQueryOption(request *fasthttp.RequestCtx, name string) string {
	for parameter, value := range request.QueryArgs().All() {
		if bytes.EqualFold(parameter, []byte(name)) {
			return string(value)
		}
	}
	return ""
}

// writeOptions are the options of a write that the library does not pass on from every source.
type writeOptions struct {
	storageClass    string
	hasStorageClass bool
	metadata        map[string]string
}

// parseWriteOptions refuses every option that the gateway would not apply. metadata is what the library has parsed.
func parseWriteOptions(ctx context.Context, key string, metadata map[string]string) (writeOptions, error) {
	options := writeOptions{metadata: map[string]string{}}
	for name, value := range listOptions(ctx, getFormFields(ctx)) {
		switch {
		case !isOptionAllowed(name, value):
			return writeOptions{}, newNotImplementedError("This value of " + name)
		case name == storageClassOption && value != "":
			options.hasStorageClass = true
			if strings.EqualFold(value, coldStorageClass) {
				options.storageClass = coldStorageClass
			}
		case strings.HasPrefix(name, metadataPrefix):
			options.metadata[name[len(metadataPrefix):]] = value
		}
	}
	maps.Copy(options.metadata, metadata)
	return options, cmp.Or(validateKey(key), validateMetadata(options.metadata))
}

func validateKey(key string) error {
	if len(key) > model.MaxKeyBytes {
		return s3err.GetKeyTooLongErr(int64(len(key)), model.MaxKeyBytes)
	}
	return nil
}

func findAllowedValues(name string) (allowedValues []string, isRestricted bool) {
	for _, option := range restrictedOptions {
		prefix, isPrefix := strings.CutSuffix(option.name, "*")
		if name == option.name || isPrefix && strings.HasPrefix(name, prefix) {
			return option.allowedValues, true
		}
	}
	return nil, false
}

func isOptionAllowed(name, value string) bool {
	allowedValues, isRestricted := findAllowedValues(name)
	isEqual := func(allowedValue string) bool { return strings.EqualFold(allowedValue, value) }
	return !isRestricted || value == "" || slices.ContainsFunc(allowedValues, isEqual)
}

// validateMetadata ensures that values from a query or a form can be returned as headers.
func validateMetadata(metadata map[string]string) error {
	sizeBytes := 0
	for name, value := range metadata {
		if !httpguts.ValidHeaderFieldName(metadataPrefix+name) || !httpguts.ValidHeaderFieldValue(value) {
			return newArgumentError("The metadata name=%q or its value is not valid in an HTTP header.", name)
		}
		sizeBytes += len(name) + len(value)
	}
	if sizeBytes > maxMetadataBytes {
		return s3err.GetMetadataTooLargeErr(sizeBytes, maxMetadataBytes)
	}
	return nil
}

func getStorageClass(storedClass string) types.StorageClass {
	return cmp.Or(types.StorageClass(storedClass), types.StorageClassStandard)
}

// The keys of model.Content.Headers.
const (
	contentTypeHeader        = "Content-Type"
	contentEncodingHeader    = "Content-Encoding"
	contentDispositionHeader = "Content-Disposition"
	contentLanguageHeader    = "Content-Language"
	cacheControlHeader       = "Cache-Control"
	expiresHeader            = "Expires"
)

func buildHeaders(contentType, encoding, disposition, language, cacheControl, expires *string) map[string]string {
	headers := map[string]string{
		contentTypeHeader:        aws.ToString(contentType),
		contentEncodingHeader:    aws.ToString(encoding),
		contentDispositionHeader: aws.ToString(disposition),
		contentLanguageHeader:    aws.ToString(language),
		cacheControlHeader:       aws.ToString(cacheControl),
		expiresHeader:            aws.ToString(expires),
	}
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	return headers
}

// parseWriteCondition converts If-Match and If-None-Match.
func parseWriteCondition(ifMatch, ifNoneMatch *string) (model.Condition, error) {
	condition := model.Condition{IfAbsent: ifNoneMatch != nil, IfETag: aws.ToString(ifMatch)}
	return condition, backend.ValidateObjectPutPreconditionHeaders(ifMatch, ifNoneMatch)
}

// nullVersionID is the only version of an object.
const nullVersionID = "null"

func validateVersionID(versionID string) error {
	if versionID != "" && versionID != nullVersionID {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, versionID)
	}
	return nil
}
