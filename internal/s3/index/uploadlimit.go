package index

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxJournalVideoBytes bounds a segment or a page: maxBatchBytes, plus the rows of one more request.
const maxJournalVideoBytes = 16 << 20

// CheckUploadLimit returns an error if the cluster's upload.max_bytes is below the size of a journal video, or
// below extentBytes. It announces an upload of that size, which a node refuses before it asks for the body,
// and sends no byte. It reports no other failure, so that a gateway can start while uploads are unavailable.
func (s ClientStore) CheckUploadLimit(ctx context.Context, extentBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	body := io.NewSectionReader(abortingReader{}, 0, max(extentBytes, maxJournalVideoBytes))
	_, err := s.Upload(ctx, body, client.UploadOptions{ContentType: videoid.ContentTypeS3Extent})
	if errors.Is(err, client.ErrTooLarge) {
		return fmt.Errorf("the cluster's upload.max_bytes must be at least extent_bytes=%d and journalVideoBytes=%d: %w",
			extentBytes, maxJournalVideoBytes, err)
	}
	return nil
}

type abortingReader struct{}

func (abortingReader) ReadAt([]byte, int64) (int, error) { return 0, io.ErrClosedPipe }
