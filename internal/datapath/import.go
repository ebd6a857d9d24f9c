package datapath

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/upload"
)

// Import stores body under an existing ID, and returns once it is durable. See upload.Uploader.Import.
// It returns upload.ErrAlreadyStored only for a video that passes VerifyVideo, and videoid.ErrRetained for an intact one
// that is within its retention.
func (node *Node) Import(ctx context.Context, id videoid.ID, body io.Reader) error {
	if err := node.uploader.Import(ctx, id, body); !errors.Is(err, upload.ErrAlreadyStored) {
		return err
	}
	verificationErr := node.VerifyVideo(ctx, id)
	if verificationErr == nil || errors.Is(verificationErr, videoid.ErrRetained) {
		return cmp.Or(verificationErr, upload.ErrAlreadyStored)
	}
	// The holders discard the corrupt records that the verification has read, and body is still unread.
	if err := node.uploader.Import(ctx, id, body); !errors.Is(err, upload.ErrAlreadyStored) {
		return err
	}
	return fmt.Errorf("verify the stored video: %w", verificationErr)
}
