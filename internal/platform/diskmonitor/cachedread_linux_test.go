package diskmonitor

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// procfs stands for overlayfs, which a test cannot mount: it refuses RWF_NOWAIT too, and is not tmpfs.
func TestOnlyTmpfsCountsAsMemory(t *testing.T) {
	file, err := vfs.Default.Open("/proc/self/cmdline")
	testsupport.RequireSuccess(t, err)
	defer file.Close()
	var monitor Monitor
	monitor.ReadFromPageCache(file, make([]byte, 1), 0)
	if monitor.IsInMemory() {
		t.Errorf("a file system that is not tmpfs counts as memory: lacksNoWait=%t", monitor.lacksNoWait.Load())
	}
}

func TestReadWithoutNoWaitReturnsOnlyCachedPages(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "segment"), bytes.Repeat([]byte("a"), 2*os.Getpagesize())
	testsupport.RequireSuccess(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	testsupport.RequireSuccess(t, err)
	defer file.Close()
	var monitor Monitor
	monitor.lacksNoWait.Store(true)
	buffer := make([]byte, len(content))
	if !monitor.ReadFromPageCache(file, buffer, 0) || !bytes.Equal(buffer, content) {
		t.Error("the dirty pages of a file were not read")
	}
	testsupport.RequireSuccess(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	isCached := IsInPageCache(file, 0, len(buffer)) // tmpfs keeps its pages.
	if isRead := monitor.ReadFromPageCache(file, buffer, 0); isRead && !isCached {
		t.Error("evicted pages were read from the disk")
	}
}
