package client

import (
	"context"
	"fmt"
	"net/http"
)

// ConfirmNotDeleted returns nil only if no Delete of the video returned before the call. Stat can lag behind
// a deletion by 5 s, and for longer in an isolated region, where this call fails instead. It does not check that
// the video is readable. It needs a list or admin token, or a gateway token for a video of the S3 gateway.
func (c *Client) ConfirmNotDeleted(ctx context.Context, id string) error {
	parsedID, err := parseID(id)
	if err != nil {
		return err
	}
	confirmation := request{
		method:   http.MethodPost,
		path:     getVideoPath(parsedID) + "/confirmation",
		header:   c.newAuthorizedHeader(),
		isHedged: true,
	}
	if err := c.executeRequest(ctx, c.endpoints, confirmation, nil); err != nil {
		return fmt.Errorf("confirm video %s: %w", parsedID.GetLabel(), err)
	}
	return nil
}

// DeriveIDs returns IDs that have no video, and that are the same in every call for id. Delete and ConfirmNotDeleted
// accept them. It needs the same token as ConfirmNotDeleted. A node of release 0.5.0 answers with ErrNotFound.
func (c *Client) DeriveIDs(ctx context.Context, id string) ([]string, error) {
	parsedID, err := parseID(id)
	if err != nil {
		return nil, err
	}
	derivation := request{method: http.MethodPost, path: getVideoPath(parsedID) + "/derived-ids", header: c.newAuthorizedHeader()}
	var derived struct {
		IDs []string `json:"ids"`
	}
	if err := c.executeRequest(ctx, c.endpoints, derivation, func(a *attempt) error { return a.decodeJSON(&derived) }); err != nil {
		return nil, fmt.Errorf("derive IDs from video %s: %w", parsedID.GetLabel(), err)
	}
	return derived.IDs, nil
}
