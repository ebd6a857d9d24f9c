package gateway

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

const purgeParameter = "purge"

func (server *Server) handleDelete(request *http.Request, operation *audit.Operation) (response, error) {
	id, err := server.authorizeChange(request, request.URL.Path[len(videoPathPrefix):], server.options.IsDeleteToken, "delete or admin")
	if err == nil {
		err = server.checkS3Deletion(request, id, operation)
	}
	if err != nil {
		return response{}, err
	}
	change, err := parseDeletePreconditions(request, id)
	if err != nil {
		return response{}, err
	}
	isPurge, err := parsePurgeParameter(request)
	if err != nil {
		return response{}, err
	}
	// The S3 gateway's index is the only way back to its videos, and it has dropped this one.
	if !id.GetMediaType().IsS3() {
		change.Retention = time.Duration(server.deleteRetention.Load())
	}
	ctx, cancel := context.WithTimeout(request.Context(), backendTimeout)
	defer cancel()
	result := response{status: http.StatusNoContent}
	switch {
	case change.Retention == 0:
		operation.RecordStart()
		err = server.options.Backend.Delete(ctx, id)
	case isPurge:
		operation.AddField(purgeParameter, "true")
		operation.RecordStart()
		err = server.options.Visibility.Purge(ctx, id)
	default:
		operation.AddField("retention", change.Retention.String())
		result, err = server.changeVideo(request.WithContext(ctx), operation, id, change)
	}
	if err == nil {
		server.options.AccessLog.RecordAccess(http.MethodDelete, &id, 0, 0)
	}
	return result, err
}

// parseDeletePreconditions returns the delete with the precondition on the video's state, which only a delete with a retention
// evaluates. It evaluates any other entity tag at once, against that of the video's bytes.
func parseDeletePreconditions(request *http.Request, id videoid.ID) (visibility.Change, error) {
	header, stateTag := request.Header, ""
	if tag := getIfMatch(request); strings.HasPrefix(tag, stateTagPrefix) {
		header, stateTag = header.Clone(), tag
		header.Del("If-Match")
	}
	if err := checkDeletePreconditions(header, id); err != nil {
		return visibility.Change{}, err
	}
	return newChange(visibility.Delete, stateTag)
}

// parsePurgeParameter refuses a value that is no boolean, because a guess would either erase a video or keep it.
func parsePurgeParameter(request *http.Request) (isPurge bool, err error) {
	// URL.Query would drop a malformed pair.
	query, err := url.ParseQuery(request.URL.RawQuery)
	if !query.Has(purgeParameter) && (err == nil || !strings.Contains(request.URL.RawQuery, purgeParameter)) {
		return false, nil
	}
	if isPurge, err = strconv.ParseBool(strings.Join(query[purgeParameter], ",")); err != nil {
		return false, newRequestError(http.StatusBadRequest, "%s must occur once, with the value true or false", purgeParameter)
	}
	return isPurge, nil
}
