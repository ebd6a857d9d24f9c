package protocol

import (
	"slices"

	"github.com/valyala/fasthttp"
)

// The library ignores a subresource that it has no route for. It would take DELETE /bucket?versioning for
// DeleteBucket, and store the XML of PUT /bucket/key?encryption as the object.
var (
	// unknownSubresources are refused with every method.
	unknownSubresources = []string{
		"abac",
		"metadataConfiguration",
		"metadataInventoryTable",
		"metadataJournalTable",
		"metadataTable",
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
		"versioning",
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
		isChange := request.IsDelete() || request.IsPut() && hasKey && !slices.Contains(routedObjectSubresources, name)
		if slices.Contains(unknownSubresources, name) ||
			isChange && slices.Contains(unchangeableSubresources, name) ||
			isChange && hasKey && slices.Contains(bucketSubresources, name) {
			return name
		}
	}
	return ""
}
