package node

import (
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
)

// openDiskFaults returns nil, except for a node of a local cluster. There it returns the function that adds
// the faults of `coralreel dev disk`. Their control file stays mapped until the process ends.
func (process *process) openDiskFaults() (wrapFileSystem func(vfs.FS) vfs.FS, err error) {
	controlPath := os.Getenv(diskfault.ControlFileVariable)
	if controlPath == "" {
		return nil, nil
	}
	control, err := diskfault.OpenControl(controlPath)
	if err != nil {
		return nil, err
	}
	process.logger.Info("disk faults can be injected", "control_file", controlPath)
	storage := process.configuration.Storage
	directories := slices.Concat(storage.FastDirectories, storage.CapacityDirectories)
	return func(fileSystem vfs.FS) vfs.FS { return control.WrapFileSystem(fileSystem, directories) }, nil
}
