package httputil

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 20 * time.Millisecond

// RetryAccepts returns a listener that repeats a failed accept until it is closed. A server would end at an error
// that passes, such as a lack of memory or of file descriptors.
func RetryAccepts(listener net.Listener, logger *slog.Logger) net.Listener {
	return retryingListener{listener, logger}
}

type retryingListener struct {
	net.Listener
	logger *slog.Logger
}

func (listener retryingListener) Accept() (net.Conn, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		connection, err := listener.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		if isFirstAttempt {
			listener.logger.Warn("cannot accept connections; retrying", "error", err)
		}
		time.Sleep(acceptRetryDelay)
	}
}
