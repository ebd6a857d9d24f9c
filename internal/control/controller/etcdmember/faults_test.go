package etcdmember

import (
	"bufio"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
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

// failingListener returns its errors in order.
type failingListener struct {
	net.Listener
	errs []error
}

func (listener *failingListener) Accept() (net.Conn, error) {
	err := listener.errs[0]
	listener.errs = listener.errs[1:]
	return nil, err
}

func TestAcceptIsRetriedUntilClose(t *testing.T) {
	listener := retryingListener{&failingListener{errs: []error{syscall.EMFILE, syscall.ENOBUFS, nil, net.ErrClosed}}, slog.New(slog.DiscardHandler)}
	for _, expectedErr := range []error{nil, net.ErrClosed} {
		if _, err := listener.Accept(); !errors.Is(err, expectedErr) {
			t.Errorf("err=%v expectedErr=%v", err, expectedErr)
		}
	}
}
