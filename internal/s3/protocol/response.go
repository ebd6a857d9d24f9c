package protocol

import (
	"bytes"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// maxResponseBytes is the size above which the library replaces the XML that it has encoded with a 500.
const maxResponseBytes = 4 << 20

// replaceInBody edits the XML that the library has encoded. Text cannot contain a tag, because it is escaped.
func replaceInBody(response *fasthttp.Response, oldText, newText string) {
	response.SetBodyRaw(bytes.Replace(response.Body(), []byte(oldText), []byte(newText), 1))
}

// correctLastPage gives the last page of parts the elements by which SDKs recognize it. The library's types cannot.
func correctLastPage(c fiber.Ctx) {
	response := c.Response()
	if response.StatusCode() != http.StatusOK {
		return
	}
	switch c.Locals(operationKey{}) {
	case "ListParts":
		replaceInBody(response, "<NextPartNumberMarker>0</NextPartNumberMarker>", "")
	case "GetObjectAttributes":
		if !bytes.Contains(response.Body(), []byte("<IsTruncated>")) {
			replaceInBody(response, "</ObjectParts>", "<IsTruncated>false</IsTruncated></ObjectParts>")
		}
	}
}

// setVary keeps a cache from answering an allowed origin with a response that has no CORS headers.
// The library sets the header only together with those.
func setVary(request *fasthttp.RequestCtx, bucket *model.Bucket) {
	if len(bucket.CORS) > 0 && (request.IsGet() || request.IsHead()) {
		request.Response.Header.Set("Vary", middlewares.VaryHdr)
	}
}
