package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/diskfault"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

// FormatDisk formats one empty storage directory of a node, which may be running. That node then opens it in place
// of the failed volume.
func FormatDisk(configuration config.Config, directory string) error {
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	options := diskstore.Options{
		ClusterID: bootstrapMap.ClusterID, NodeName: configuration.Name, FormatVersion: bootstrapMap.FormatVersion,
		AllowsAnyFileSystem: os.Getenv(diskfault.ControlFileVariable) != "",
	}
	isSelected := func(configured string) bool { return filepath.Clean(configured) == directory }
	switch storage := configuration.Storage; {
	case slices.ContainsFunc(storage.FastDirectories, isSelected):
		options.FastDirectories = []string{directory}
	case slices.ContainsFunc(storage.CapacityDirectories, isSelected):
		options.CapacityDirectories = []string{directory}
	default:
		return fmt.Errorf("directory=%q is not one of this node's storage directories=%q", directory, slices.Concat(storage.FastDirectories, storage.CapacityDirectories))
	}
	formattedCount, err := diskstore.Format(options)
	if err == nil && formattedCount == 0 {
		return fmt.Errorf("directory=%q is already formatted: mount the new, empty disk there first", directory)
	}
	return err
}
