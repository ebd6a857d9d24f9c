package protocol

import (
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
)

// The library ignores a subresource that it has no route for. It would take DELETE /bucket?versioning for
// DeleteBucket, and store the XML of PUT /bucket/key?encryption as the object.
var (
	// unknownSubresources are refused with every method.
	unknownSubresources = []string{
		"abac",
		"append",
		"metadataConfiguration",
		"metadataInventoryTable",
		"metadataJournalTable",
		"metadataTable",
		"renameObject",
		"select",
		"session",
	}
	// unchangeableSubresources are refused with DELETE, and with a PUT that the library does not route.
	unchangeableSubresources = []string{
		"accelerate",
		"acl",
		"analytics",
		"attributes",
		"delete",
		"encryption",
		"intelligent-tiering",
		"inventory",
		"legal-hold",
		"location",
		"logging",
		"metrics",
		"notification",
		"object-lock",
		"ownershipControls",
		"policyStatus",
		"publicAccessBlock",
		"replication",
		"requestPayment",
		"restore",
		"retention",
		"tagging",
		"uploads",
		"versioning",
		"versions",
		"website",
	}
	// bucketSubresources are refused with PUT and DELETE of an object.
	bucketSubresources = []string{"cors", "lifecycle", "policy"}
	// routedObjectSubresources have routes for PUT in the library, as the subresources of a bucket do.
	routedObjectSubresources = []string{"acl", "legal-hold", "retention", "tagging"}
)

// findUnsupportedSubresource returns a query parameter for which request must be refused, or "".
func findUnsupportedSubresource(request *fasthttp.RequestCtx, hasKey bool) string {
	for parameter := range request.QueryArgs().All() {
		name := string(parameter)
		if isRefusedByLibrary(request, name, hasKey) {
			continue
		}
		isChange := request.IsDelete() || request.IsPut() && hasKey && !slices.Contains(routedObjectSubresources, name)
		if slices.Contains(unknownSubresources, name) ||
			request.IsDelete() && (name == "partNumber" || strings.HasPrefix(strings.ToLower(name), "x-amz-if-")) ||
			isChange && slices.Contains(unchangeableSubresources, name) ||
			isChange && hasKey && slices.Contains(bucketSubresources, name) {
			return "?" + name
		}
	}
	return ""
}

// isRefusedByLibrary reports whether the library answers the parameter name with S3's own error.
func isRefusedByLibrary(request *fasthttp.RequestCtx, name string, hasKey bool) bool {
	hasUploadID := len(request.QueryArgs().Peek("uploadId")) > 0
	switch name {
	case "uploads":
		return hasUploadID
	case "partNumber":
		return hasKey && hasUploadID
	case "renameObject":
		return hasKey && request.IsPut()
	default:
		return false
	}
}

// findUnsupportedCondition returns a conditional header that the library would ignore in a change, or "".
func findUnsupportedCondition(request *fasthttp.RequestCtx, hasKey bool) string {
	hasHeader := func(name string) bool { return len(request.Request.Header.Peek(name)) > 0 }
	switch {
	case !request.IsPut() && !request.IsPost() && !request.IsDelete():
		return ""
	case hasHeader("If-Unmodified-Since"):
		return "If-Unmodified-Since"
	case hasHeader("If-None-Match") && (!hasKey || request.IsDelete()):
		return "If-None-Match"
	case hasHeader("If-Match") && !hasKey:
		return "If-Match"
	case string(request.Request.Header.Peek("If-Match")) == `""`:
		return "an empty ETag in If-Match"
	default:
		return ""
	}
}
