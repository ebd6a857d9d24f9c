package admin

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 50000
)

func (server server) serveList(writer http.ResponseWriter, request *http.Request) {
	server.servePage(writer, request, false)
}

func (server server) serveTombstoneList(writer http.ResponseWriter, request *http.Request) {
	server.servePage(writer, request, true)
}

func parsePageQuery(parameters url.Values) (query status.PageQuery, err error) {
	if cursor := parameters.Get("cursor"); cursor != "" {
		position, err := base64.RawURLEncoding.DecodeString(cursor)
		if err != nil || len(position) != len(query.After) {
			return query, errors.New("cursor must be empty, or the next_cursor of the previous page")
		}
		query.After = videoid.ID(position)
	}
	query.Limit = defaultPageSize
	if text := parameters.Get("limit"); text != "" {
		query.Limit, err = strconv.Atoi(text)
		if err != nil || query.Limit < 1 || query.Limit > maxPageSize {
			return query, fmt.Errorf("limit=%q must be an integer from 1 to %d", text, maxPageSize)
		}
	}
	if text := parameters.Get("part"); text != "" {
		err = query.Part.UnmarshalText([]byte(text))
	}
	return query, cmp.Or(err, parseStateFilter(parameters, &query))
}

// parseStateFilter takes deleted_since to imply state=retained.
func parseStateFilter(parameters url.Values, query *status.PageQuery) (err error) {
	switch state := parameters.Get("state"); state {
	case "":
	case "blocked":
		query.ListsBlocked = true
	case "retained":
		query.ListsRetained = true
	default:
		return fmt.Errorf("state=%q must be blocked or retained", state)
	}
	if !parameters.Has("deleted_since") {
		return nil
	}
	// A query turns the unescaped plus sign of a zone into a space.
	text := strings.ReplaceAll(strings.TrimSpace(parameters.Get("deleted_since")), " ", "+")
	if query.DeletedSince, err = time.Parse(time.RFC3339, text); err != nil {
		return fmt.Errorf("deleted_since=%q must be an RFC 3339 time such as 2027-01-10T14:30:00Z", parameters.Get("deleted_since"))
	}
	if query.ListsRetained = true; query.ListsBlocked {
		return errors.New("deleted_since excludes state=blocked")
	}
	return nil
}

func (server server) servePage(writer http.ResponseWriter, request *http.Request, listsDeleted bool) {
	query, err := parsePageQuery(request.URL.Query())
	if err == nil && listsDeleted && query.ListsHidden() {
		err = errors.New("state and deleted_since apply only to /v1/videos")
	}
	if err != nil {
		httputil.WriteProblem(writer, http.StatusBadRequest, err.Error())
		return
	}
	query.ListsDeleted = listsDeleted
	page, err := status.ListVideos(request.Context(), server.Node.Network.GetView(), query)
	if err != nil {
		httputil.WriteProblem(writer, http.StatusServiceUnavailable, err.Error())
		return
	}
	body := struct {
		IDs        []string       `json:"ids"`
		States     []client.State `json:"states,omitzero"` // Its absence tells a client that the node ignores the filter.
		NextCursor string         `json:"next_cursor"`
	}{IDs: make([]string, len(page.IDs))}
	for index, id := range page.IDs {
		body.IDs[index] = id.String()
	}
	if query.ListsHidden() {
		body.States = make([]client.State, len(page.Records))
		for index, record := range page.Records {
			body.States[index] = describeState(record)
		}
	}
	if page.Next != nil {
		body.NextCursor = page.Next.String()
	}
	writeJSON(writer, body)
}

func describeState(record visibility.Record) client.State {
	state := client.State{IsBlocked: record.IsBlocked}
	if record.IsDeleted() {
		state.DeletedAt, state.RetainedUntil = time.UnixMilli(record.DeletedAtUnixMillis).UTC(), time.UnixMilli(record.GetDueUnixMillis()).UTC()
	}
	return state
}
