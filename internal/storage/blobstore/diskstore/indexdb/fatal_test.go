package indexdb

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestStoppedIndexPacesItsRetries(t *testing.T) {
	t.Parallel()
	var errorCount atomic.Int64
	newDatabase := func(fileSystem vfs.FS) *Database {
		return &Database{
			Directory: volumedir.Directory{FileSystem: fileSystem, Path: "/"}, badSectors: &badsector.Tracker{}, fatal: make(chan struct{}),
			onError: func(error) { errorCount.Add(1) },
		}
	}
	memory := vfs.NewMem()
	created := newDatabase(memory)
	if err := errors.Join(created.IngestChanges(func(set SetFunction) { set([]byte("key"), []byte("value")) }), created.Close()); err != nil {
		t.Fatal(err)
	}
	stopped := newDatabase(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, tableSuffix) {
			return syscall.EIO
		}
		return nil
	})))
	if err := stopped.makeWritable(); err != nil {
		t.Fatal(err)
	}
	go pebbleLogger{stopped}.Fatalf("fsync MANIFEST: %v", syscall.EIO)
	<-stopped.fatal
	// One of these errors may be that of Fatalf, so at least one interval lies between the others.
	startedAt, expectedCount := time.Now(), errorCount.Load()+3
	testsupport.WaitUntil(t, time.Minute, "Pebble repeats the read", func() bool { return errorCount.Load() >= expectedCount })
	if duration := time.Since(startedAt); duration < fatalRetryInterval {
		t.Fatalf("3 errors took duration=%v, expected at least fatalRetryInterval=%v", duration, fatalRetryInterval)
	}
}
