package protocol

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
)

// signedPathKey is the library's context key of the decoded path that a signature covers, if routing uses another.
const signedPathKey = "original-uri-path"

// splitEscapedPath decodes the path before it splits it, as the library does.
func splitEscapedPath(escapedPath string) (bucketName, key string) {
	path, _ := url.PathUnescape(escapedPath) // The library refuses a malformed path.
	return splitPath(path)
}

func splitPath(path string) (bucketName, key string) {
	bucketName, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return bucketName, key
}

// findHostBucket returns the BUCKET of a host BUCKET.DOMAIN, or "". The library's option for this cuts the host at the
// first occurrence of the domain, which a bucket's name may contain.
func findHostBucket(request *fasthttp.RequestCtx, domain string) string {
	if domain == "" {
		return ""
	}
	// This is the host that a signature covers: that of an absolute target, and otherwise that of the header.
	host := request.Request.Header.Host()
	if !bytes.HasPrefix(request.Request.Header.RequestURI(), []byte("/")) {
		host = request.Host()
	}
	name, _, _ := strings.Cut(strings.ToLower(string(host)), ":")
	if bucketName, isVirtual := strings.CutSuffix(strings.TrimSuffix(name, "."), "."+domain); isVirtual {
		return bucketName
	}
	return ""
}

// moveBucketToPath converts a virtual-hosted request into a path-style one.
func moveBucketToPath(c fiber.Ctx, bucketName string) {
	escapedPath := string(c.Request().URI().PathOriginal())
	signedPath, _ := url.PathUnescape(escapedPath) // The library refuses a malformed path.
	c.Locals(signedPathKey, signedPath)
	if escapedPath == "/" {
		escapedPath = ""
	}
	c.Path("/" + url.PathEscape(bucketName) + escapedPath)
}

// removeBucketFromLocation converts the object's URL in the response to a virtual-hosted POST back.
func removeBucketFromLocation(c fiber.Ctx, bucketName string) {
	response := c.Response()
	if c.Method() != http.MethodPost || response.StatusCode() >= http.StatusMultipleChoices {
		return
	}
	origin := c.Scheme() + "://" + c.Host() + "/"
	if key, hasLocation := strings.CutPrefix(c.GetRespHeader("Location"), origin+bucketName+"/"); hasLocation {
		c.Set("Location", origin+key)
	}
	replaceInBody(response, "<Location>"+origin+bucketName+"/", "<Location>"+origin)
}
