package mapstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// FileName is the name of the persisted map in each directory. Its content is clustermap.Map.Encode.
const FileName = "cluster.map"

const temporarySuffix = ".tmp"

// loadNewestMap returns the newest valid map, and the directories that do not belong to another cluster.
func loadNewestMap(options Options, newest *clustermap.Map, bootstrapErr error) (*clustermap.Map, []string, error) {
	var directories []string
	for _, directory := range options.Directories {
		persisted, err := readDurableMap(options.FileSystem, directory)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, clustermap.ErrUnsupportedFormat): // An older map would hide that this release must not run.
			return nil, nil, err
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

// readDurableMap first fsyncs the directory entries that lead to the map, because the process that wrote
// it may have crashed before it did so. The content is durable: a file is renamed only after its fsync succeeded.
func readDurableMap(fileSystem vfs.FS, directory string) (*clustermap.Map, error) {
	if err := syncDirectoryAndParent(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("read cluster map: %w", err)
	}
	persisted, err := readMapFile(fileSystem, filepath.Join(directory, FileName))
	if errors.Is(err, clustermap.ErrUnsupportedFormat) {
		return nil, err
	}
	if reserved, _ := readReserve(fileSystem, directory); reserved != nil && (err != nil || reserved.Epoch > persisted.Epoch) {
		return reserved, nil
	}
	return persisted, err
}

// ReadMapFile reads and decodes the map at path.
func ReadMapFile(path string) (*clustermap.Map, error) { return readMapFile(vfs.Default, path) }

func readMapFile(fileSystem vfs.FS, path string) (*clustermap.Map, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster map: %w", err)
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read cluster map: %w", err)
	}
	decoded, err := clustermap.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("read cluster map: path=%q: %w", path, err)
	}
	return decoded, nil
}

// WriteFile atomically and durably replaces the file name in directory.
// It creates directory if the parent of directory exists.
func WriteFile(directory, name string, data []byte) error {
	return writeFile(vfs.Default, directory, name, data)
}

// createDirectory fails unless the parent of directory exists.
func createDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(filepath.Dir(directory)); err != nil {
		return err
	}
	return fileSystem.MkdirAll(directory, 0o700)
}

func writeFile(fileSystem vfs.FS, directory, name string, data []byte) error {
	if err := createDirectory(fileSystem, directory); err != nil {
		return err
	}
	path := filepath.Join(directory, name)
	file, err := fileSystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(data)) // vfs.File may modify its argument.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path+temporarySuffix))
	}
	if err := fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return syncDirectoryAndParent(fileSystem, directory)
}

// syncDirectoryAndParent makes the entries of directory durable, and its own entry. It skips a parent
// that it may not read, in which another user has created directory.
func syncDirectoryAndParent(fileSystem vfs.FS, directory string) error {
	if err := syncDirectory(fileSystem, directory); err != nil {
		return err
	}
	if err := syncDirectory(fileSystem, filepath.Dir(directory)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
