package mapstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// FileName is the name of the persisted map in each directory. Its content is clustermap.Map.Encode.
const FileName = "cluster.map"

// loadNewestMap returns the newest valid map, and the directories that do not belong to another cluster.
func loadNewestMap(options Options) (*clustermap.Map, []string, error) {
	newest, bootstrapErr := ReadMapFile(options.BootstrapMapPath)
	var directories []string
	for _, directory := range options.Directories {
		persisted, err := ReadMapFile(filepath.Join(directory, FileName))
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			options.Logger.Warn("ignoring an unreadable cluster map", "error", err)
		case newest != nil && persisted.ClusterID != newest.ClusterID:
			options.Logger.Warn("ignoring the directory of another cluster", "directory", directory, "cluster_id", persisted.ClusterID)
			continue
		case newest == nil || persisted.Epoch > newest.Epoch:
			newest = persisted
		}
		directories = append(directories, directory)
	}
	if newest == nil {
		return nil, nil, bootstrapErr
	}
	if len(directories) == 0 && len(options.Directories) > 0 {
		return nil, nil, fmt.Errorf("load map: directories=%q belong to another cluster than clusterID=%q", options.Directories, newest.ClusterID)
	}
	return newest, directories, nil
}

// ReadMapFile reads and decodes the map at path.
func ReadMapFile(path string) (*clustermap.Map, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster map: %w", err)
	}
	decoded, err := clustermap.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("read cluster map: path=%q: %w", path, err)
	}
	return decoded, nil
}

// persistMap writes encodedMap to every directory, and fails only if no write succeeds.
func persistMap(options Options, encodedMap []byte) error {
	var failures []error
	for _, directory := range options.Directories {
		if err := WriteFile(directory, FileName, encodedMap); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(options.Directories) {
		return errors.Join(failures...)
	}
	for _, err := range failures {
		options.Logger.Warn("cannot persist the cluster map in one directory", "error", err)
	}
	return nil
}

// WriteFile atomically and durably replaces the file name in directory.
// It creates directory if the parent of directory exists.
func WriteFile(directory, name string, data []byte) error {
	if err := os.Mkdir(directory, 0o700); err == nil {
		if err := fsutil.SyncDirectory(filepath.Dir(directory)); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	path := filepath.Join(directory, name)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(directory)
}
