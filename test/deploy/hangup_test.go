//go:build external

package deploy

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestDownloadRemovesItsTemporaryFileAfterAHangup(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	silentNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silentNode.Close()
	outputDirectory := t.TempDir()
	command := cluster.NewCommand("download", cluster.Upload([]byte("video")).ID, "-o", filepath.Join(outputDirectory, "clip"))
	command.Args = append(command.Args, "--endpoint", silentNode.URL)
	testcluster.Require(t, command.Start())
	testcluster.WaitUntil(t, "the temporary file exists", func() error {
		if entries, err := os.ReadDir(outputDirectory); len(entries) == 0 {
			return errors.Join(err, fmt.Errorf("directory=%s is empty", outputDirectory))
		}
		return nil
	})
	testcluster.Require(t, command.Process.Signal(map[bool]os.Signal{false: syscall.SIGHUP, true: syscall.SIGTERM}[signal.Ignored(syscall.SIGHUP)]))
	exitErr := command.Wait()
	if entries, err := os.ReadDir(outputDirectory); len(entries) > 0 || err != nil || command.ProcessState.ExitCode() != 1 {
		t.Errorf("entries=%v error=%v exitErr=%v, expected no file and exitCode=1", entries, err, exitErr)
	}
}
