package localstore

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// translateError maps the store's errors to those that peers understand.
func translateError(err error) error {
	switch {
	case errors.Is(err, blobstore.ErrDeleted):
		return videoid.ErrDeleted
	case errors.Is(err, blobstore.ErrNotFound), errors.Is(err, blobstore.ErrCorrupt):
		return wire.ErrMissing
	case errors.Is(err, blobstore.ErrFull):
		return fmt.Errorf("%w: %w", wire.ErrDiskFull, err)
	case errors.Is(err, blobstore.ErrStalled):
		return fmt.Errorf("%w: %w", wire.ErrDiskStalled, err)
	case errors.Is(err, blobstore.ErrOutOfResources):
		return fmt.Errorf("%w: %w", wire.ErrOutOfResources, err)
	case errors.Is(err, blobstore.ErrUnavailable):
		return fmt.Errorf("%w: %w", wire.ErrDiskFailed, err)
	}
	return err
}

func translateEntry(entry blobstore.Entry, err error) (blobstore.Entry, error) {
	if err == nil && entry.IsDeleted {
		return entry, videoid.ErrDeleted
	}
	return entry, translateError(err)
}
