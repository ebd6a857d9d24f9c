package datapath

import (
	"context"
	"io"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Import stores body under an existing ID, and returns once it is durable. See upload.Uploader.Import.
func (node *Node) Import(ctx context.Context, id videoid.ID, body io.Reader) error {
	return node.uploader.Import(ctx, id, body)
}
