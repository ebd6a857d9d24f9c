package blobstore

import (
	"fmt"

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
// its own goroutines. It also gives tables the reads of checkedFile.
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
