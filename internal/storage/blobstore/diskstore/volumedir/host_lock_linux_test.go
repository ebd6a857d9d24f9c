package volumedir

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestClosedLockIsFreeWhileAChildSharesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), LockFileName)
	first, err := HostFileSystem{}.Lock(path)
	testsupport.RequireSuccess(t, err)
	// A fork duplicates the descriptor in the same way.
	duplicate, err := unix.FcntlInt(first.(lockedFile).file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	testsupport.RequireSuccess(t, err)
	defer unix.Close(duplicate)
	if _, err := (HostFileSystem{}).Lock(path); !errors.Is(err, errAlreadyOpen) {
		t.Fatalf("err=%v while the first lock is held, expected errAlreadyOpen", err)
	}
	testsupport.RequireSuccess(t, first.Close())
	second, err := HostFileSystem{}.Lock(path)
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, second.Close())
}
