package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// minVerifiedBytesPerSecond is the rate below which the first attempt at a verification counts as stalled.
const minVerifiedBytesPerSecond = 1 << 20

// VerifyVideo returns nil once the cluster has read every byte of a video back from its disks. Unlike Stat, it so finds
// damage that no node has noticed. It needs the upload token. With a node of release 0.3.0 or earlier, it equals Stat.
func (c *Client) VerifyVideo(ctx context.Context, id string) error {
	parsedID, err := parseID(id)
	if err != nil {
		return err
	}
	err = c.executeRequest(ctx, c.findRoute(ctx, parsedID, false), request{
		method: http.MethodGet, path: getVideoPath(parsedID) + "/verification", header: c.newAuthorizedHeader(),
		handlerTime: time.Duration(parsedID.GetSizeBytes()) * time.Second / minVerifiedBytesPerSecond,
	}, nil)
	if errors.Is(err, ErrNotFound) { // Either the ID is invalid, or the node lacks the path.
		_, err = c.Stat(ctx, id)
	}
	if err != nil {
		return fmt.Errorf("verify video %s: %w", parsedID.GetLabel(), err)
	}
	return nil
}
