package diskmonitor

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestTryReadPartsStartsNoDiskRead(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "segment")
	testsupport.RequireSuccess(t, err)
	defer file.Close()
	pageBytes := os.Getpagesize()
	_, err = file.Write(make([]byte, 2*pageBytes))
	testsupport.RequireSuccess(t, errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	isOnTmpfs := IsOnTmpfs(file.Fd())
	parts := [][]byte{make([]byte, 10), make([]byte, 10)}

	offset := uint64(pageBytes - 5)
	wasCached := arePagesCached(file.Fd(), offset, 20) // tmpfs keeps its pages.
	isRead := TryReadParts(file.Fd(), isOnTmpfs, parts, int64(offset))
	if isCached := arePagesCached(file.Fd(), offset, 20); !wasCached && (isRead || isCached) {
		t.Errorf("evicted pages: isRead=%t isCached=%t, expected neither", isRead, isCached)
	}
	if TryReadParts(file.Fd(), isOnTmpfs, parts, int64(2*pageBytes-15)) {
		t.Error("a range beyond the end of the file was read")
	}
	if TryReadParts(vfs.InvalidFd, isOnTmpfs, parts, 0) {
		t.Error("a file without a descriptor was read")
	}
}
