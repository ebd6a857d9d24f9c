package client

import (
	"context"
	"fmt"
	"net/http"
)

// ConfirmNotDeleted returns nil only if no Delete of the video returned before the call. Stat can lag behind
// a deletion by 5 s, and for longer in an isolated region, where this call fails instead. It does not check that
// the video is readable. It needs the admin token, or a gateway token for a video of the S3 gateway.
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
