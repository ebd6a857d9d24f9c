package gateway

import (
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// planRead evaluates the preconditions and the range in the order of RFC 9110 section 13.2.2.
// It returns 200 or 206 with the ranges to send, appended to the empty slice ranges; 304; or an error.
// A video has no Last-Modified, so date preconditions are ignored and a date in If-Range never matches.
func planRead(ranges []byteRange, request *httpserver.ReadRequest, tag *videoid.EntityTag, sizeBytes int64) (int, []byteRange, error) {
	if request.IfMatch != "" && !containsTag(request.IfMatch, tag, false) {
		return 0, nil, newRequestError(http.StatusPreconditionFailed, "If-Match does not list the video's ETag %s", string(tag[:]))
	}
	if request.IfNoneMatch != "" && containsTag(request.IfNoneMatch, tag, true) {
		return http.StatusNotModified, nil, nil
	}
	if request.Range != "" && !request.IsHead && (request.IfRange == "" || request.IfRange == string(tag[:])) {
		if parsed, err := parseRanges(ranges, request.Range, sizeBytes); err != nil || len(parsed) > 0 {
			return http.StatusPartialContent, parsed, err
		}
	}
	return http.StatusOK, append(ranges, byteRange{0, sizeBytes}), nil
}

// checkDeletePreconditions refuses a delete for the preconditions that give a read 412 or 304.
func checkDeletePreconditions(header http.Header, id videoid.ID) error {
	tag := id.ComputeEntityTag()
	status, _, err := planRead(nil, &httpserver.ReadRequest{
		IfMatch: strings.Join(header.Values("If-Match"), ","), IfNoneMatch: strings.Join(header.Values("If-None-Match"), ","),
	}, &tag, id.GetSizeBytes())
	if status == http.StatusNotModified {
		return newRequestError(http.StatusPreconditionFailed, "If-None-Match lists the video's ETag %s", string(tag[:]))
	}
	return err
}

// containsTag reports whether an If-Match or If-None-Match list matches tag. Splitting at a comma
// inside another tag cannot produce tag, because both parts then lack a quote.
func containsTag(list string, tag *videoid.EntityTag, isWeakComparison bool) bool {
	if list == "*" {
		return true
	}
	for member := range strings.SplitSeq(list, ",") {
		member = trimSpace(member)
		if isWeakComparison {
			member = strings.TrimPrefix(member, "W/")
		}
		if member == string(tag[:]) {
			return true
		}
	}
	return false
}
