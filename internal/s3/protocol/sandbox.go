package protocol

import (
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// restrictContent keeps a browser from running the scripts of an object, whose content type any uploader chooses.
func restrictContent(header *fasthttp.ResponseHeader) {
	header.Set("X-Content-Type-Options", "nosniff")
	// A cache copies the fields of a 304 (RFC 9111, section 3.2). That has no type, so the stored type must keep its policy.
	if header.StatusCode() != http.StatusNotModified && !isScriptlessType(string(header.ContentType())) {
		header.Set("Content-Security-Policy", "sandbox") // Chromium plays no video that it opens with this policy.
	}
}

// isScriptlessType reports whether contentType is a media type that runs no script, with any parameters.
// A browser takes the last type of a list, and splits even an unquoted "codecs=vp8,opus". No type lacks a slash.
func isScriptlessType(contentType string) bool {
	essence, parameters, _ := strings.Cut(contentType, ";")
	mediaType := videoid.FindMediaType(strings.ToLower(strings.Trim(essence, " \t")))
	return mediaType != videoid.MediaTypeUnknown && !mediaType.IsXML() && !strings.Contains(parameters, "/")
}
