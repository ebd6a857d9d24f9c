package protocol

import (
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
)

// splitEscapedPath decodes the path before it splits it, as the library does.
func splitEscapedPath(escapedPath string) (bucketName, key string) {
	path, _ := url.PathUnescape(escapedPath) // The library refuses a malformed path.
	return splitPath(path)
}

func splitPath(path string) (bucketName, key string) {
	bucketName, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return bucketName, key
}

// getPathStylePath returns the escaped path of uri, preceded by the bucket of a virtual-hosted address.
// The library does the same, but only after routeRequest.
func getPathStylePath(uri *fasthttp.URI, domain string) string {
	path := string(uri.PathOriginal())
	if domain == "" {
		return path
	}
	bucketName, _, isVirtual := strings.Cut(string(uri.Host()), "."+domain)
	if !isVirtual || bucketName == "" {
		return path
	}
	return "/" + bucketName + path
}
