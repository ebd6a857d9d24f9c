package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskhandle"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// openHandle makes every later operation of the volume reach the directory that its path leads to now.
func (volume *volume) openHandle() error {
	handle, err := diskhandle.Open(volume.baseFileSystem, volume.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return blobstore.ErrUnformatted
	} else if err != nil {
		return err
	}
	volume.handle, volume.Route = handle, handle.RoutePath
	volume.FileSystem = volume.wrapFileSystem(volume.Route)
	return nil
}

// failIfReplaced fails the volume if its path leads to another directory, or its identity file was removed or replaced.
// It leaves an I/O error to Tracker.ProbeDisk.
func (volume *volume) failIfReplaced() {
	current, _, err := volume.readCodec()
	if err == nil && *current != *volume.codec {
		err = fmt.Errorf("%w: the secret has changed", blobstore.ErrForeign)
	}
	err = errors.Join(volume.handle.CheckAttached(), err)
	if errors.Is(err, diskhandle.ErrDetached) || errors.Is(err, blobstore.ErrUnformatted) ||
		errors.Is(err, blobstore.ErrForeign) || errors.Is(err, blobstore.ErrCorrupt) {
		_ = volume.markFailed(err) // It is logged.
	}
}

// GetFileSystem returns the file system for the caller's own files under ListHealthyDirectories. It reaches only the
// disks that were opened, and returns ErrUnavailable for a volume that is not serving.
func (store *DiskStore) GetFileSystem() vfs.FS {
	return diskhandle.Router(func(path string, use func(vfs.FS, string) error) error {
		var innermost *volume
		for _, volume := range store.volumes.Load().volumes {
			if strings.HasPrefix(path+"/", volume.Path+"/") && (innermost == nil || len(volume.Path) > len(innermost.Path)) {
				innermost = volume
			}
		}
		if innermost == nil {
			return fmt.Errorf("%w: path=%q is on no volume", blobstore.ErrInvalid, path)
		}
		if !innermost.isHealthy() {
			return innermost.newAbandonedError()
		}
		return use(innermost.FileSystem, path)
	})
}
