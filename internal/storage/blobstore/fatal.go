package blobstore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleLogger turns Pebble's process exit into the failure of one volume.
type pebbleLogger struct{ database *database }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return, because Pebble's state is undefined afterwards. The goroutine stays parked.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.database.fatalOnce.Do(func() {
		l.database.fatalErr = fmt.Errorf("%w: %s", errIndexFatal, fmt.Sprintf(format, arguments...))
		close(l.database.fatal)
		l.database.onError(l.database.fatalErr)
	})
	select {}
}

// indexFileSystem routes a failed directory fsync to Fatalf. Pebble would panic, possibly on one of
// its own goroutines. It also gives tables the reads of checkedFile, and repeats a write that lacked
// space after the ballast is released, because Pebble cannot survive a failed write of its MANIFEST.
type indexFileSystem struct {
	vfs.FS
	logger     pebbleLogger
	badSectors *badSectorTracker
}

type indexDirectory struct {
	vfs.File
	logger pebbleLogger
}

// Open implements vfs.FS.
func (f indexFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &checkedFile{file, name, f.badSectors}, nil
}

// Create implements vfs.FS.
func (f indexFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if isOutOfSpace(err) {
		f.logger.database.onError(err)
		file, err = f.FS.Create(name, category)
	}
	if err != nil || !strings.HasPrefix(f.PathBase(name), manifestPrefix) {
		return file, err
	}
	return manifestFile{file, f.logger.database}, nil
}

type manifestFile struct {
	vfs.File
	database *database
}

// Write implements vfs.File.
func (f manifestFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(slices.Clone(data)) // vfs.File may modify its argument.
	if !isOutOfSpace(err) {
		return writtenBytes, err
	}
	f.database.onError(err)
	remainingBytes, err := f.File.Write(data[writtenBytes:])
	return writtenBytes + remainingBytes, err
}

// OpenDir implements vfs.FS.
func (f indexFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return indexDirectory{file, f.logger}, nil
}

// Sync implements vfs.File.
func (d indexDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("fsync directory: %v", err)
	}
	return nil
}
