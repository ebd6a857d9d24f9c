package client

import (
	"context"
	"io"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// DownloadHidden writes a whole video to destination, even if it is blocked or within its retention. It needs the admin token.
// Unlike Download, it verifies the bytes only at the end, so the caller must discard them after an error.
func (c *Client) DownloadHidden(ctx context.Context, id string, destination io.Writer) error {
	return callWithID("read hidden", id, func(id videoid.ID) error {
		adminEndpoints, err := c.findAdminEndpoints(ctx)
		if err != nil {
			return err
		}
		var digests []videoid.Digest // of the chunks that destination has
		buffer := make([]byte, id.GetChunkBytes(0))
		read := request{method: http.MethodGet, path: getVideoPath(id) + "/content", header: c.newAuthorizedHeader()}
		return c.executeRequest(ctx, adminEndpoints, read, func(a *attempt) error {
			for index := range id.GetChunkCount() {
				chunk := buffer[:id.GetChunkBytes(index)]
				if _, err := io.ReadFull(a, chunk); err != nil {
					return a.wrapError(err)
				}
				if index < len(digests) { // The route has no ranges, so each attempt starts at the first chunk.
					continue
				}
				if _, err := destination.Write(chunk); err != nil {
					return permanentError{err}
				}
				digests = append(digests, videoid.ComputeDigest(chunk))
			}
			if _, rootDigest := videoid.BuildManifest(digests); rootDigest != id.GetRootDigest() {
				return permanentError{wrapMismatch(a, videoid.ErrDigestMismatch)}
			}
			return nil
		})
	})
}
