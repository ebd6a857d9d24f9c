package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// ReadURL lets its holder read one video until it expires, and does not reveal the video's ID.
type ReadURL struct {
	// Path is relative to any node, or to their proxy.
	Path      string    `json:"url"`
	ExpiresAt time.Time `json:"expires_at"`
}

// CreateReadURL needs the upload token. lifetime is rounded down to seconds, and must be from 1 s to a week.
// It does not check that the video exists.
func (c *Client) CreateReadURL(ctx context.Context, id string, lifetime time.Duration) (ReadURL, error) {
	parsedID, err := parseID(id)
	if err != nil {
		return ReadURL{}, err
	}
	creation := request{
		method:   http.MethodPost,
		path:     "/v1/read-urls",
		header:   c.newAuthorizedHeader(),
		document: fmt.Sprintf(`{"id":%q,"expires_in_seconds":%d}`, parsedID.String(), lifetime/time.Second),
	}
	creation.header.Set("Content-Type", "application/json")
	var created ReadURL
	err = c.executeRequest(ctx, c.endpoints, creation, func(a *attempt) error { return a.decodeJSON(&created) })
	if err != nil {
		return ReadURL{}, fmt.Errorf("create read URL of video %s: %w", parsedID.GetLabel(), err)
	}
	return created, nil
}
