package httputil

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// bodyRule lists the values of one header field with which a body is still one whole, unencoded file.
type bodyRule struct {
	field string
	// isAllowed receives a trimmed value in lower case.
	isAllowed func(value string) bool
}

// FindBodyProblem returns the refusal of a request that declares its body to be a part of a file
// (400) or an encoding of it (415), and nil for any other. A server that ignored the declaration would
// store those bytes as the file. The trailer counts too, so call it again at the end of the body.
func FindBodyProblem(request *http.Request) *Problem {
	const partialDetail = "%s is not accepted: partial and resumable uploads are not supported; send the whole video as the raw body of one request"
	const encodedDetail = "%s is not accepted: send the video as the raw body, as in curl --data-binary @FILE"
	if cause := findViolation(request, listPartialBodyRules(request.ContentLength)); cause != "" {
		return newProblem(http.StatusBadRequest, fmt.Sprintf(partialDetail, cause))
	}
	if cause := findPartParameter(request); cause != "" {
		return newProblem(http.StatusBadRequest, fmt.Sprintf(partialDetail, cause))
	}
	if cause := findViolation(request, listEncodedBodyRules()); cause != "" {
		return newProblem(http.StatusUnsupportedMediaType, fmt.Sprintf(encodedDetail, cause))
	}
	return nil
}

// listPartialBodyRules allows the values that say that a body of contentLength bytes is complete. iOS
// sends those with ordinary uploads. A body of unknown length (-1) matches no declared size.
func listPartialBodyRules(contentLength int64) []bodyRule {
	var wholeSize, wholeRange []string
	if contentLength >= 0 {
		wholeSize = []string{strconv.FormatInt(contentLength, 10)}
		wholeRange = []string{fmt.Sprintf("bytes 0-%d/%d", contentLength-1, contentLength)}
	}
	return []bodyRule{
		{"Content-Range", allowValues(wholeRange...)},
		{"X-Content-Range", allowValues(wholeRange...)},
		// tus
		{"Tus-Resumable", allowValues()},
		{"Upload-Concat", allowValues()},
		{"Upload-Defer-Length", allowValues()},
		// The drafts of "Resumable Uploads for HTTP"
		{"Upload-Complete", allowValues("?1")},
		{"Upload-Incomplete", allowValues("?0")},
		{"Upload-Offset", allowValues("0")},
		{"Upload-Length", allowValues(wholeSize...)},
		// Google Cloud and Azure
		{"X-Goog-Resumable", allowValues()},
		{"X-Goog-Upload-Command", allowValues()},
		{"X-Upload-Content-Length", allowValues(wholeSize...)},
		{"X-Ms-Range", allowValues()},
		{"Content-Type", refusePrefixes("application/offset+octet-stream", "application/partial-upload", "application/byteranges", "message/byterange")},
	}
}

func listEncodedBodyRules() []bodyRule {
	return []bodyRule{
		{"Content-Type", refusePrefixes("multipart/")},
		{"Content-Encoding", allowValues("", "identity")},
		{"Content-Transfer-Encoding", allowValues("binary", "8bit", "7bit")},
		// Some S3 clients send aws-chunked framing without a Content-Encoding.
		{"X-Amz-Content-Sha256", refusePrefixes("streaming-")},
		{"X-Amz-Decoded-Content-Length", allowValues()},
		{"X-Ms-Structured-Body", allowValues()},
	}
}

func allowValues(allowedValues ...string) func(string) bool {
	return func(value string) bool { return slices.Contains(allowedValues, value) }
}

func refusePrefixes(prefixes ...string) func(string) bool {
	return func(value string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(value, prefix) })
	}
}

// findViolation returns the first field that rules do not allow, as NAME="VALUE".
func findViolation(request *http.Request, rules []bodyRule) string {
	for _, rule := range rules {
		for _, value := range slices.Concat(request.Header[rule.field], request.Trailer[rule.field]) {
			if !rule.isAllowed(strings.ToLower(strings.TrimSpace(value))) {
				return fmt.Sprintf("%s=%.100q", rule.field, value)
			}
		}
	}
	return ""
}

// findPartParameter recognizes the query parameters that number the parts of an upload in S3, Azure,
// Resumable.js, Flow.js, Dropzone, Fine Uploader and Plupload.
func findPartParameter(request *http.Request) string {
	query := request.URL.Query()
	for _, name := range []string{"partNumber", "blockid", "resumableChunkNumber", "flowChunkNumber", "dzchunkindex", "qqpartindex", "chunk"} {
		if query.Has(name) {
			return "the query parameter " + name
		}
	}
	return ""
}

func newProblem(status int, detail string) *Problem {
	return &Problem{Title: http.StatusText(status), Status: status, Detail: detail}
}
