package etcdmember

import (
	"bufio"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestFatalMessageIsFlushedBeforeExit(t *testing.T) {
	const childVariable = "ETCDMEMBER_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		output := bufio.NewWriter(os.Stderr)
		options := Options{Logger: slog.New(slog.NewTextHandler(output, nil)), FlushLog: func() { _ = output.Flush() }}
		newZapLogger(options).Fatal("failed to purge")
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(output), `level=ERROR msg="failed to purge"`) {
		t.Errorf("err=%v output=%q, expected a failure with its cause", err, output)
	}
}
