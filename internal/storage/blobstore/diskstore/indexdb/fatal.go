package indexdb

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	resourceRetryInterval = 20 * time.Millisecond
	fatalRetryInterval    = time.Second
)

// pebbleLogger turns Pebble's process exit into the failure of one volume.
type pebbleLogger struct{ database *Database }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return, because Pebble's state is undefined afterwards. The goroutine stays parked.
func (logger pebbleLogger) Fatalf(format string, arguments ...any) {
	logger.database.fatalOnce.Do(func() {
		logger.database.fatalErr = fmt.Errorf("%w: %s", ErrIndexFatal, fmt.Sprintf(format, arguments...))
		if slices.ContainsFunc(arguments, func(argument any) bool { err, _ := argument.(error); return volumedir.IsShortage(err) }) {
			// The cause is not wrapped, because volume.handleError would then not fail the volume.
			logger.database.fatalErr = fmt.Errorf("%w: %s", ErrIndexShortage, fmt.Sprintf(format, arguments...))
		}
		close(logger.database.fatal)
		logger.database.onError(logger.database.fatalErr)
	})
	select {}
}

// delayRetryAfterFatal paces the collector of table statistics. It repeats a failed read at once until Pebble is
// closed, which is impossible after Fatalf.
func (database *Database) delayRetryAfterFatal() {
	select {
	case <-database.fatal:
		time.Sleep(fatalRetryInterval)
	default:
	}
}

// indexFileSystem routes a failed directory fsync to Fatalf. Pebble would panic, possibly on one of
// its own goroutines. It also gives tables the reads of CheckedFile, and repeats a write that lacked
// space after the ballast is released, because Pebble cannot survive a failed write of its MANIFEST.
type indexFileSystem struct {
	vfs.FS
	logger     pebbleLogger
	badSectors *badsector.Tracker
}

type indexDirectory struct {
	vfs.File
	logger pebbleLogger
}

// waitForResources repeats call while the process lacks descriptors or memory, because Pebble survives that error
// only for a table.
func waitForResources[Result any](database *Database, name string, call func() (Result, error)) (Result, error) {
	for ; ; time.Sleep(resourceRetryInterval) {
		if result, err := call(); !volumedir.IsOutOfResources(err) || strings.HasSuffix(name, tableSuffix) || database.isStopping() {
			return result, err
		}
	}
}

// Lock implements vfs.FS. The volume's lock covers the index, and Pebble would keep its own after Fatalf.
func (indexFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// List implements vfs.FS.
func (fileSystem indexFileSystem) List(name string) ([]string, error) {
	names, err := waitForResources(fileSystem.logger.database, name, func() ([]string, error) { return fileSystem.FS.List(name) })
	return slices.DeleteFunc(names, func(entry string) bool { return entry == RollbackMarkerName }), err
}

// Open implements vfs.FS.
func (fileSystem indexFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := waitForResources(fileSystem.logger.database, name, func() (vfs.File, error) { return fileSystem.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	checked := &badsector.CheckedFile{File: file, Path: name, Tracker: fileSystem.badSectors}
	if strings.HasSuffix(name, tableSuffix) {
		return &tableFile{CheckedFile: checked, cache: &fileSystem.logger.database.windows}, nil
	}
	return checked, nil
}

// Create implements vfs.FS.
func (fileSystem indexFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := waitForResources(fileSystem.logger.database, name, func() (vfs.File, error) { return fileSystem.FS.Create(name, category) })
	if volumedir.IsOutOfSpace(err) {
		fileSystem.logger.database.onError(err)
		file, err = fileSystem.FS.Create(name, category)
	}
	if err != nil || !strings.HasPrefix(fileSystem.PathBase(name), manifestPrefix) {
		return file, err
	}
	return manifestFile{file, fileSystem.logger.database}, nil
}

type manifestFile struct {
	vfs.File
	database *Database
}

// Write implements vfs.File.
func (file manifestFile) Write(data []byte) (int, error) {
	writtenBytes, err := file.File.Write(slices.Clone(data)) // vfs.File may modify its argument.
	if !volumedir.IsOutOfSpace(err) {
		return writtenBytes, err
	}
	file.database.onError(err)
	remainingBytes, err := file.File.Write(data[writtenBytes:])
	return writtenBytes + remainingBytes, err
}

// OpenDir implements vfs.FS.
func (fileSystem indexFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := waitForResources(fileSystem.logger.database, name, func() (vfs.File, error) { return fileSystem.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return indexDirectory{file, fileSystem.logger}, nil
}

// Sync implements vfs.File.
func (directory indexDirectory) Sync() error {
	if err := directory.File.Sync(); err != nil {
		directory.logger.Fatalf("fsync directory: %v", err)
	}
	return nil
}
