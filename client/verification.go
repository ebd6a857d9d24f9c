package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// minVerifiedBytesPerSecond is the rate below which the first attempt at a verification counts as stalled.
const minVerifiedBytesPerSecond = 1 << 20

// VerifyVideo returns nil once the cluster has read every byte of a video back from its disks. Unlike Stat, it so finds
// damage that no node has noticed. It needs an upload or list token. It skips the nodes of release 0.4.0.
func (c *Client) VerifyVideo(ctx context.Context, id string) error {
	parsedID, err := parseID(id)
	if err != nil {
		return err
	}
	err = c.executeRequest(ctx, c.findRoute(ctx, parsedID, false), request{
		method: http.MethodGet, path: getVideoPath(parsedID) + "/verification", header: c.newAuthorizedHeader(),
		handlerTime: time.Duration(parsedID.GetSizeBytes()) * time.Second / minVerifiedBytesPerSecond,
	}, func(a *attempt) error {
		if err := httputil.CheckVerification(a.response.Header); err != nil {
			return a.wrapError(err)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("verify video %s: %w", parsedID.GetLabel(), err)
	}
	return nil
}
