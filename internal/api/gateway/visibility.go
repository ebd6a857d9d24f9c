package gateway

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

const (
	blockSuffix   = "/block"
	restoreSuffix = "/restore"
	stateSuffix   = "/state"
	// stateTagPrefix starts the entity tag of a video's state. The accepted ballot and a quote follow.
	stateTagPrefix = `"state-`
)

// Visibility blocks videos, deletes them with a retention, and undoes both. It is given only authenticated, distinct IDs.
type Visibility interface {
	// ChangeVisibility takes one change for all of ids, or one for each.
	ChangeVisibility(ctx context.Context, ids []videoid.ID, changes ...visibility.Change) []visibilitystore.Outcome
	ReadVisibility(ctx context.Context, ids []videoid.ID) []visibilitystore.Outcome
	// Purge is Backend.Delete, after which no restore succeeds either.
	Purge(ctx context.Context, id videoid.ID) error
}

// videoState is the JSON form of a visibility.Record.
type videoState struct {
	EntityTag     string    `json:"etag"`
	IsBlocked     bool      `json:"blocked"`
	DeletedAt     time.Time `json:"deleted_at,omitzero"`
	RetainedUntil time.Time `json:"retained_until,omitzero"`
}

func newVideoState(record visibility.Record) *videoState {
	state := &videoState{EntityTag: formatStateTag(record), IsBlocked: record.IsBlocked}
	if record.IsDeleted() {
		state.DeletedAt, state.RetainedUntil = time.UnixMilli(record.DeletedAtUnixMillis).UTC(), time.UnixMilli(record.GetDueUnixMillis()).UTC()
	}
	return state
}

func formatStateTag(record visibility.Record) string {
	return stateTagPrefix + strconv.FormatInt(int64(record.AcceptedBallot), 10) + `"`
}

// newChange returns the change of operation with the precondition in tag, which may be empty or "*" for none.
func newChange(operation visibility.Operation, tag string) (visibility.Change, error) {
	if tag == "" || tag == "*" {
		return visibility.Change{Operation: operation}, nil
	}
	digits, hasPrefix := strings.CutPrefix(tag, stateTagPrefix)
	digits, hasSuffix := strings.CutSuffix(digits, `"`)
	ballot, err := strconv.ParseUint(digits, 10, 63)
	if !hasPrefix || !hasSuffix || err != nil {
		return visibility.Change{}, newRequestError(http.StatusBadRequest,
			`the precondition must be one ETag of %s{id}%s, with its quotes, such as "state-0"`, videoPathPrefix, stateSuffix)
	}
	return visibility.Change{Operation: operation, HasPrecondition: true, ReadBallot: visibility.Ballot(ballot)}, nil
}

func getIfMatch(request *http.Request) string {
	return strings.Join(request.Header.Values("If-Match"), ",")
}

// findVisibilityRoute returns the route of a path that starts with a video's ID, and ends with suffix.
func (server *Server) findVisibilityRoute(suffix string) (route, bool) {
	switch suffix {
	case blockSuffix:
		return route{[]string{http.MethodPut, http.MethodDelete}, kindOther, func(request *http.Request) (response, error) {
			if request.Method == http.MethodDelete {
				return server.serveChange(request, visibility.Unblock)
			}
			return server.serveChange(request, visibility.Block)
		}}, true
	case restoreSuffix:
		return route{[]string{http.MethodPost}, kindOther, func(request *http.Request) (response, error) {
			return server.serveChange(request, visibility.Restore)
		}}, true
	case stateSuffix:
		return route{[]string{http.MethodGet, http.MethodHead}, kindOther, server.handleState}, true
	}
	return route{}, false
}

// authorizeSubpath returns the ID in a path that continues after it, if the request has a token that isValid accepts.
func (server *Server) authorizeSubpath(request *http.Request, isValid func(token string) bool, tokenKind string) (videoid.ID, error) {
	if err := checkToken(request, isValid, tokenKind); err != nil {
		return videoid.ID{}, err
	}
	name, _, _ := strings.Cut(request.URL.Path[len(videoPathPrefix):], "/")
	return server.authenticateID([]byte(name))
}

// serveChange serves a block, an unblock or a restore, and audits it.
func (server *Server) serveChange(request *http.Request, kind visibility.Operation) (response, error) {
	return server.auditVideoChange(kind.String(), func(request *http.Request, operation *audit.Operation) (response, error) {
		id, err := server.authorizeSubpath(request, server.options.IsDeleteToken, "delete or admin")
		if err != nil {
			return response{}, err
		}
		if kind == visibility.Block && id.GetMediaType() == videoid.MediaTypeS3Journal {
			return response{}, newRequestError(http.StatusConflict, "the video is a part of the S3 gateway's index, which must stay readable")
		}
		change, err := newChange(kind, getIfMatch(request))
		if err != nil {
			return response{}, err
		}
		return server.changeVideo(request, operation, id, change)
	})(request)
}

// startChange refuses a request that its client has given up, for example in the socket of a paused node. That client, or its
// proxy, has repeated the request on another node, so this copy could undo a later change.
func startChange(request *http.Request, operation *audit.Operation) error {
	if httpserver.HasClientClosed(request) {
		return newRequestError(http.StatusBadRequest, "the client closed the connection before the change began")
	}
	operation.RecordStart()
	return nil
}

// changeVideo returns the state's ETag also with visibility.ErrSuperseded, so that the client can repeat its request at once.
func (server *Server) changeVideo(request *http.Request, operation *audit.Operation, id videoid.ID, change visibility.Change) (response, error) {
	if err := startChange(request, operation); err != nil {
		return response{}, err
	}
	outcome := server.options.Visibility.ChangeVisibility(request.Context(), []videoid.ID{id}, change)[0]
	result := response{status: http.StatusNoContent}
	if hasState(outcome) {
		result.header = http.Header{"Etag": {formatStateTag(outcome.Record)}}
	}
	return result, outcome.Err
}

func hasState(outcome visibilitystore.Outcome) bool {
	return outcome.Record.ID != videoid.ID{} && (outcome.Err == nil || errors.Is(outcome.Err, visibility.ErrSuperseded))
}

func (server *Server) isStateToken(token string) bool {
	return server.options.IsDeleteToken(token) || server.options.IsListToken(token)
}

func (server *Server) handleState(request *http.Request) (response, error) {
	id, err := server.authorizeSubpath(request, server.isStateToken, "delete, list or admin")
	if err != nil {
		return response{}, err
	}
	outcome := server.options.Visibility.ReadVisibility(request.Context(), []videoid.ID{id})[0]
	if outcome.Err != nil {
		return response{}, outcome.Err
	}
	result, err := newJSONResponse(http.StatusOK, newVideoState(outcome.Record))
	if err == nil {
		result.header.Set("ETag", formatStateTag(outcome.Record))
	}
	return result, err
}
