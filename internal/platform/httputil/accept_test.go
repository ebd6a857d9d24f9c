package httputil

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
)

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
	listener := RetryAccepts(&failingListener{errs: []error{syscall.EMFILE, syscall.ENOBUFS, nil, net.ErrClosed}}, slog.New(slog.DiscardHandler))
	for _, expectedErr := range []error{nil, net.ErrClosed} {
		if _, err := listener.Accept(); !errors.Is(err, expectedErr) {
			t.Errorf("err=%v expectedErr=%v", err, expectedErr)
		}
	}
}
