package node

import (
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// openFileSystem returns the operating system's file system. For a node of a local cluster, it adds
// the faults of `coralreel dev disk`. Their control file stays mapped until the process ends.
func (process *process) openFileSystem() (vfs.FS, error) {
	fileSystem, controlPath := blobstore.NewHostFileSystem(), os.Getenv(diskfault.ControlFileVariable)
	if controlPath == "" {
		return fileSystem, nil
	}
	control, err := diskfault.OpenControl(controlPath)
	if err != nil {
		return nil, err
	}
	process.logger.Info("disk faults can be injected", "control_file", controlPath)
	storage := process.configuration.Storage
	return control.WrapFileSystem(fileSystem, slices.Concat(storage.FastDirectories, storage.CapacityDirectories)), nil
}
