// Package diskhandle opens a directory once, and reaches its files through that descriptor. An unmount, a mount or a
// rename then cannot redirect an operation to another disk.
//
// It resolves paths through /proc/self/fd. os.Root does not serve here, because Pebble makes a vfs.File only from a path.
package diskhandle

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDetached reports that the path of a Handle no longer leads to its directory.
var ErrDetached = errors.New("the directory was unmounted, moved or covered by another mount")

// Handle is an open directory. It is safe for concurrent use.
type Handle struct {
	fileSystem   vfs.FS
	directory    vfs.File
	path         string
	resolvedPath string // equals path on a file system without descriptors

	mutex    sync.RWMutex // shared by the operations, so that the descriptor's number is not reused during one
	isClosed bool
}

// Open opens the directory at path.
func Open(fileSystem vfs.FS, path string) (*Handle, error) {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, err
	}
	handle := &Handle{fileSystem: fileSystem, directory: directory, path: path, resolvedPath: path}
	if descriptor := directory.Fd(); descriptor != vfs.InvalidFd {
		handle.resolvedPath = "/proc/self/fd/" + strconv.Itoa(int(descriptor))
		if _, err := os.Readlink(handle.resolvedPath); err != nil { // It is not wrapped, because the directory exists.
			return nil, errors.Join(fmt.Errorf("/proc must be mounted: %s", err.Error()), directory.Close())
		}
	}
	return handle, nil
}

// RoutePath is the Router of the paths under the directory. It fails once Close was called.
func (handle *Handle) RoutePath(path string, use func(vfs.FS, string) error) error {
	relativePath, err := filepath.Rel(handle.path, path)
	if err != nil || !filepath.IsLocal(relativePath) {
		return fmt.Errorf("path=%q is outside directory=%q", path, handle.path)
	}
	isLocked := handle.mutex.TryRLock()
	if isLocked {
		defer handle.mutex.RUnlock()
	}
	if !isLocked || handle.isClosed {
		return fmt.Errorf("directory=%q: %w", handle.path, fs.ErrClosed)
	}
	resolvedPath := filepath.Join(handle.resolvedPath, relativePath)
	err = use(handle.fileSystem, resolvedPath)
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr && pathErr.Path == resolvedPath {
		pathErr.Path = path
	}
	return err
}

// CheckAttached returns ErrDetached if the path that was opened now leads elsewhere.
func (handle *Handle) CheckAttached() error {
	return handle.RoutePath(handle.path, func(_ vfs.FS, resolvedPath string) error {
		if resolvedPath == handle.path {
			return nil
		}
		opened, err := os.Stat(resolvedPath)
		if err != nil {
			return err
		}
		current, err := os.Stat(handle.path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, current) {
			return ErrDetached
		}
		return err
	})
}

// Close waits for the operations in progress. Files that they have opened stay usable. It may be called repeatedly.
func (handle *Handle) Close() error {
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if handle.isClosed {
		return nil
	}
	handle.isClosed = true
	return handle.directory.Close()
}
