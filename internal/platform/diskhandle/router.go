package diskhandle

import (
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Router is a vfs.FS that passes each operation on. It calls use with the file system that has path, and with the
// path within that file system. Both paths of a link or a rename must be on one file system.
type Router func(path string, use func(vfs.FS, string) error) error

func routeCall[Result any](route Router, path string, call func(vfs.FS, string) (Result, error)) (result Result, err error) {
	err = route(path, func(target vfs.FS, path string) (err error) {
		result, err = call(target, path)
		return err
	})
	return result, err
}

func (route Router) routePair(oldPath, newPath string, call func(vfs.FS, string, string) error) error {
	return route(oldPath, func(target vfs.FS, oldPath string) error {
		return route(newPath, func(_ vfs.FS, newPath string) error { return call(target, oldPath, newPath) })
	})
}

// Create implements vfs.FS.
func (route Router) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return routeCall(route, path, func(target vfs.FS, path string) (vfs.File, error) { return target.Create(path, category) })
}

// Open implements vfs.FS.
func (route Router) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return routeCall(route, path, func(target vfs.FS, path string) (vfs.File, error) { return target.Open(path, options...) })
}

// OpenReadWrite implements vfs.FS.
func (route Router) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return routeCall(route, path, func(target vfs.FS, path string) (vfs.File, error) {
		return target.OpenReadWrite(path, category, options...)
	})
}

// ReuseForWrite implements vfs.FS.
func (route Router) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = route.routePair(oldPath, newPath, func(target vfs.FS, oldPath, newPath string) (err error) {
		file, err = target.ReuseForWrite(oldPath, newPath, category)
		return err
	})
	return file, err
}

// OpenDir implements vfs.FS.
func (route Router) OpenDir(path string) (vfs.File, error) {
	return routeCall(route, path, vfs.FS.OpenDir)
}

// Link implements vfs.FS.
func (route Router) Link(oldPath, newPath string) error {
	return route.routePair(oldPath, newPath, vfs.FS.Link)
}

// Rename implements vfs.FS.
func (route Router) Rename(oldPath, newPath string) error {
	return route.routePair(oldPath, newPath, vfs.FS.Rename)
}

// Remove implements vfs.FS.
func (route Router) Remove(path string) error { return route(path, vfs.FS.Remove) }

// RemoveAll implements vfs.FS.
func (route Router) RemoveAll(path string) error { return route(path, vfs.FS.RemoveAll) }

// MkdirAll implements vfs.FS.
func (route Router) MkdirAll(path string, mode os.FileMode) error {
	return route(path, func(target vfs.FS, path string) error { return target.MkdirAll(path, mode) })
}

// Lock implements vfs.FS.
func (route Router) Lock(path string) (io.Closer, error) { return routeCall(route, path, vfs.FS.Lock) }

// List implements vfs.FS.
func (route Router) List(path string) ([]string, error) { return routeCall(route, path, vfs.FS.List) }

// Stat implements vfs.FS.
func (route Router) Stat(path string) (vfs.FileInfo, error) {
	return routeCall(route, path, vfs.FS.Stat)
}

// GetDiskUsage implements vfs.FS.
func (route Router) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return routeCall(route, path, vfs.FS.GetDiskUsage)
}

// PathBase implements vfs.FS.
func (Router) PathBase(path string) string { return filepath.Base(path) }

// PathJoin implements vfs.FS.
func (Router) PathJoin(elements ...string) string { return filepath.Join(elements...) }

// PathDir implements vfs.FS.
func (Router) PathDir(path string) string { return filepath.Dir(path) }

// Unwrap implements vfs.FS.
func (Router) Unwrap() vfs.FS { return nil }
