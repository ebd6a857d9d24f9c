//go:build external

package deploy

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestDownloadEndsOnSIGTERMWhileItsOutputIsBlocked(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	command := cluster.NewCommand("download", cluster.Upload(testcluster.GenerateContent(4<<20)).ID)
	reader, writer, err := os.Pipe()
	testcluster.Require(t, err)
	defer reader.Close()
	// The first chunk then exceeds the pipe's capacity with any page size.
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 4096)
	command.Stdout, command.Stderr = writer, writer
	testcluster.Require(t, errors.Join(err, command.Start(), writer.Close()))
	defer time.AfterFunc(responseTimeout, func() { _ = command.Process.Kill() }).Stop()
	_, err = io.ReadFull(reader, make([]byte, 1))
	testcluster.Require(t, errors.Join(err, command.Process.Signal(syscall.SIGTERM)))
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("err=%v, expected exitCode=1", err)
	}
}
