//go:build external

package deploy

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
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

func TestUploadReportsEveryStoredVideoAfterItsTerminalOrOutputCloses(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	inputDirectory := t.TempDir()
	for index := range 200 {
		testcluster.Require(t, os.WriteFile(filepath.Join(inputDirectory, fmt.Sprint(index)), []byte("video"), 0o600))
	}
	var reported bytes.Buffer
	for _, isHangup := range []bool{true, false} {
		command := cluster.NewCommand("upload", "--concurrency", "16", inputDirectory)
		reader, writer, err := os.Pipe()
		if testcluster.Require(t, err); !isHangup {
			testcluster.Require(t, reader.Close())
		}
		var stderr bytes.Buffer
		command.Stdout, command.Stderr = writer, &stderr
		testcluster.Require(t, errors.Join(command.Start(), writer.Close()))
		if isHangup {
			stdout := bufio.NewReader(reader)
			_, err = stdout.Peek(1)
			testcluster.Require(t, errors.Join(err, command.Process.Signal(syscall.SIGHUP)))
			_, err = reported.ReadFrom(stdout)
			testcluster.Require(t, errors.Join(err, reader.Close()))
		}
		// All uploads may finish before the hangup.
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 && (err != nil || !isHangup) {
			t.Errorf("isHangup=%t err=%v, expected exitCode=1", isHangup, err)
		}
		reported.Write(stderr.Bytes())
	}
	for id := range strings.FieldsSeq(cluster.Run("list")) {
		if !strings.Contains(reported.String(), id) {
			t.Errorf("id=%s is stored, but was not reported", id)
		}
	}
}

func TestInterruptedUploadReportsTheIDsThatItsBlockedOutputCannotTake(t *testing.T) {
	// The pipe takes 39 IDs. A blocked output also stops the uploads that have not read their file yet.
	const fileCount, minStoredCount = 80, 40
	cluster := testcluster.Deploy(t, testcluster.Options{})
	inputDirectory := t.TempDir()
	for index := range fileCount {
		testcluster.Require(t, os.WriteFile(filepath.Join(inputDirectory, fmt.Sprint(index)), []byte("video"), 0o600))
	}
	reader, writer, err := os.Pipe()
	testcluster.Require(t, err)
	defer reader.Close()
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 4096)
	var reported bytes.Buffer
	command := cluster.NewCommand("upload", inputDirectory)
	command.Stdout, command.Stderr = writer, &reported
	testcluster.Require(t, errors.Join(err, command.Start(), writer.Close()))
	defer time.AfterFunc(2*responseTimeout, func() { _ = command.Process.Kill() }).Stop()
	testcluster.WaitUntil(t, "the stored IDs exceed the pipe's capacity", func() error {
		output, err := cluster.TryRun("list")
		if ids := strings.Fields(output); len(ids) < minStoredCount {
			return errors.Join(err, fmt.Errorf("videoCount=%d", len(ids)))
		}
		return nil
	})
	testcluster.Require(t, command.Process.Signal(map[bool]os.Signal{false: syscall.SIGHUP, true: syscall.SIGTERM}[signal.Ignored(syscall.SIGHUP)]))
	if err := command.Wait(); !command.ProcessState.Exited() {
		t.Errorf("err=%v, expected an exit code", err)
	}
	_, err = reported.ReadFrom(reader)
	testcluster.Require(t, err)
	ids := strings.Fields(cluster.Run("list"))
	if len(ids) < minStoredCount {
		t.Errorf("videoCount=%d, expected at least %d", len(ids), minStoredCount)
	}
	for _, id := range ids {
		if !strings.Contains(reported.String(), id) {
			t.Fatalf("id=%s is stored, but was not reported", id)
		}
	}
}

func TestUploadStopsAndPrintsEveryStoredIDWhenItsResumeFileIsFull(t *testing.T) {
	const maxStoredCount = 4
	cluster := testcluster.Deploy(t, testcluster.Options{})
	prlimitPath, err := exec.LookPath("prlimit")
	testcluster.Require(t, err)
	var printedIDs []string
	for _, fileCount := range []int{1, 40} {
		inputDirectory := t.TempDir()
		for index := range fileCount {
			testcluster.Require(t, os.WriteFile(filepath.Join(inputDirectory, fmt.Sprint(index)), []byte("video"), 0o600))
		}
		command := cluster.NewCommand("upload", "--concurrency", "2", "--resume", filepath.Join(t.TempDir(), "progress"), inputDirectory)
		// The resume file has room for its header, and for no entry.
		command.Args = append([]string{prlimitPath, "--fsize=64", command.Path}, command.Args[1:]...)
		command.Path = prlimitPath
		var stdout, stderr bytes.Buffer
		command.Stdout, command.Stderr = &stdout, &stderr
		if err := command.Run(); command.ProcessState.ExitCode() != 1 || !strings.Contains(stderr.String(), syscall.EFBIG.Error()) {
			t.Errorf("fileCount=%d err=%v stderr=%q, expected exitCode=1 and the error of the write", fileCount, err, &stderr)
		}
		printedIDs = append(printedIDs, strings.Fields(stdout.String())...)
	}
	storedIDs := strings.Fields(cluster.Run("list"))
	slices.Sort(storedIDs)
	slices.Sort(printedIDs)
	if !slices.Equal(storedIDs, printedIDs) || len(storedIDs) < 2 || len(storedIDs) > maxStoredCount {
		t.Errorf("storedIDs=%q printedIDs=%q, expected equal lists of 2 to %d", storedIDs, printedIDs, maxStoredCount)
	}
}
